package org.gareplay.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts RTMP senders, and passes on the media of one at a time that has presented the stream key.
 * ffmpeg's own listener enforces no key, and any connection would occupy it. Thread-safe.
 */
final class RtmpListener implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RtmpListener.class);
  private static final int DEFAULT_PORT = 1935;

  /** The oldest connection without a key is closed for a new one, so idle ones exclude nobody. */
  private static final int MAX_PENDING_COUNT = 64;

  /** Covers the default stall timeout of a predecessor whose cable was pulled. */
  private static final Duration SETUP_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(10);

  private final ServerSocket server;
  private final String streamKey;
  private final Duration stallTimeout;
  private final Deque<Socket> pendingSockets = new ArrayDeque<>();
  private @Nullable Socket activeSocket;
  private @Nullable OutputStream freeOutput;
  private long nextWarningNs = System.nanoTime();

  private RtmpListener(ServerSocket server, String streamKey, Duration stallTimeout) {
    this.server = server;
    this.streamKey = streamKey;
    this.stallTimeout = stallTimeout;
  }

  /** Binds the URL's address. A URL without a stream key admits every sender. */
  static RtmpListener startListener(InputUrl url, Duration stallTimeout) throws IOException {
    ServerSocket server = new ServerSocket();
    try {
      String host = url.getHost().isEmpty() ? "0.0.0.0" : url.getHost();
      server.bind(new InetSocketAddress(host, url.getPort(DEFAULT_PORT)), MAX_PENDING_COUNT);
    } catch (IOException | IllegalArgumentException e) {
      server.close();
      throw new IOException("cannot listen at " + url.getName() + ": " + e.getMessage(), e);
    }
    RtmpListener listener = new RtmpListener(server, url.getStreamKey(), stallTimeout);
    startThread(listener::acceptSenders);
    return listener;
  }

  /** Disconnects the sender, and returns the FLV of the next one. */
  ByteConnection openConnection() {
    BytePipe pipe = new BytePipe();
    pipe.releaseBytes();
    setOutput(pipe);
    return ByteConnection.ofStream(pipe.openReader());
  }

  /** Disconnects the sender. The next one's FLV goes to {@code output}, which is then closed. */
  synchronized void setOutput(OutputStream output) {
    closeSocket(activeSocket);
    freeOutput = output;
    notifyAll();
  }

  @Override
  public synchronized void close() {
    closeSocket(server);
    closeSocket(activeSocket);
    pendingSockets.forEach(RtmpListener::closeSocket);
    freeOutput = null;
  }

  private void acceptSenders() {
    while (!server.isClosed()) {
      try {
        Socket socket = server.accept();
        addPendingSocket(socket);
        startThread(() -> serveSender(socket));
      } catch (IOException e) {
        LOGGER.debug("cannot accept an RTMP connection: {}", e.toString());
      }
    }
  }

  private void serveSender(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout((int) SETUP_TIMEOUT.toMillis());
      RtmpSession session = new RtmpSession(socket);
      boolean authentic = isAuthentic(session.readStreamName());
      OutputStream output = authentic ? claimOutput(socket) : null;
      if (output == null) {
        reportRefusal(socket, authentic ? "another sender is active" : "its stream key is wrong");
        session.refuseStream();
        return;
      }
      try (FlvWriter flv = new FlvWriter(output)) {
        socket.setSoTimeout((int) stallTimeout.toMillis());
        session.copyMedia(flv);
      }
    } catch (ProtocolException e) {
      reportRefusal(socket, String.valueOf(e.getMessage()));
    } catch (IOException | InterruptedException e) {
      LOGGER.debug("an RTMP connection ended: {}", e.toString());
    } finally {
      removePendingSocket(socket);
    }
  }

  /** Senders differ in where they divide a URL's path into the application and the name. */
  private boolean isAuthentic(String streamName) {
    String presentedKey = streamName.substring(streamName.lastIndexOf('/') + 1);
    return streamKey.isEmpty()
        || MessageDigest.isEqual(presentedKey.getBytes(UTF_8), streamKey.getBytes(UTF_8));
  }

  /** Returns null if the output is still in use after {@link #SETUP_TIMEOUT}. */
  private synchronized @Nullable OutputStream claimOutput(Socket socket)
      throws InterruptedException {
    removePendingSocket(socket);
    long deadlineNs = System.nanoTime() + SETUP_TIMEOUT.toNanos();
    while (freeOutput == null && deadlineNs - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNs - System.nanoTime());
    }
    OutputStream output = freeOutput;
    if (output != null) {
      freeOutput = null;
      activeSocket = socket;
    }
    return output;
  }

  private synchronized void addPendingSocket(Socket socket) {
    pendingSockets.add(socket);
    if (pendingSockets.size() > MAX_PENDING_COUNT) {
      closeSocket(pendingSockets.remove());
    }
  }

  private synchronized void removePendingSocket(Socket socket) {
    pendingSockets.remove(socket);
  }

  private synchronized void reportRefusal(Socket socket, String reason) {
    if (System.nanoTime() - nextWarningNs >= 0) {
      nextWarningNs = System.nanoTime() + WARNING_INTERVAL.toNanos();
      LOGGER
          .atWarn()
          .addKeyValue("sender", socket.getInetAddress().getHostAddress())
          .addKeyValue("reason", reason)
          .log("refused an RTMP sender");
    }
  }

  private static void closeSocket(@Nullable Closeable socket) {
    try {
      if (socket != null) {
        socket.close();
      }
    } catch (IOException e) {
      LOGGER.debug("cannot close an RTMP socket: {}", e.toString());
    }
  }

  private static void startThread(Runnable task) {
    Thread thread = new Thread(task, "rtmp-listener");
    thread.setDaemon(true);
    thread.start();
  }
}
