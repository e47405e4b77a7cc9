package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Chunks and FLV tags are in hexadecimal, with a space between fields. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RtmpListenerTest {
  private static final String FLV_HEADER = "464c56 01 05 00000009 00000000";
  private static final String VIDEO_CHUNK = "04 000005 000001 09 01000000 aa";
  private static final String VIDEO_TAG = "09 000001 00000500 000000 aa 0000000c";

  private final CompletableFuture<byte[]> flv = new CompletableFuture<>();
  private final List<Socket> sockets = new ArrayList<>();
  private RtmpListener listener;
  private int port;

  @BeforeEach
  void startListener() throws IOException {
    port = LiveSourceTest.findFreePort();
    InputUrl url = InputUrl.parseUrl("rtmp://127.0.0.1:" + port + "/live/key");
    listener = RtmpListener.startListener(Objects.requireNonNull(url), Duration.ofHours(1));
    listener.setOutput(
        new ByteArrayOutputStream() {
          @Override
          public void close() {
            flv.complete(toByteArray());
          }
        });
  }

  @AfterEach
  void closeSockets() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = {"", "ke", "key2", "KEY", "key/"})
  void passesOnNothingFromASenderWithoutTheKey(String key) throws Exception {
    sendStream(key, "04 000000 000001 09 01000000 ff");
    sendStream("key", VIDEO_CHUNK);
    assertThat(flv.get()).isEqualTo(parseHex(FLV_HEADER + VIDEO_TAG));
  }

  @Test
  void idleConnectionsDoNotExcludeTheCamera() throws Exception {
    for (int count = 0; count < 100; count++) {
      sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
    }
    sendStream("key", VIDEO_CHUNK);
    assertThat(flv.get()).isEqualTo(parseHex(FLV_HEADER + VIDEO_TAG));
  }

  @Test
  void reassemblesInterleavedChunksWithInheritedHeaders() throws Exception {
    String chunkSize2 = "02 000000 000004 01 00000000 00000002";
    String videoStart = "04 ffffff 000003 09 01000000 01000002 a1a2";
    String audio = "0001 000010 000001 08 01000000 b1";
    String videoEnd = "c4 01000002 a3";
    String audioWithDelta = "8001 000005 b2";
    String audioWithSameDelta = "c001 b3";
    String metadata = "05 000000 000001 12 01000000 cc";
    sendStream(
        "key",
        chunkSize2
            + videoStart
            + audio
            + videoEnd
            + audioWithDelta
            + metadata
            + audioWithSameDelta);
    assertThat(flv.get())
        .isEqualTo(
            parseHex(
                FLV_HEADER
                    + "08 000001 00001000 000000 b1 0000000c"
                    + "09 000003 00000201 000000 a1a2a3 0000000e"
                    + "08 000001 00001500 000000 b2 0000000c"
                    + "08 000001 00001a00 000000 b3 0000000c"));
  }

  /** Omits the publish command if {@code key} is null. Returns when the listener disconnects. */
  private void sendStream(String key, String chunks) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    sockets.add(socket);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(3);
    bytes.write(new byte[2 * 1536]);
    if (key != null) {
      writePublishCommand(bytes, key);
    }
    bytes.write(parseHex(chunks));
    socket.getOutputStream().write(bytes.toByteArray());
    try {
      socket.shutdownOutput();
      socket.getInputStream().readAllBytes();
    } catch (SocketException e) {
      // A refusal resets the connection if bytes are unread.
    }
  }

  static void writePublishCommand(OutputStream output, String key) throws IOException {
    DataOutputStream fields = new DataOutputStream(output);
    fields.write(parseHex("03 000000 %06x 14 01000000 02".formatted(23 + key.length())));
    fields.writeUTF("publish");
    fields.write(parseHex("00 0000000000000000 05 02"));
    fields.writeUTF(key);
  }

  private static byte[] parseHex(String text) {
    return HexFormat.of().parseHex(text.replace(" ", ""));
  }
}
