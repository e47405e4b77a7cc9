package org.gareplay.player.http;

import java.io.IOException;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.net.URIBuilder;

/**
 * Selects a request's handler by method and path. Routes must be added before the server starts.
 */
public final class Router {
  /** Fills in a response. An {@link IllegalArgumentException} becomes status 400. */
  public interface Handler {
    void handleExchange(Exchange exchange) throws IOException, InterruptedException;
  }

  /** Joins decoded path segments, which may contain a slash. */
  private static final String SEPARATOR = "\n";

  private record Route(Pattern pattern, Handler handler) {}

  private final List<Route> routes = new ArrayList<>();

  /**
   * Adds a route such as {@code GET /clips/*.mp4}. A {@code *} matches within one path segment,
   * {@code **} across them, and a GET route also answers HEAD. The first matching route holds.
   */
  public void addRoute(String template, Handler handler) {
    String pattern =
        Pattern.quote(template.replace("/", SEPARATOR))
            .replace("**", "\\E(?s:.+)\\Q")
            .replace("*", "\\E(.+)\\Q");
    routes.add(new Route(Pattern.compile(pattern), handler));
  }

  void dispatchRequest(ClassicHttpRequest request, ClassicHttpResponse response)
      throws IOException, InterruptedException {
    URIBuilder uri;
    try {
      uri = new URIBuilder(request.getPath()).setPlusAsBlank(true);
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException("the URL has a character that is not percent-encoded", e);
    }
    String method = request.getMethod().equals("HEAD") ? "GET" : request.getMethod();
    String target = method + " " + SEPARATOR + String.join(SEPARATOR, uri.getPathSegments());
    for (Route route : routes) {
      Matcher matcher = route.pattern.matcher(target);
      if (matcher.matches()) {
        List<String> parameters = new ArrayList<>();
        for (int group = 1; group <= matcher.groupCount(); group++) {
          parameters.add(matcher.group(group));
        }
        route.handler.handleExchange(new Exchange(request, response, uri, parameters));
        return;
      }
    }
    throw new HttpError(HttpStatus.SC_NOT_FOUND, "no route for " + method + " " + uri.getPath());
  }
}
