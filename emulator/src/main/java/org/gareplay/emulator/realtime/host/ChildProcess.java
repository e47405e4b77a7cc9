package org.gareplay.emulator.realtime.host;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.gareplay.emulator.realtime.control.Message;
import org.gareplay.emulator.realtime.node.NodeProcess;
import org.jspecify.annotations.Nullable;

/** One incarnation of a {@link NodeProcess} in its own JVM. It exits if this JVM dies. */
final class ChildProcess {
  final int incarnation;

  private final Process process;
  private final Path logFile;
  private @Nullable Suspension suspension;
  private volatile boolean killed;

  ChildProcess(Host.Options options, Message.SetProcess request) throws IOException {
    incarnation = request.incarnation();
    logFile = options.logDirectory().resolve(request.process() + ".log");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        JvmOptions.createOptions(
            request.phoneCount(), options.medium().usesTls(), options.dataDirectory()));
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), NodeProcess.class.getName()));
    Path dataDirectory = options.dataDirectory().resolve(request.process().toString());
    command.addAll(
        new NodeProcess.Options(
                options.medium(), options.keys(), dataDirectory, request.process(), incarnation)
            .toArguments());
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .start();
  }

  /**
   * Calls {@code listener} with a description if the process exits without {@link #killProcess}.
   */
  void setExitListener(Consumer<String> listener) {
    var unused =
        process
            .onExit()
            .thenRun(
                () -> {
                  if (!killed) {
                    listener.accept("exit code " + process.exitValue() + ", see " + logFile);
                  }
                });
  }

  void setPaused(boolean paused) throws IOException {
    if (paused && suspension == null && process.isAlive()) {
      suspension = new Suspension(process.toHandle());
    } else if (!paused && suspension != null) {
      suspension.resumeProcess();
      suspension = null;
    }
  }

  /** Sends SIGKILL. */
  void killProcess() {
    killed = true;
    process.destroyForcibly();
  }

  void awaitExit() {
    process.onExit().join();
  }
}
