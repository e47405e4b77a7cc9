package org.gareplay.player.http;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.BooleanSupplier;
import org.apache.hc.core5.concurrent.DefaultThreadFactory;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.impl.io.HttpRequestExecutor;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.protocol.DefaultHttpProcessor;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.apache.hc.core5.http.protocol.HttpProcessor;
import org.apache.hc.core5.http.protocol.RequestContent;
import org.apache.hc.core5.http.protocol.RequestTargetHost;
import org.apache.hc.core5.io.Closer;
import org.apache.hc.core5.net.URIAuthority;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP client for one server, with persistent connections. It replaces HttpClient and HttpCore's
 * {@code HttpRequester}, which need the package {@code jdk.net} that Android lacks.
 */
public final class ConnectionPool implements AutoCloseable {
  /** Connecting failed, so no byte of the request was sent and its body is unread. */
  public static final class UnreachableException extends IOException {
    private static final long serialVersionUID = 1L;

    private UnreachableException(URI server, IOException cause) {
      super("cannot connect to " + server + ": " + cause, cause);
    }
  }

  /** Connects sockets. */
  public interface Connector {
    /** Connects {@code tcpSocket} to {@code server}, and returns it or its TLS layer. */
    Socket connectSocket(Socket tcpSocket, URI server) throws IOException;
  }

  /** Closing {@code tcpSocket} never blocks, unlike closing the TLS layer. */
  private record Connection(Socket tcpSocket, HttpConnection http) {}

  /** Resumes the wait for a response after a timeout, as long as {@code keepWaiting} holds. */
  private static final class HttpConnection extends DefaultBHttpClientConnection {
    private BooleanSupplier keepWaiting = () -> false;

    HttpConnection() {
      super(Http1Config.DEFAULT);
    }

    @Override
    public ClassicHttpResponse receiveResponseHeader() throws HttpException, IOException {
      while (true) {
        try {
          return super.receiveResponseHeader();
        } catch (SocketTimeoutException e) {
          if (!keepWaiting.getAsBoolean()) {
            throw e;
          }
        }
      }
    }
  }

  private static final HttpRequestExecutor EXECUTOR = new HttpRequestExecutor();
  private static final HttpProcessor PROCESSOR =
      new DefaultHttpProcessor(RequestTargetHost.INSTANCE, RequestContent.INSTANCE);

  private final URI server;
  private final Connector connector;
  private final Deque<Connection> idleConnections = new ArrayDeque<>();
  private final Set<Socket> openSockets = new HashSet<>();
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(
          1,
          new DefaultThreadFactory("write-timeout", true),
          new ThreadPoolExecutor.DiscardPolicy());
  private boolean closed;

  public ConnectionPool(URI server, Connector connector) {
    this.server = server;
    this.connector = connector;
    timer.setRemoveOnCancelPolicy(true);
  }

  /**
   * Streams {@code request} to the server once, and returns the response with a buffered body.
   *
   * @param timeout limits each read from the server, and each write of the body
   */
  public ClassicHttpResponse executeRequest(ClassicHttpRequest request, Timeout timeout)
      throws IOException {
    return executeRequest(request, timeout, () -> false);
  }

  /** Waits another {@code timeout} for the response each time {@code keepWaiting} returns true. */
  public ClassicHttpResponse executeRequest(
      ClassicHttpRequest request, Timeout timeout, BooleanSupplier keepWaiting) throws IOException {
    Connection connection = acquireConnection();
    connection.http.keepWaiting = keepWaiting;
    boolean reusable = false;
    try {
      request.setAuthority(new URIAuthority(server.getHost(), server.getPort()));
      connection.http.setSocketTimeout(timeout);
      if (request.getEntity() != null) {
        request.setEntity(
            new ForwardedEntity(request.getEntity(), connection.tcpSocket, timer, timeout));
      }
      HttpCoreContext context = HttpCoreContext.create();
      EXECUTOR.preProcess(request, PROCESSOR, context);
      ClassicHttpResponse response = EXECUTOR.execute(request, connection.http, context);
      HttpEntity entity = response.getEntity();
      if (entity != null) {
        response.setEntity(
            new ByteArrayEntity(
                EntityUtils.toByteArray(entity),
                ContentType.parseLenient(entity.getContentType())));
      }
      reusable = EXECUTOR.keepAlive(request, response, connection.http, context);
      return response;
    } catch (HttpException e) {
      throw new IOException("invalid HTTP exchange with " + server, e);
    } finally {
      releaseConnection(connection, reusable);
    }
  }

  /** Closes all connections, which fails the requests in progress. */
  @Override
  public synchronized void close() {
    closed = true;
    timer.shutdownNow();
    openSockets.forEach(Closer::closeQuietly);
  }

  private Connection acquireConnection() throws UnreachableException {
    for (Connection idle = pollIdleConnection(); idle != null; idle = pollIdleConnection()) {
      if (isUsable(idle)) {
        return idle;
      }
      releaseConnection(idle, false);
    }
    Connection connection = new Connection(new Socket(), new HttpConnection());
    try {
      registerSocket(connection.tcpSocket);
      connection.http.bind(connector.connectSocket(connection.tcpSocket, server));
      return connection;
    } catch (IOException e) {
      releaseConnection(connection, false);
      throw new UnreachableException(server, e);
    }
  }

  private static boolean isUsable(Connection connection) {
    try {
      return !connection.http.isStale();
    } catch (IOException e) {
      return false;
    }
  }

  private synchronized @Nullable Connection pollIdleConnection() {
    return idleConnections.pollLast();
  }

  private synchronized void registerSocket(Socket socket) throws IOException {
    if (closed) {
      throw new IOException("the connection pool is closed");
    }
    openSockets.add(socket);
  }

  private synchronized void releaseConnection(Connection connection, boolean reusable) {
    if (reusable) {
      idleConnections.addLast(connection);
    } else {
      openSockets.remove(connection.tcpSocket);
      Closer.closeQuietly(connection.tcpSocket);
    }
  }
}
