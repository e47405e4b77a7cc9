package org.gareplay.player.http;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.apache.hc.core5.concurrent.DefaultThreadFactory;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.io.Closer;
import org.gareplay.client.runtime.Threads;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts TCP connections and serves each on its own thread. It replaces HttpCore's {@code
 * HttpServer}, which needs the package {@code jdk.net} that Android lacks.
 */
final class SocketAcceptor implements AutoCloseable {
  /** Serves one connection until it ends. */
  interface Handler {
    void serveConnection(Socket socket) throws IOException, HttpException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(SocketAcceptor.class);

  private final ServerSocket serverSocket;
  private final Handler handler;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final ExecutorService workers =
      Executors.newCachedThreadPool(new DefaultThreadFactory("gareplay-http", true));
  private final Thread acceptorThread;

  SocketAcceptor(String host, int port, Handler handler) throws IOException {
    this.handler = handler;
    serverSocket = new ServerSocket(port, /* backlog= */ 0, InetAddress.getByName(host));
    acceptorThread = Threads.startDaemon("http-acceptor", this::acceptConnections);
  }

  int getPort() {
    return serverSocket.getLocalPort();
  }

  /** Releases the port, closes all connections and interrupts the handlers. */
  @Override
  public void close() {
    Closer.closeQuietly(serverSocket);
    Threads.joinThread(acceptorThread);
    workers.shutdownNow();
    sockets.forEach(Closer::closeQuietly);
  }

  private void acceptConnections() {
    while (!serverSocket.isClosed()) {
      try {
        Socket socket = serverSocket.accept();
        sockets.add(socket);
        workers.execute(() -> serveSocket(socket));
      } catch (IOException | RejectedExecutionException e) {
        LOGGER.debug("accepting a connection on port {} failed: {}", getPort(), e.toString());
      }
    }
  }

  private void serveSocket(Socket socket) {
    try (socket) {
      handler.serveConnection(socket);
    } catch (IOException | HttpException e) {
      LOGGER.debug("a connection on port {} ended: {}", getPort(), e.toString());
    } finally {
      sockets.remove(socket);
    }
  }
}
