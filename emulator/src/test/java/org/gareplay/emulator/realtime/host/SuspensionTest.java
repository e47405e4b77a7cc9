package org.gareplay.emulator.realtime.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SuspensionTest {
  /** Suspends the process whose PID is the argument, and ends without any cleanup. */
  static final class HaltingSupervisor {
    public static void main(String[] arguments) throws IOException {
      var unused = new Suspension(ProcessHandle.of(Long.parseLong(arguments[0])).orElseThrow());
      Runtime.getRuntime().halt(0);
    }
  }

  @Test
  void processResumesWhenItsSupervisorDies() throws Exception {
    Process child = new ProcessBuilder("cat").start();
    try {
      Process supervisor =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-cp",
                  System.getProperty("java.class.path"),
                  HaltingSupervisor.class.getName(),
                  Long.toString(child.pid()))
              .start();
      assertThat(supervisor.waitFor()).isZero();
      child.getOutputStream().close();
      assertThat(child.waitFor(60, TimeUnit.SECONDS)).isTrue();
    } finally {
      child.destroyForcibly();
    }
  }
}
