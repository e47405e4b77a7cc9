package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueryEncodingTest {
  @Test
  void shouldDecodeTheQueryAsUtf8WhateverTheBodysCharset(@TempDir Path directory) throws Exception {
    try (LoopbackOrigins origins = new LoopbackOrigins(directory)) {
      int phoneId = 0;
      for (String charset : List.of("binary", "ISO-8859-1")) {
        HttpResponse<byte[]> response =
            origins.sendRequest(
                0,
                origins.issueTicket(phoneId++),
                "POST feeds?title=M%C3%BCller+1",
                new byte[0],
                Map.of("Content-Type", "video/mp4; charset=" + charset));
        assertThat(LoopbackOrigins.parseSuccess(response).path("title").asText())
            .isEqualTo("Müller 1");
      }

      HttpResponse<byte[]> refusal =
          origins.sendRequest(0, origins.issueTicket(phoneId), "POST feeds?title=M%FCller");
      assertThat(refusal.statusCode()).isEqualTo(400);
      assertThat(refusal.body()).asString(StandardCharsets.UTF_8).contains("percent-encoded UTF-8");
    }
  }
}
