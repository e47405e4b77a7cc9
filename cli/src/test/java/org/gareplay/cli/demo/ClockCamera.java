package org.gareplay.cli.demo;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/**
 * Serves raw video over TCP in real time. The top half of each frame shows the low 16 bits of its
 * capture time in milliseconds as bars, and the bottom half is noise that fills the bitrate.
 */
final class ClockCamera implements AutoCloseable {
  private static final int WIDTH = 160;
  private static final int HEIGHT = 90;

  private final ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());

  ClockCamera() throws IOException {
    Thread thread = new Thread(this::writeFrames, "clock-camera");
    thread.setDaemon(true);
    thread.start();
  }

  String getUrl() {
    return "tcp://127.0.0.1:" + server.getLocalPort();
  }

  /** Encodes this camera's frames, and pushes them to {@code url} until the result is closed. */
  Closeable startRtmpSender(String url) throws IOException {
    String command =
        "ffmpeg -v error -nostdin -probesize 32 -i %s -f lavfi -i sine=r=48000 -s 1280x720"
            + " -sws_flags neighbor -pix_fmt yuv420p -c:v libx264 -preset ultrafast -tune zerolatency"
            + " -g 60 -b:v 8M -maxrate 8M -bufsize 2M -c:a aac -f flv %s";
    return new ProcessBuilder(command.formatted(getUrl(), url).split(" "))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start()
        ::destroyForcibly;
  }

  private void writeFrames() {
    byte[] frame = new byte[WIDTH * HEIGHT];
    Random random = new Random(1);
    try (Socket socket = server.accept()) {
      socket.setTcpNoDelay(true);
      OutputStream output = socket.getOutputStream();
      output.write(
          "YUV4MPEG2 W%d H%d F30:1 Ip A1:1 Cmono\n"
              .formatted(WIDTH, HEIGHT)
              .getBytes(StandardCharsets.US_ASCII));
      long startNs = System.nanoTime();
      for (long index = 0; !server.isClosed(); index++) {
        long captureNs = startNs + index * 1_000_000_000 / 30;
        TimeUnit.NANOSECONDS.sleep(captureNs - System.nanoTime());
        // The scheduled time is drawn, so that back-pressure from the encoder counts as delay.
        long captureMs = System.currentTimeMillis() - (System.nanoTime() - captureNs) / 1_000_000;
        random.nextBytes(frame);
        for (int offset = 0; offset < frame.length / 2; offset++) {
          frame[offset] = (byte) -((captureMs >> (offset % WIDTH * 16 / WIDTH)) & 1);
        }
        output.write("FRAME\n".getBytes(StandardCharsets.US_ASCII));
        output.write(frame);
      }
    } catch (IOException | InterruptedException e) {
      // The encoder has disconnected.
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
