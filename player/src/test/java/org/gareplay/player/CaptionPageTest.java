package org.gareplay.player;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatList;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.gareplay.media.LayerChunk;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CaptionPageTest extends PageFixture {
  /** The pop-on caption "GOAL <3", with each control code twice. */
  private static final String GOAL = "1420 1420 1470 1470 474f 414c 203c 3300 142f 142f";

  private static final String LIST_CUES =
      "[...video.textTracks].flatMap(track => [...(track.cues ?? [])].map(cue => cue.getCueAsHTML().textContent.trim())).join('|')";

  private static List<LayerChunk> segments;

  @BeforeAll
  static void encodeSegments() throws Exception {
    segments = TestMedia.encodeCaptions(directory, GOAL);
  }

  @Test
  void offersTheCaptionsOfACamera() {
    assertThat(page.locator("#captions")).isHidden();
    client.selectSegmentDuration(200);
    client.playSegments(segments, 0, 20);
    page.locator("#captions").click();

    assertThat(page.locator("#captions")).hasAttribute("aria-pressed", "true");
    waitForVideo("video.textTracks[0].activeCues.length === 1");
    assertEquals("GOAL <3", evaluateOnVideo(LIST_CUES));
  }

  @Test
  void keepsTheCaptionsInHls() throws Exception {
    client.selectSegmentDuration(200);
    client.playSegments(segments, 0, 20);
    String url = "http://127.0.0.1:" + server.getPort() + "/live/";
    String playlist = page.request().get(url + "index.m3u8").text();
    Files.write(directory.resolve("hls.mp4"), page.request().get(url + "init/1.mp4").body());
    for (String name : playlist.lines().filter(line -> line.startsWith("segments/")).toList()) {
      Files.write(
          directory.resolve("hls.mp4"),
          page.request().get(url + name).body(),
          StandardOpenOption.APPEND);
    }

    assertThatList(
            TestMedia.runFfmpeg(
                directory, "-real_time 1 -f lavfi -i movie=hls.mp4[out0+subcc] -map s -f srt -"))
        .anyMatch(line -> line.contains("GOAL"));
  }

  @ParameterizedTest
  @CsvSource({
    "1425 1425 4100 142d 142d 4200 142d 142d 4300, B/C",
    "1429 1370 4100 1450 4200, A/B",
    "1429 1470 5400 6f00 1236 7200 1421 1137, Të♪",
    "1429 4100 1c20 4200 142c 4300, C",
    "1429 4100 142a 4200, A",
    "1420 4100 142f 142f 142e 4200, A"
  })
  void decodesEachMode(String pairs, String expectedRows) {
    assertEquals(
        expectedRows.replace('/', '\n'),
        page.evaluate(
            """
            async pairs => {
              const decoder = new (await import('/caption-decoder.js')).Cea608Decoder();
              pairs.split(' ').map(pair => parseInt(pair, 16)).forEach(pair => decoder.addPair(pair >> 8, pair & 255));
              return decoder.getText();
            }
            """,
            pairs));
  }
}
