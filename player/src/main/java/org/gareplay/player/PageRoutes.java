package org.gareplay.player;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.function.Supplier;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.io.entity.InputStreamEntity;
import org.gareplay.player.http.Exchange;
import org.gareplay.player.http.HttpError;
import org.gareplay.player.http.Router;

/** Serves the files of the fan page from the class path, and its branding. */
final class PageRoutes {
  private static final String SCRIPT_TYPE = "text/javascript; charset=utf-8";
  private static final String STYLE_TYPE = "text/css; charset=utf-8";

  private PageRoutes() {}

  static void addRoutes(Router router, Supplier<Branding> branding) {
    router.addRoute("GET /branding.js", exchange -> sendTexts(exchange, branding.get()));
    router.addRoute(
        "GET /branding.css",
        exchange -> sendText(exchange, STYLE_TYPE, branding.get().getPalette().formatStyleSheet()));
    router.addRoute(
        "GET /logo",
        exchange -> {
          Branding.Logo logo = branding.get().getLogo();
          exchange.sendBytes(logo.contentType(), logo.bytes());
        });
    router.addRoute(
        "GET /", exchange -> sendResource(exchange, "page/index.html", "text/html; charset=utf-8"));
    addFileType(router, ".js", SCRIPT_TYPE);
    addFileType(router, ".css", STYLE_TYPE);
  }

  private static void sendTexts(Exchange exchange, Branding branding) {
    Header languages = exchange.getRequest().getFirstHeader(HttpHeaders.ACCEPT_LANGUAGE);
    String preferences = languages == null ? Translations.SOURCE_LANGUAGE : languages.getValue();
    sendText(exchange, SCRIPT_TYPE, "export default " + branding.describeTexts(preferences) + ";");
  }

  private static void sendText(Exchange exchange, String contentType, String text) {
    exchange.sendBytes(contentType, text.getBytes(StandardCharsets.UTF_8));
  }

  private static void addFileType(Router router, String extension, String contentType) {
    router.addRoute(
        "GET /*" + extension,
        exchange -> {
          String name = exchange.getPathText();
          HttpError.requireFound(name.matches("[a-z-]+") ? name : null, "file");
          sendResource(exchange, "page/" + name + extension, contentType);
        });
  }

  private static void sendResource(Exchange exchange, String path, String contentType)
      throws IOException {
    try (InputStream input =
        HttpError.requireFound(PageRoutes.class.getResourceAsStream(path), "file")) {
      // InputStream.readAllBytes needs Android API 33.
      exchange.sendBytes(contentType, EntityUtils.toByteArray(new InputStreamEntity(input, null)));
    }
  }
}
