package org.gareplay.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JoinLinkTest {
  private static final URI RADIO = URI.create("multicast://239.255.42.1:7300");
  private static final JoinLink LINK = new JoinLink("version=1\nname=Tribüne\n", "a/b?c=d", RADIO);

  @Test
  void linkHoldsAnyProfileAndTicket() throws IOException {
    assertThat(JoinLink.resolveLink(LINK.formatLink() + "\n")).isEqualTo(LINK);
  }

  @Test
  void everyTruncatedLinkIsRefused() {
    String link = LINK.formatLink();
    for (int length = 0; length < link.length(); length++) {
      String prefix = link.substring(0, length);
      assertThatThrownBy(() -> JoinLink.resolveLink(prefix))
          .isInstanceOfAny(IllegalArgumentException.class, IOException.class);
    }
  }

  @Test
  void oversizedProfileIsRefused() {
    String link = new JoinLink("0".repeat(2 << 20), "ticket", RADIO).formatLink();

    assertThatIOException()
        .isThrownBy(() -> JoinLink.resolveLink(link))
        .withMessageContaining("exceeds 1048576 bytes");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "multicast://192.0.2.1:7300",
        "multicast://239.255.42.1:70000",
        "multicast://239.255.42.1:7300?interface=eth0",
        "wifi://wlan0"
      })
  void radioMustBeAMulticastGroup(String radio) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new JoinLink("", "ticket", URI.create(radio)))
        .withMessageContaining(radio);
  }

  @Test
  void shortLinkAcceptsOnlyTheProfileWithItsHash() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(LINK.profileText().getBytes(StandardCharsets.UTF_8));
          exchange.close();
        });
    server.start();
    try {
      URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/profile");
      assertThat(JoinLink.resolveLink(LINK.formatShortLink(url))).isEqualTo(LINK);

      String otherLink = new JoinLink("version=2\n", "ticket", RADIO).formatShortLink(url);
      assertThatIOException()
          .isThrownBy(() -> JoinLink.resolveLink(otherLink))
          .withMessageContaining("is not the one that the link names");
    } finally {
      server.stop(0);
    }
  }

  @Test
  void profileUrlMustUseHttp() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> LINK.formatShortLink(URI.create("file://localhost/profile")))
        .withMessageContaining("expected https://");
  }
}
