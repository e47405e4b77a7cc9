package org.gareplay.emulator.realtime.host;

import java.util.ArrayList;
import java.util.List;

/** The JVM options of node processes. journal/real-time-emulation.md has the measurements. */
final class JvmOptions {
  private static final int BASE_HEAP_MB = 512;
  private static final int HEAP_MB_PER_PHONE = 6;

  private JvmOptions() {}

  static List<String> selectOptions(int phoneCount) {
    List<String> options =
        new ArrayList<>(
            List.of(
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:-UsePerfData",
                "-XX:ThreadPriorityPolicy=1",
                "-XX:JavaPriority1_To_OSPriority=10", "-XX:VMThreadPriority=0", "-XX:CompilerThreadPriority=0"));
    String override = System.getenv(phoneCount == 0 ? "X_SERVER" : "X_PHONE");
    if (override != null) {
      options.addAll(List.of(override.split(" ")));
    } else if (phoneCount == 0) {
      options.addAll(
          List.of(
              "-XX:+UseSerialGC",
              "-Xmn16m",
              "-Xms512m",
              "-Xmx1g",
              "-XX:TieredStopAtLevel=1",
              "-XX:ActiveProcessorCount=1"));
    } else if (phoneCount == 1) {
      options.addAll(
          List.of(
              "-XX:+UseSerialGC", "-Xmn8m", "-Xms96m", "-Xmx256m", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=1"));
    } else {
      int heapMb = BASE_HEAP_MB + HEAP_MB_PER_PHONE * phoneCount;
      options.addAll(
          List.of(
              "-XX:+UseParallelGC", "-XX:NewRatio=1", "-XX:+UseTransparentHugePages", "-Xms" + heapMb + "m", "-Xmx" + heapMb + "m", "-XX:+AlwaysPreTouch"));
    }
    return options;
  }
}
