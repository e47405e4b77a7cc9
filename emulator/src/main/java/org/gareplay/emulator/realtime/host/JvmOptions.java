package org.gareplay.emulator.realtime.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The JVM options of node processes. journal/real-time-emulation.md has the measurements. */
final class JvmOptions {
  private static final int BASE_HEAP_MB = 512;
  private static final int HEAP_MB_PER_PHONE = 6;

  /**
   * The initial heap suits a run of minutes. With 200 ms segments, the caches are full after four
   * minutes and hold 9 MB per phone besides the shared video; see journal/phone-memory.md.
   */
  private static final int HEAP_GROWTH_FACTOR = 3;

  /** Maps Java's lowest thread priority to a nice value of 10, which needs no privilege. */
  private static final List<String> COMMON_OPTIONS =
      List.of(
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-UsePerfData",
          "-XX:-PrintWarnings",
          "-XX:CICompilerCount=2",
          "-XX:ThreadPriorityPolicy=1",
          "-XX:JavaPriority1_To_OSPriority=10",
          "-XX:VMThreadPriority=0",
          "-XX:CompilerThreadPriority=0");

  /** Many small JVMs can afford the optimising compiler only for loops over video bytes. */
  private static final String COMPILER_DIRECTIVES =
      """
      [{match: ["org/gareplay/codec/RowMultiplier.*", "org/gareplay/codec/Matrix.*",
                "sun/security/provider/DigestBase.*", "sun/security/provider/SHA2.*",
                "com/fasterxml/jackson/core/json/*.*Base64*"],
        c2: {Exclude: false}},
       {match: "*.*", c2: {Exclude: true}}]
      """;

  private JvmOptions() {}

  /**
   * Returns the options for a process with {@code phoneCount} phones, or for a server if 0.
   *
   * @param distributed whether the run spans machines, so that servers need not leave their cores
   *     to the phones
   */
  static List<String> createOptions(int phoneCount, boolean distributed, Path dataDirectory)
      throws IOException {
    List<String> options = new ArrayList<>(COMMON_OPTIONS);
    if (phoneCount == 0 && distributed) {
      options.addAll(
          List.of(
              "-XX:+UseG1GC",
              "-XX:MaxGCPauseMillis=10",
              "-Xms384m",
              "-Xmx1g",
              "-XX:+AlwaysPreTouch"));
    } else if (phoneCount <= 1) {
      Path directivesFile = dataDirectory.resolve("compiler-directives.json");
      if (Files.notExists(directivesFile)) {
        Files.writeString(directivesFile, COMPILER_DIRECTIVES);
      }
      options.addAll(
          List.of(
              "-XX:+UseSerialGC",
              "-Xmn16m",
              phoneCount == 0 ? "-Xms384m" : "-Xms96m",
              phoneCount == 0 ? "-Xmx1g" : "-Xmx256m",
              phoneCount == 0 ? "-XX:+AlwaysPreTouch" : "-XX:SurvivorRatio=3",
              "-XX:ActiveProcessorCount=1",
              "-XX:+UnlockDiagnosticVMOptions",
              "-XX:CompileCommand=quiet",
              "-XX:CompilerDirectivesFile=" + directivesFile));
    } else {
      int heapMb = BASE_HEAP_MB + HEAP_MB_PER_PHONE * phoneCount;
      options.addAll(
          List.of(
              "-XX:+UseParallelGC",
              "-Xmn" + heapMb / 3 + "m",
              "-XX:ObjectAlignmentInBytes=64",
              "-XX:+UseTransparentHugePages",
              "-Xms" + heapMb + "m",
              "-Xmx" + HEAP_GROWTH_FACTOR * heapMb + "m",
              "-XX:+AlwaysPreTouch"));
    }
    return options;
  }
}
