package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataOutputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.transport.Role;
import org.gareplay.server.transport.TestSockets;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowPublisherTest {
  /** Without these replies, a publisher sends its window again through another replica. */
  @Test
  void shouldConfirmEachPathWhileAChunkIsArriving(@TempDir Path directory) throws Exception {
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      String handshake = "gareplay/1 PUBLISHER " + origins.keys.readToken(Role.PUBLISHER);
      for (VenueFile.Node node : origins.venue.origins()) {
        try (Socket socket = TestSockets.openSocket(node.getMessageAddress().port())) {
          TestSockets.writeMessages(socket, handshake.getBytes(StandardCharsets.UTF_8));
          assertThat(TestSockets.readMessage(socket)).asString().isEqualTo("ok");
          new DataOutputStream(socket.getOutputStream()).writeInt(1 << 20);
          LoopbackOrigins.waitUntil(
              () -> {
                socket.getOutputStream().write(0);
                return socket.getInputStream().available() > 0
                    && isLeaderReply(TestSockets.readMessage(socket));
              });
        }
      }
    }
  }

  private static boolean isLeaderReply(byte[] message) {
    return message.length > 0
        && OriginMessage.parseMessage(message) instanceof OriginMessage.LeaderReply;
  }
}
