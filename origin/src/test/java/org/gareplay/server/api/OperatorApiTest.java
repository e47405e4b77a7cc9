package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import org.gareplay.server.transport.Json;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Accounts, roles, the audit log and moments on three replicas. */
class OperatorApiTest {
  @TempDir static Path directory;
  private static LoopbackOrigins origins;

  /** A time at which the streams "main" and "goal" both have video. */
  private static Instant videoTime;

  @BeforeAll
  static void startOrigins() throws Exception {
    origins = new LoopbackOrigins(directory);
    videoTime = TimedRecordings.publishTwoCameras(origins.venue, origins.keys, directory);
  }

  @AfterAll
  static void stopOrigins() {
    origins.close();
  }

  @Test
  void shouldAllowEachRoleExactlyItsDocumentedRoutes() throws Exception {
    Set<String> expected = new TreeSet<>();
    for (String role : List.of("viewer", "moderator", "editor")) {
      assertThat(expected.addAll(listDocumentedRoutes(role))).isTrue();
      assertThat(listAllowedRoutes(role)).as(role).isEqualTo(expected);
    }
    assertThat(expected)
        .contains("POST moments")
        .doesNotContain("POST keys/rotate", "POST tickets", "POST operators", "GET audit");
  }

  /** Returns the routes whose {@code x-role} is {@code role}. */
  private static List<String> listDocumentedRoutes(String role) throws Exception {
    byte[] description = origins.sendRequest(0, "none", "GET /openapi.yaml").body();
    List<String> routes = new ArrayList<>();
    String path = "";
    String method = "";
    for (String line : new String(description, StandardCharsets.UTF_8).lines().toList()) {
      String key = line.strip().replaceFirst(":$", "");
      if (line.startsWith("  /")) {
        path = key.replaceFirst("^/api/v1/", "");
      } else if (line.matches(" {4}\\w+:")) {
        method = key.toUpperCase(Locale.ROOT);
      } else if (key.equals("x-role: " + role)) {
        routes.add(method + " " + path);
      }
    }
    return routes;
  }

  private static Set<String> listAllowedRoutes(String role) throws Exception {
    String token = addOperator("only-" + role, role);
    Set<String> routes = new TreeSet<>();
    for (String route : origins.servers[0].listRoutes()) {
      String request =
          route.replace("{name}", "absent").replace("{number}", "0").replace("{token}", "0");
      int status = send(1, token, request, "").statusCode();
      assertThat(status).as(route).isNotEqualTo(401);
      if (status != 403) {
        routes.add(route);
      }
    }
    return routes;
  }

  @Test
  void shouldRefuseARemovedTokenOnEveryReplicaAlsoAfterItsNameIsReused() throws Exception {
    String first = addOperator("anna", "admin");
    assertThat(origins.requestJson(2, first, "GET session", "").toString())
        .isEqualTo("{\"name\":\"anna\",\"role\":\"admin\"}");
    assertThat(origins.requestJson(1, first, "GET operators", "").toString())
        .contains("anna")
        .doesNotContain("token");
    origins.requestAsOperator(0, "DELETE operators/anna");
    String second = addOperator("anna", "viewer");

    for (int id = 0; id < 3; id++) {
      for (String route : List.of("GET status", "GET clips", "GET streams/main/segments/0")) {
        assertThat(send(id, first, route, "").statusCode()).isEqualTo(401);
        assertThat(send(id, second, route, "").statusCode()).isEqualTo(200);
      }
    }
  }

  @Test
  void shouldRecordWhoChangedWhatAndNoFansRequest() throws Exception {
    String token = addOperator("boris", "admin");
    Instant start = Instant.now();
    origins.requestJson(
        1, token, "POST clips", "{'stream':'main','first':0,'last':0,'name':'audited'}");
    origins.requestJson(2, token, "PUT clips/audited/title", "{'title':'Tor für Süd'}");
    origins.requestJson(
        0, origins.issueTicket(7), "POST clips", "{'stream':'goal','last_seconds':10}");
    origins.requestJson(0, token, "POST tickets", "{'seats':[{'block':0,'seat':1}]}");
    String feed =
        origins.requestJson(0, origins.issueTicket(7), "POST feeds", "").path("name").asText();
    send(1, token, "DELETE feeds/" + feed, "");
    origins.requestAsOperator(0, "POST keys/rotate");

    JsonNode page = origins.requestJson(2, token, "GET audit?limit=3", "");
    JsonNode next =
        origins.requestJson(1, token, "GET audit?limit=3&before=" + page.path("next_before"), "");
    List<String> lines = new ArrayList<>();
    for (JsonNode entries : List.of(page.path("entries"), next.path("entries"))) {
      entries.forEach(
          entry ->
              lines.add(
                  String.join(
                          " ",
                          entry.path("operator").asText(),
                          entry.path("action").asText(),
                          entry.path("target").asText())
                      .strip()));
    }
    assertThat(lines)
        .containsExactly(
            "admin.token rotate_key",
            "boris request_feed_end " + feed,
            "boris issue_tickets",
            "boris rename_clip audited",
            "boris cut_clip audited",
            "admin.token add_operator boris");
    assertThat(next.at("/entries/0/detail").asText()).isEqualTo("Tor für Süd");
    assertThat(Instant.parse(page.at("/entries/0/at").asText()))
        .isBetween(start.minusSeconds(1), Instant.now().plusSeconds(1));
  }

  @Test
  void shouldCutOneMomentPerIdempotencyKeyAndHideOnlyAStoppedAngle() throws Exception {
    String token = addOperator("match-data", "editor");
    String fan = origins.issueTicket(8);
    String body =
        "{'at':'%s','before_s':1.5,'after_s':1,'streams':['goal','main'],'idempotency_key':'event 17'}"
            .formatted(videoTime);
    JsonNode moment = origins.requestJson(0, token, "POST moments", body);
    assertThat(moment.path("kind").asText()).isEqualTo("moment");
    assertThat(moment.at("/moment/angles").findValuesAsText("stream"))
        .containsExactly("goal", "main");
    assertThat(moment.at("/moment/angles").findValuesAsText("duration_ms")).containsOnly("2500");
    assertThat(origins.requestJson(1, token, "POST moments", body)).isEqualTo(moment);
    assertThat(send(2, token, "POST moments", body.replace("1.5", "2")).statusCode())
        .isEqualTo(409);

    String path = "clips/" + moment.path("name").asText();
    byte[] mainPicture = send(0, fan, "GET " + path + "/thumbnail?angle=1", "").body();
    assertThat(send(0, fan, "GET " + path + "/thumbnail", "").body()).isNotEqualTo(mainPicture);
    origins.requestJson(0, token, "POST streams/goal/stop", "");
    assertThat(send(0, fan, "GET " + path + "/thumbnail?angle=0", "").statusCode()).isEqualTo(404);
    assertThat(send(0, fan, "GET " + path + "/thumbnail", "").body()).isEqualTo(mainPicture);
    assertThat(origins.requestJson(1, fan, "GET " + path, "").findValuesAsText("hidden"))
        .containsExactly("false", "true", "false");
    origins.requestJson(0, token, "POST streams/goal/resume", "");

    origins.requestJson(0, token, "POST " + path + "/withdraw", "");
    assertThat(send(2, token, "POST moments", body).statusCode()).isEqualTo(409);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          moments | {'at':'2026-05-16 15:04'} | 400 | with its zone
          moments | {'at':'+999999999-01-01T00:00:00Z'} | 400 | with its zone
          moments | {'at':'2999-01-01T00:00:00Z'} | 400 | limit is 60 s
          moments | {'at':'2001-01-01T00:00:00Z'} | 409 | no camera has video
          moments | {'before_s':-1} | 400 | before_s
          moments | {'after_s':'NaN'} | 400 | after_s
          moments | {'before_s':0} | 400 | add up to 0.0 s
          moments | {'before_s':40,'after_s':21} | 400 | add up to 61.0 s
          moments | {'streams':[]} | 400 | streams
          moments | {'streams':['main','main']} | 400 | distinct
          moments | {'streams':['main','absent'],'after_s':40} | 404 | absent
          moments | {'idempotency_key':''} | 400 | idempotency_key
          moments | {'stream':'main'} | 400 | is unknown
          operators | {'name':'x'} | 400 | role
          operators | {'name':'x','role':'owner'} | 400 | viewer, moderator, editor or admin
          operators | {'name':'a b','role':'viewer'} | 400 | operator name
          operators | {'name':'Admin.Token','role':'viewer'} | 400 | reserved
          """)
  void shouldRefuseBadInputAndChangeNothing(String path, String body, int status, String error)
      throws Exception {
    JsonNode audit = origins.requestAsOperator(0, "GET audit");
    HttpResponse<byte[]> response = send(1, origins.adminToken, "POST " + path, body);

    assertThat(Json.MAPPER.readTree(response.body()).path("error").asText()).contains(error);
    assertThat(response.statusCode()).isEqualTo(status);
    assertThat(origins.requestAsOperator(0, "GET audit")).isEqualTo(audit);
  }

  private static String addOperator(String name, String role) throws Exception {
    String body = "{'name':'%s','role':'%s'}".formatted(name, role);
    return origins
        .requestJson(0, origins.adminToken, "POST operators", body)
        .path("token")
        .asText();
  }

  private static HttpResponse<byte[]> send(int id, String token, String route, String json)
      throws Exception {
    return origins.sendRequest(
        id, token, route, json.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
  }
}
