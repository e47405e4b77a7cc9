package org.gareplay.emulator.realtime.host;

import java.io.IOException;

/**
 * Holds a process under SIGSTOP, for which Java has no API. A shell sends SIGCONT when its input
 * closes, so the process also resumes, and can exit, if this JVM is killed.
 */
final class Suspension {
  private static final String SCRIPT = "kill -s STOP $0; echo; read -r line; kill -s CONT $0";

  private final Process shell;

  Suspension(ProcessHandle process) throws IOException {
    shell = new ProcessBuilder("sh", "-c", SCRIPT, Long.toString(process.pid())).start();
    // After the exit, the PID may name another process.
    var unused = process.onExit().thenRun(shell::destroyForcibly);
    shell.getInputStream().read();
  }

  void resumeProcess() throws IOException {
    shell.getOutputStream().close();
    shell.onExit().join();
  }
}
