package org.gareplay.server.ingest;

import com.sun.jna.LastErrorException;
import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.NativeLong;
import com.sun.jna.Platform;
import java.io.File;
import java.net.URISyntaxException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Confines a program with Linux's Landlock, which needs no privileges. The program may read its own
 * code and its input, and write no file. From Linux 6.7 it cannot use TCP, and from 6.12 it cannot
 * signal other processes.
 *
 * <p>A short-lived JVM restricts itself and then becomes the program. A restricted thread of the
 * origin would pass its restriction on to the pooled threads that the JDK starts from it.
 */
final class Sandbox {
  /** The first line of standard error if the kernel has no Landlock. */
  static final String UNAVAILABLE = "Landlock is unavailable";

  private static final String SEPARATOR = "--";

  private static final List<String> SYSTEM_PATHS =
      List.of(
          "/bin",
          "/lib",
          "/lib64",
          "/usr/bin",
          "/usr/lib",
          "/usr/lib64",
          "/usr/local/lib",
          "/nix/store",
          "/etc/ld.so.cache",
          "/dev/null",
          "/dev/urandom",
          "/sys/devices/system");

  // The values of linux/landlock.h, linux/prctl.h and the system calls, on x86 and Arm alike.
  private static final NativeLong CREATE_RULESET = new NativeLong(444);
  private static final NativeLong ADD_RULE = new NativeLong(445);
  private static final NativeLong RESTRICT_SELF = new NativeLong(446);
  private static final NativeLong ZERO = new NativeLong(0);
  private static final int CREATE_RULESET_VERSION = 1;
  private static final int RULE_PATH_BENEATH = 1;
  private static final long EXECUTE_AND_READ_FILE = 0b101;
  private static final long BIND_AND_CONNECT_TCP = 0b11;
  private static final long ABSTRACT_SOCKETS_AND_SIGNALS = 0b11;
  private static final int SET_NO_NEW_PRIVILEGES = 38;
  private static final int OPEN_PATH_AND_CLOSE_ON_EXEC = 0x280000;

  /** The functions of the C library. */
  interface SystemCalls extends Library {
    int syscall(NativeLong number, @Nullable Object... arguments) throws LastErrorException;

    int prctl(int option, Object... arguments) throws LastErrorException;

    int open(String path, int flags) throws LastErrorException;

    int execve(String path, String[] arguments, String[] environment) throws LastErrorException;
  }

  private Sandbox() {}

  /**
   * Returns a builder that runs {@code program} confined. Of its {@code arguments}, only those that
   * start with {@code file:} are readable.
   */
  static ProcessBuilder confineCommand(Executable program, List<String> arguments) {
    ProcessBuilder builder =
        new ProcessBuilder(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    builder
        .command()
        .addAll(
            FfmpegProcess.formatArguments(
                "-Xmx32m -Xlog:disable -XX:+UseSerialGC -Xint -XX:-UsePerfData"
                    // Without this property, JNA starts ldconfig to find libraries.
                    + " -Djna.platform.library.path=/usr/lib -cp"));
    builder
        .command()
        .add(findCodeSource(Sandbox.class) + File.pathSeparator + findCodeSource(Native.class));

    builder.command().add(Sandbox.class.getName());
    List<String> environment = new ArrayList<>(program.environment());
    environment.add(FfmpegProcess.NO_COLOUR_VARIABLE + "=1");
    List<String> readablePaths = new ArrayList<>(SYSTEM_PATHS);
    readablePaths.addAll(program.mappedFiles());
    arguments.stream()
        .filter(argument -> argument.startsWith("file:"))
        .forEach(argument -> readablePaths.add(argument.substring("file:".length())));
    Stream.of(
            readablePaths,
            List.of(SEPARATOR),
            environment,
            List.of(SEPARATOR, program.path()),
            program.arguments(),
            arguments)
        .forEach(builder.command()::addAll);
    builder
        .environment()
        .keySet()
        .retainAll(Set.of("XDG_CACHE_HOME", "LANG", "LC_ALL", "LC_CTYPE"));
    return builder;
  }

  /** Takes the readable paths, the environment and the executable with its command line. */
  public static void main(String[] arguments) {
    List<String> all = List.of(arguments);
    int environmentIndex = all.indexOf(SEPARATOR) + 1;
    int pathIndex =
        environmentIndex + all.subList(environmentIndex, all.size()).indexOf(SEPARATOR) + 1;

    SystemCalls system = Native.load(Platform.C_LIBRARY_NAME, SystemCalls.class);
    restrictThread(system, all.subList(0, environmentIndex - 1).stream().map(Path::of).toList());
    system.execve(
        arguments[pathIndex],
        Arrays.copyOfRange(arguments, pathIndex + 1, arguments.length),
        Arrays.copyOfRange(arguments, environmentIndex, pathIndex - 1));
  }

  private static void restrictThread(SystemCalls system, List<Path> readablePaths) {
    int version;
    try {
      version = system.syscall(CREATE_RULESET, null, ZERO, CREATE_RULESET_VERSION);
    } catch (LastErrorException e) {
      System.err.println(UNAVAILABLE);
      return;
    }
    // Version 1 has 13 rights on files; 2 and 3 add renaming and truncation.
    byte[] deniedRights =
        encodeFields(
            (1L << (12 + Math.min(version, 3))) - 1,
            version >= 4 ? BIND_AND_CONNECT_TCP : 0,
            version >= 6 ? ABSTRACT_SOCKETS_AND_SIGNALS : 0);
    int ruleset =
        system.syscall(CREATE_RULESET, deniedRights, new NativeLong(deniedRights.length), 0);
    for (Path path : readablePaths) {
      if (Files.exists(path)) {
        int descriptor = system.open(path.toString(), OPEN_PATH_AND_CLOSE_ON_EXEC);
        byte[] rule =
            ByteBuffer.allocate(12)
                .order(ByteOrder.nativeOrder())
                .putLong(EXECUTE_AND_READ_FILE)
                .putInt(descriptor)
                .array();
        system.syscall(ADD_RULE, ruleset, RULE_PATH_BENEATH, rule, 0);
      }
    }
    system.prctl(SET_NO_NEW_PRIVILEGES, new NativeLong(1), ZERO, ZERO, ZERO);
    system.syscall(RESTRICT_SELF, ruleset, 0);
  }

  private static byte[] encodeFields(long... fields) {
    ByteBuffer bytes =
        ByteBuffer.allocate(Long.BYTES * fields.length).order(ByteOrder.nativeOrder());
    bytes.asLongBuffer().put(fields);
    return bytes.array();
  }

  private static Path findCodeSource(Class<?> type) {
    try {
      return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (URISyntaxException e) {
      throw new IllegalStateException(e);
    }
  }
}
