package org.gareplay.emulator.realtime;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.Set;
import java.util.function.BiConsumer;
import org.gareplay.emulator.realtime.control.Message;
import org.gareplay.emulator.realtime.control.MessageCodec;
import org.gareplay.server.transport.Connection;
import org.gareplay.server.transport.EventLoops;
import org.gareplay.server.transport.MessageServer;
import org.gareplay.server.transport.Role;
import org.jspecify.annotations.Nullable;

/** The medium's TCP listener. Its own thread encodes and decodes, to keep that off the medium's. */
final class ControlServer implements AutoCloseable {
  private final EventLoop loop = EventLoops.createEventLoop("control");
  private final MessageServer server;

  /** Starts listening; {@code handler} runs on the listener's thread. */
  ControlServer(EmulationOptions.Network network, BiConsumer<Connection, Message> handler)
      throws IOException {
    MessageCodec.preloadTypes();
    try {
      server =
          MessageServer.listenForPeers(
              loop,
              network.address(),
              network.keys(),
              Set.of(Role.ADMIN),
              (connection, bytes) -> handler.accept(connection, MessageCodec.decodeMessage(bytes)));
    } catch (IOException e) {
      EventLoops.stopEventLoop(loop);
      throw e;
    }
  }

  int getPort() {
    return server.getPort();
  }

  void sendMessage(@Nullable Connection connection, Message message) {
    if (connection != null) {
      loop.execute(() -> connection.sendMessage(MessageCodec.encodeMessage(message)));
    }
  }

  @Override
  public void close() {
    loop.submit(server::close).awaitUninterruptibly();
    EventLoops.stopEventLoop(loop);
  }
}
