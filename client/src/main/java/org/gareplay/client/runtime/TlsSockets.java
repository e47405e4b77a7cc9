package org.gareplay.client.runtime;

import java.io.IOException;
import java.net.Socket;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/** Adds TLS to connected sockets. */
public final class TlsSockets {
  private TlsSockets() {}

  /** Completes a client handshake, which fails unless the certificate names {@code host}. */
  public static SSLSocket startTls(SSLSocketFactory factory, Socket tcpSocket, String host)
      throws IOException {
    SSLSocket socket = (SSLSocket) factory.createSocket(tcpSocket, host, tcpSocket.getPort(), true);
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    socket.setSSLParameters(parameters);
    socket.startHandshake();
    return socket;
  }
}
