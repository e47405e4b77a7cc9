package org.gareplay.player;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpStatus;
import org.bouncycastle.util.encoders.Hex;
import org.gareplay.player.http.HttpError;

/**
 * A random secret that keeps other apps from a loopback server. The page's URL carries it once, and
 * a cookie after that.
 */
public final class AccessToken {
  private static final int SECRET_BYTES = 16;

  /** Both the query and the cookie. */
  private final String assignment;

  public AccessToken() {
    byte[] secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    assignment = "gareplay_token=" + Hex.toHexString(secret);
  }

  /** Returns the path and query that open the page. */
  public String getPagePath() {
    return "/?" + assignment;
  }

  void authoriseRequest(ClassicHttpRequest request, ClassicHttpResponse response) {
    if (equalsInConstantTime(getPagePath(), request.getPath())) {
      response.setHeader("Set-Cookie", assignment + "; Path=/; HttpOnly; SameSite=Strict");
    } else if (Arrays.stream(request.getHeaders("Cookie"))
        .flatMap(header -> Arrays.stream(header.getValue().split("; *", -1)))
        .noneMatch(cookie -> equalsInConstantTime(assignment, cookie))) {
      throw new HttpError(HttpStatus.SC_FORBIDDEN, "the request lacks the cookie gareplay_token");
    }
  }

  private static boolean equalsInConstantTime(String expected, String actual) {
    return MessageDigest.isEqual(
        expected.getBytes(StandardCharsets.UTF_8), actual.getBytes(StandardCharsets.UTF_8));
  }
}
