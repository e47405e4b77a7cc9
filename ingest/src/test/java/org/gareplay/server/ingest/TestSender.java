package org.gareplay.server.ingest;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/** A network camera that sends the same bytes on each connection and then stays silent. */
final class TestSender implements AutoCloseable {
  private final ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
  private final Semaphore endPermits = new Semaphore(0);
  private final Thread thread;

  TestSender(byte[] bytes) throws IOException {
    thread = new Thread(() -> serveConnections(bytes), "test-sender");
    thread.start();
  }

  static Socket connectWhenListening(int port) throws IOException {
    while (true) {
      try {
        return new Socket(InetAddress.getLoopbackAddress(), port);
      } catch (ConnectException notListening) {
        Pacer.sleepUntil(System.nanoTime() + 20_000_000);
      }
    }
  }

  String getUrl() {
    return "tcp://127.0.0.1:" + server.getLocalPort();
  }

  /** Opens a camera that never gives up a connection. */
  Camera openCamera() throws IOException {
    return openCamera(Duration.ofHours(1));
  }

  Camera openCamera(Duration stallTimeout) throws IOException {
    return FfmpegCamera.open(
        new CameraInput(getUrl(), null, false, false, null, AudioChannels.FIRST_PAIR, stallTimeout),
        TestVideos.SMALL_FORMAT);
  }

  /** Closes one connection after its bytes, and accepts the next. */
  void endConnection() {
    endPermits.release();
  }

  @Override
  public void close() throws IOException {
    server.close();
    thread.interrupt();
  }

  private void serveConnections(byte[] bytes) {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        socket.getOutputStream().write(bytes);
        endPermits.acquire();
      } catch (IOException e) {
        // The camera has given up this connection, or the server is closed.
      } catch (InterruptedException e) {
        return;
      }
    }
  }
}
