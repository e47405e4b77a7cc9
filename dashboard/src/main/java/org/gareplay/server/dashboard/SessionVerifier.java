package org.gareplay.server.dashboard;

import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.javalin.http.ServiceUnavailableResponse;
import io.javalin.http.UnauthorizedResponse;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.gareplay.server.origin.entry.Account;
import org.gareplay.server.origin.entry.Actor;
import org.gareplay.server.transport.Json;
import org.gareplay.server.transport.KeyDirectory;

/**
 * Finds the operator of a token. The origin decides on accounts. While it cannot answer, its last
 * answer holds, because that is when operators need the health figures most. Thread-safe.
 */
final class SessionVerifier {
  /** The page gives up a poll after 3 s. */
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** The answer of the origin's {@code GET session}. */
  record Session(String name, String role) {
    static final Session ADMIN_TOKEN =
        new Session(Actor.ADMIN_TOKEN.name(), Account.Role.ADMIN.getLabel());
  }

  private final String adminToken;
  private final HttpClient originClient;
  private final Supplier<URI> replicaSelector;
  private final Map<String, Session> sessionsByToken = new ConcurrentHashMap<>();

  SessionVerifier(String adminToken, HttpClient originClient, Supplier<URI> replicaSelector) {
    this.adminToken = adminToken;
    this.originClient = originClient;
    this.replicaSelector = replicaSelector;
  }

  /** Throws the response for a token that is invalid, or that cannot be verified now. */
  Session verifyToken(String token) throws InterruptedException {
    if (KeyDirectory.matchesToken(token, adminToken)) {
      return Session.ADMIN_TOKEN;
    }
    boolean answered = !Account.isToken(token) || refreshSession(token);
    Session session = sessionsByToken.get(token);
    if (session != null) {
      return session;
    }
    throw answered
        ? new UnauthorizedResponse("the bearer token is neither admin.token nor an operator's")
        : new ServiceUnavailableResponse(
            "the origin cannot verify this token now; admin.token works without it");
  }

  /** Drops removed operators, also those who send no request before the origin fails. */
  void refreshSessions() throws InterruptedException {
    for (String token : sessionsByToken.keySet()) {
      if (!refreshSession(token)) {
        return;
      }
    }
  }

  /** Returns whether the origin has answered. */
  private boolean refreshSession(String token) throws InterruptedException {
    try {
      HttpResponse<byte[]> response =
          originClient.send(
              HttpRequest.newBuilder(URI.create(replicaSelector.get() + "/api/v1/session"))
                  .timeout(TIMEOUT)
                  .header("Authorization", "Bearer " + token)
                  .build(),
              HttpResponse.BodyHandlers.ofByteArray());
      if (response.statusCode() == HttpStatus.OK.getCode()) {
        sessionsByToken.put(token, Json.MAPPER.readValue(response.body(), Session.class));
        return true;
      }
      if (response.statusCode() == HttpStatus.UNAUTHORIZED.getCode()) {
        sessionsByToken.remove(token);
        return true;
      }
      return false;
    } catch (IOException | HttpResponseException originUnavailable) {
      return false;
    }
  }
}
