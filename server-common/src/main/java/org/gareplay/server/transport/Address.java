package org.gareplay.server.transport;

import io.netty.util.NetUtil;
import java.net.URI;

/** A TCP endpoint. A listener on port 0 gets an ephemeral port. */
public record Address(String host, int port) {
  public static final String LOOPBACK_HOST = "127.0.0.1";

  public Address {
    if (!isIpLiteral(host) && !host.matches("[A-Za-z0-9][A-Za-z0-9.-]{0,252}")) {
      throw new IllegalArgumentException(
          "host must be an IP address or a DNS name, got \"" + host + "\"");
    }
    if (port < 0 || port > 65535) {
      throw new IllegalArgumentException("port must be in [0, 65535], got " + port);
    }
  }

  /**
   * Returns true unless {@link #host} is a loopback IP address. Names always use TLS, so that both
   * ends agree whatever their resolvers return.
   */
  public boolean usesTls() {
    return !isIpLiteral(host)
        || !NetUtil.createInetAddressFromIpAddressString(host).isLoopbackAddress();
  }

  /** Returns the base URI, without a trailing slash. */
  public URI toHttpUri() {
    return URI.create((usesTls() ? "https://" : "http://") + this);
  }

  /** Returns the wildcard for a DNS name, which may resolve to a NAT gateway or load balancer. */
  String getBindHost() {
    return isIpLiteral(host) || host.equals("localhost") ? host : "0.0.0.0";
  }

  static boolean isIpLiteral(String host) {
    return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
  }

  @Override
  public String toString() {
    return NetUtil.toSocketAddressString(host, port);
  }
}
