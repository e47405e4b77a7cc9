package org.gareplay.player;

import java.io.IOException;
import java.io.InputStream;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.io.entity.InputStreamEntity;
import org.gareplay.player.http.Exchange;
import org.gareplay.player.http.HttpError;
import org.gareplay.player.http.Router;

/** Serves the files of the fan page from the class path. */
final class PageRoutes {
  private PageRoutes() {}

  static void addRoutes(Router router) {
    router.addRoute(
        "GET /", exchange -> sendResource(exchange, "page/index.html", "text/html; charset=utf-8"));
    addFileType(router, ".js", "text/javascript; charset=utf-8");
    addFileType(router, ".css", "text/css; charset=utf-8");
    addFileType(router, ".svg", "image/svg+xml");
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
