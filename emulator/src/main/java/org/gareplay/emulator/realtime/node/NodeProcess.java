package org.gareplay.emulator.realtime.node;

import io.netty.channel.EventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.gareplay.client.runtime.Threads;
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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects to the medium and runs the phones, the edge or the origin replica that it assigns. */
public final class NodeProcess implements Closeable {
  /** The command line of a node process. */
  public record Options(
      Address medium, KeyDirectory keys, Path dataDirectory, ProcessId id, int incarnation) {
    public List<String> toArguments() {
      return Stream.of(
              medium.host(),
              medium.port(),
              keys.path(),
              dataDirectory,
              id.kind(),
              id.index(),
              incarnation)
          .map(Object::toString)
          .toList();
    }

    static Options parseArguments(String[] arguments) {
      return new Options(
          new Address(arguments[0], Integer.parseInt(arguments[1])),
          new KeyDirectory(Path.of(arguments[2])),
          Path.of(arguments[3]),
          new ProcessId(NodeId.Kind.valueOf(arguments[4]), Integer.parseInt(arguments[5])),
          Integer.parseInt(arguments[6]));
    }
  }

  private record Node(NodeContext context, NodeService service) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeProcess.class);
  private static final int TICK_INTERVAL_MS = 100;

  private final Options options;
  private final @Nullable EmbeddedPhone embeddedPhone;
  private final Consumer<Exception> failureHandler;
  private final EventLoop loop = EventLoops.createEventLoop("control");
  private final MessageClient client;
  private final long nonce = new SecureRandom().nextLong();
  private boolean configured;
  private boolean identified;
  private volatile @Nullable Node node;
  private @Nullable StatusSender statusSender;

  /** Starts connecting. With an {@code embeddedPhone}, the node runs inside the caller's JVM. */
  public NodeProcess(
      Options options, @Nullable EmbeddedPhone embeddedPhone, Consumer<Exception> failureHandler)
      throws IOException {
    this.options = options;
    this.embeddedPhone = embeddedPhone;
    this.failureHandler = failureHandler;
    client =
        MessageClient.connect(
            loop,
            options.medium(),
            options.keys(),
            Role.ADMIN,
            bytes -> onMessage(MessageCodec.decodeMessage(bytes)));
    MessageCodec.preloadTypes();
    var unused =
        loop.scheduleWithFixedDelay(this::onTick, 0, TICK_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  /** Runs until standard input closes, which happens when the supervising host dies. */
  public static void main(String[] arguments) throws IOException {
    var unused =
        new NodeProcess(
            Options.parseArguments(arguments),
            null,
            failure -> {
              LOGGER.error("node process failed", failure);
              Runtime.getRuntime().halt(1);
            });
    System.in.readAllBytes();
    Runtime.getRuntime().halt(0);
  }

  /** Returns the CPU time of this JVM. */
  public static long getCpuMs() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
  }

  @Override
  public void close() throws IOException {
    client.close();
    EventLoops.stopEventLoop(loop);
    closeNode();
  }

  private void closeNode() throws IOException {
    Node current = node;
    node = null;
    if (current != null) {
      current.service.close();
      current.context.radio.close();
    }
  }

  private void sendMessage(Message message) {
    client.sendMessage(MessageCodec.encodeMessage(message));
  }

  private void sendEvents() {
    if (statusSender != null) {
      statusSender.sendStatus(false);
    }
  }

  private void onTick() {
    Node current = node;
    // After a tick without any message, the connection may be a new one.
    if (!identified) {
      sendMessage(
          new Message.NodeHello(options.id(), options.incarnation(), nonce, current != null));
    }
    identified = false;
    try {
      if (current != null) {
        current.service.onTick();
      }
      if (statusSender != null) {
        statusSender.onTick();
      }
    } catch (RuntimeException e) {
      failureHandler.accept(e);
    }
  }

  private void onMessage(Message message) {
    Node current = node;
    identified = statusSender != null;
    if (message instanceof Message.Configure configuration) {
      if (!configured) {
        configured = true;
        Threads.startDaemon("configure", () -> createNode(configuration));
      }
    } else if (current != null) {
      try {
        dispatchMessage(current, message);
      } catch (IOException | RuntimeException e) {
        failureHandler.accept(e);
      }
    }
  }

  private void dispatchMessage(Node current, Message message) throws IOException {
    if (message instanceof Message.Start start) {
      current.context.setEpochNs(start.epochNs());
      statusSender = new StatusSender(current.context, current.service);
    } else if (message instanceof Message.Acknowledge acknowledge) {
      Objects.requireNonNull(statusSender).onAcknowledge(acknowledge.eventCount());
    } else if (message instanceof Message.Reset) {
      closeNode();
      statusSender = null;
      configured = false;
    } else if (message instanceof Message.Finish) {
      Objects.requireNonNull(statusSender).sendStatus(true);
    } else {
      current.service.onMessage(message);
    }
  }

  private void createNode(Message.Configure configuration) {
    try {
      if (configuration.wipe()) {
        Directories.deleteRecursively(options.dataDirectory());
      }
      if (configuration.warmUp()) {
        WarmUp.runWarmUp(configuration.session().phoneCount(), options.dataDirectory());
      }
      if (options.incarnation() == 0) {
        System.gc(); // Keeps the warm-up's garbage from causing a full collection during the run.
      }
      NodeContext context =
          new NodeContext(
              options, configuration, this::sendMessage, () -> loop.execute(this::sendEvents));
      node =
          new Node(
              context,
              switch (options.id().kind()) {
                case PHONE -> new PhoneService(context, embeddedPhone);
                case EDGE -> new EdgeService(context);
                case ORIGIN -> new OriginService(context);
                case CAMERA -> throw new IllegalArgumentException("cameras run in the medium");
              });
    } catch (IOException | RuntimeException e) {
      failureHandler.accept(e);
    }
  }
}
