package org.gareplay.server.ingest;

import com.sun.jna.Platform;
import java.util.List;
import java.util.stream.Stream;

/** The CPU priority of the ffmpeg processes of one thread, and of the threads that it starts. */
public enum ProcessPriority {
  NORMAL(0),
  /** On Linux, a tenth of a normal thread's share. */
  LOW(10),
  /** On Linux, a seventh of the share of {@link #LOW}. */
  LOWEST(19);

  private static final ThreadLocal<ProcessPriority> CURRENT =
      new InheritableThreadLocal<>() {
        @Override
        protected ProcessPriority initialValue() {
          return NORMAL;
        }
      };

  private final int niceness;

  ProcessPriority(int niceness) {
    this.niceness = niceness;
  }

  /** The JVM's threads keep their priority, because a starved one would delay each safepoint. */
  public void applyToCurrentThread() {
    CURRENT.set(this);
  }

  /** Returns a command that runs {@code command} with the current thread's priority. */
  static List<String> wrapCommand(List<String> command) {
    int niceness = CURRENT.get().niceness;
    return niceness == 0 || Platform.isWindows()
        ? command
        : Stream.concat(Stream.of("nice", "-n", Integer.toString(niceness)), command.stream())
            .toList();
  }

  /**
   * Like {@link #wrapCommand}, in a new session on Linux. A lowered process stays in this session,
   * because autogroup scheduling applies a niceness only within a session.
   */
  static List<String> wrapDetachedCommand(List<String> command) {
    return CURRENT.get() == NORMAL && Platform.isLinux()
        ? Stream.concat(Stream.of("setsid"), command.stream()).toList()
        : wrapCommand(command);
  }
}
