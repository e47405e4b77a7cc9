package org.gareplay.emulator.realtime.host;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.gareplay.emulator.harness.NodeId;
import org.gareplay.emulator.realtime.control.Message;
import org.gareplay.emulator.realtime.control.MessageCodec;
import org.gareplay.emulator.realtime.control.ProcessId;
import org.gareplay.server.storage.Directories;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.EventLoops;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.MessageClient;
import org.gareplay.server.transport.Role;

/**
 * Supervises the node processes of one role on one machine. The medium can make it start, pause and
 * kill processes of that role, and nothing else: the command line is fixed here.
 */
public final class Host implements AutoCloseable {
  /** The kinds of node that run on hosts. Cameras run in the medium. */
  public static final List<NodeId.Kind> ROLES =
      List.of(NodeId.Kind.PHONE, NodeId.Kind.EDGE, NodeId.Kind.ORIGIN);

  /**
   * The settings of a host.
   *
   * @param serverAddress this machine's name, and the first of two ports per edge or replica
   * @param dataDirectory the parent of a temporary directory that is deleted on close
   */
  public record Options(
      ProcessId id,
      Address medium,
      KeyDirectory keys,
      Address serverAddress,
      Path dataDirectory,
      Path logDirectory) {}

  private static final int HELLO_INTERVAL_MS = 200;
  private static final int MEDIUM_TIMEOUT_S = 180;

  private final Options options;
  private final EventLoop loop = EventLoops.createEventLoop("host");
  private final MessageClient client;
  private final Map<ProcessId, ChildProcess> children = new HashMap<>();
  private final CompletableFuture<Optional<String>> runFailure = new CompletableFuture<>();
  private long runId;
  private long lastConnectedNs = System.nanoTime();
  private boolean closed;

  /** Starts connecting to the medium, which need not be running yet. */
  public Host(Options options) throws IOException {
    Files.createDirectories(options.logDirectory());
    client =
        MessageClient.connect(
            loop,
            options.medium(),
            options.keys(),
            Role.ADMIN,
            bytes -> onMessage(MessageCodec.decodeMessage(bytes)));
    Path dataDirectory =
        Files.createTempDirectory(Files.createDirectories(options.dataDirectory()), "data-");
    this.options =
        new Options(
            options.id(),
            options.medium(),
            options.keys(),
            options.serverAddress(),
            dataDirectory,
            options.logDirectory());
    var unused =
        loop.scheduleWithFixedDelay(this::sendHello, 0, HELLO_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  /** Waits for the end of the run. */
  public void awaitFinish() throws IOException {
    Optional<String> failure = runFailure.join();
    if (failure.isPresent()) {
      throw new IOException(failure.get());
    }
  }

  /** Kills all node processes and deletes their data. */
  @Override
  public void close() throws IOException {
    synchronized (this) {
      closed = true;
      discardProcesses();
    }
    client.close();
    EventLoops.stopEventLoop(loop);
  }

  private void discardProcesses() throws IOException {
    children.values().forEach(ChildProcess::killProcess);
    children.values().forEach(ChildProcess::awaitExit);
    children.clear();
    Directories.deleteRecursively(options.dataDirectory());
  }

  private void sendMessage(Message message) {
    client.sendMessage(MessageCodec.encodeMessage(message));
  }

  private void sendHello() {
    if (client.isConnected()) {
      lastConnectedNs = System.nanoTime();
      sendMessage(new Message.HostHello(options.id(), options.serverAddress()));
    } else if (System.nanoTime() - lastConnectedNs > TimeUnit.SECONDS.toNanos(MEDIUM_TIMEOUT_S)) {
      runFailure.complete(
          Optional.of(
              "no connection to the medium at %s for %d s: %s"
                  .formatted(options.medium(), MEDIUM_TIMEOUT_S, client.getLastError())));
    }
  }

  private synchronized void onMessage(Message message) {
    if (message instanceof Message.Finish) {
      client.close();
      runFailure.complete(Optional.empty());
    } else if (message instanceof Message.Abort) {
      client.close();
      runFailure.complete(Optional.of("the medium stopped before the end of the run"));
    } else if (!closed
        && message instanceof Message.SetProcess request
        && request.process().kind() == options.id().kind()) {
      Consumer<String> exitListener =
          reason ->
              sendMessage(
                  new Message.ProcessExited(request.process(), request.incarnation(), reason));
      try {
        reconcileProcess(request, exitListener);
      } catch (IOException e) {
        exitListener.accept(e.toString());
      }
    }
  }

  private void reconcileProcess(Message.SetProcess request, Consumer<String> exitListener)
      throws IOException {
    if (request.runId() != runId) {
      discardProcesses();
      Files.createDirectory(
          options.dataDirectory(),
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      runId = request.runId();
    }
    ChildProcess child = children.get(request.process());
    boolean killed = request.state() == Message.ProcessState.KILLED;
    if (child != null && (killed || child.incarnation != request.incarnation())) {
      child.killProcess();
    }
    if (killed) {
      return;
    }
    if (child == null || child.incarnation != request.incarnation()) {
      if (child != null) {
        child.awaitExit();
      }
      child = new ChildProcess(options, request);
      child.setExitListener(exitListener);
      children.put(request.process(), child);
    }
    child.setPaused(request.state() == Message.ProcessState.PAUSED);
  }
}
