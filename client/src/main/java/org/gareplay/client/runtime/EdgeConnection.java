package org.gareplay.client.runtime;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import javax.net.ssl.SSLSocketFactory;
import org.gareplay.client.TowerNetwork;
import org.gareplay.protocol.phone.ConnectionState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection attempt to an edge, and its lifetime. Each message has an int32 length prefix. */
final class EdgeConnection implements AutoCloseable {
  static final int MAX_MESSAGE_BYTES = 1 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(EdgeConnection.class);
  private static final Pattern LOOPBACK_LITERAL = Pattern.compile("127(\\.\\d{1,3}){3}|::1");
  private static final int MAX_QUEUED_MESSAGE_COUNT = 256;
  private static final int CONNECT_TIMEOUT_MS = 3000;
  private static final int IDLE_TIMEOUT_MS = 60_000;
  private static final long MIN_BACKOFF_MS = 50;
  private static final long MAX_BACKOFF_MS = 2000;

  /**
   * An attempt that ends before TCP connects costs an edge nothing, so its backoff stays within 400
   * ms. A restarted edge then has its phones back well within a playout delay.
   */
  private static final int MAX_UNCONNECTED_FAILURE_COUNT = 3;

  private final InetSocketAddress address;
  private final TowerNetwork network;
  private final SSLSocketFactory tlsFactory;
  private final int previousFailureCount;
  private final Consumer<byte[]> receiver;
  private final Socket tcpSocket = new Socket();
  private final BlockingQueue<byte[]> outbox = new ArrayBlockingQueue<>(MAX_QUEUED_MESSAGE_COUNT);
  private final Thread writerThread;
  private final ResponseTimer responseTimer;
  private volatile boolean closed;

  /** Connects in the background, after a jittered backoff if earlier attempts failed. */
  EdgeConnection(
      InetSocketAddress address,
      TowerNetwork network,
      SSLSocketFactory tlsFactory,
      int previousFailureCount,
      Consumer<byte[]> receiver) {
    this.address = address;
    this.network = network;
    this.tlsFactory = tlsFactory;
    this.previousFailureCount = previousFailureCount;
    this.receiver = receiver;
    responseTimer = new ResponseTimer(previousFailureCount);
    writerThread = Threads.startDaemon("tower-writer", this::runWriter);
  }

  /** Queues {@code message}. A full queue loses its oldest message. */
  void sendMessage(byte[] message) {
    responseTimer.onMessageSent(getNowUs());
    while (!outbox.offer(message)) {
      outbox.poll();
    }
  }

  boolean isUnresponsive() {
    return responseTimer.isExpired(getNowUs());
  }

  private static long getNowUs() {
    return TimeUnit.NANOSECONDS.toMicros(System.nanoTime());
  }

  ConnectionState getState() {
    if (closed || !tcpSocket.isConnected()) {
      return ConnectionState.CLOSED;
    }
    return responseTimer.hasReceivedMessage()
        ? ConnectionState.ESTABLISHED
        : ConnectionState.ACCEPTED;
  }

  boolean isClosed() {
    return closed;
  }

  /** Returns the number of consecutive failures, up to this one, that lengthen the backoff. */
  int getFailureCount() {
    int maxCount = tcpSocket.isConnected() ? Integer.MAX_VALUE : MAX_UNCONNECTED_FAILURE_COUNT;
    return responseTimer.hasReceivedMessage() ? 0 : Math.min(maxCount, previousFailureCount + 1);
  }

  /** Closes the TCP socket, because closing the TLS layer can block on a write. */
  @Override
  public void close() {
    closeSocket();
    writerThread.interrupt();
  }

  private void closeSocket() {
    closed = true;
    try {
      tcpSocket.close();
    } catch (IOException e) {
      LOGGER.debug("closing the connection to {} failed", address, e);
    }
  }

  private void runWriter() {
    try {
      if (previousFailureCount > 0) {
        long backoffMs =
            Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS << Math.min(previousFailureCount, 10));
        Thread.sleep(ThreadLocalRandom.current().nextLong(backoffMs / 2, backoffMs));
      }
      Socket socket = connectSocket();
      DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      DataOutputStream output =
          new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      Threads.startDaemon("tower-reader", () -> runReader(input));
      while (!closed) {
        byte[] message = outbox.take();
        output.writeInt(message.length);
        output.write(message);
        if (outbox.isEmpty()) {
          output.flush();
        }
      }
    } catch (IOException | InterruptedException e) {
      if (!closed && previousFailureCount == 0) {
        LOGGER.warn(
            "connection to edge {}:{} failed, retrying: {}",
            address.getHostString(),
            address.getPort(),
            e.toString());
      }
    } finally {
      closeSocket();
    }
  }

  private Socket connectSocket() throws IOException {
    String host = address.getHostString();
    network.connectSocket(tcpSocket, host, address.getPort(), CONNECT_TIMEOUT_MS);
    tcpSocket.setTcpNoDelay(true);
    tcpSocket.setSoTimeout(IDLE_TIMEOUT_MS);
    if (LOOPBACK_LITERAL.matcher(host).matches()) {
      return tcpSocket;
    }
    return TlsSockets.startTls(tlsFactory, tcpSocket, host);
  }

  private void runReader(DataInputStream input) {
    try {
      while (!closed) {
        int length = input.readInt();
        if (length < 0 || length > MAX_MESSAGE_BYTES) {
          throw new IOException("message length is " + length + ", limit is " + MAX_MESSAGE_BYTES);
        }
        byte[] message = new byte[length];
        input.readFully(message);
        responseTimer.onMessageReceived();
        receiver.accept(message);
      }
    } catch (IOException e) {
      LOGGER.debug("connection to edge {} ended: {}", address, e.toString());
    } finally {
      close();
    }
  }
}
