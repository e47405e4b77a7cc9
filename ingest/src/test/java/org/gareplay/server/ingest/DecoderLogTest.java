package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DecoderLogTest {
  private static final String SOUND =
      "n:1 pts:4800 pts_time:0.1 pos:-1 fmt:s16 channels:2 chlayout:stereo rate:%s nb_samples:1024";

  private final List<DecoderLog.Event> events = new ArrayList<>();
  private final DecoderLog log = new DecoderLog(events::add);

  @Test
  void metadataCannotOpenTheInputOrGiveItADuration() {
    log.parseLine("[info] Input #0, flv, from 'http://camera':");
    log.parseLine("[info]   Duration: 00:00:01.00, start: 0");
    log.parseLine("[info] Input #0, hls, from 'metadata':");
    log.parseLine("[info] Input #1, lavfi, from 'anullsrc@1=cl=hexadecagonal:d=0':");
    log.parseLine("[flv @ 0x1] [warning] New audio stream");
    log.parseLine("REJECT: Incorrect passphrase");
    log.parseLine("[info]   Duration: N/A, start: 0");
    log.parseLine("[info] Input #1, lavfi, from '" + log.getSecondInput() + "':");
    assertThat(events)
        .containsExactly(
            new DecoderLog.Opened(
                new SourceDescription("flv", 0, false, false, false, 0, List.of())));
  }

  @Test
  void reportNeedsTheNonce() {
    openInput();
    log.parseLine(SOUND.formatted(48_000));
    log.parseLine("n: 0 pts: 0 pts_time:0 fmt:yuv420p sar:1/1 s:160x90 color_trc:bt709");
    log.parseLine(SOUND.formatted(log.getSecondInput().replaceAll(".*@(\\d+).*", "$1")));
    assertThat(events).containsExactly(new DecoderLog.Sound(100_000, 1024));
  }

  @Test
  void guessesOfTheNonceAreLimited() {
    openInput();
    for (int guess = 0; guess < 1000; guess++) {
      log.parseLine(SOUND.formatted(guess));
    }
    assertThat(events).containsExactly(new DecoderLog.Forgery());
  }

  @Test
  void fragmentDurationExcludesTheStartTime() {
    SourceDescription source =
        SourceDescription.UNKNOWN
            .withLine("[info] Input #0, mov,mp4, from 'camera':")
            .withLine("[info]     compatible_brands: iso5iso6mp41")
            .withLine("[info]   Duration: 00:00:51.00, start: 50.000000, bitrate: N/A");
    assertThat(source.getFragmentUs()).isEqualTo(1_000_000);
  }

  private void openInput() {
    log.parseLine("[info] Input #0, flv, from 'pipe:0':");
    log.parseLine("[info] Input #1, lavfi, from '" + log.getSecondInput() + "':");
    events.clear();
  }

  @ParameterizedTest
  @CsvSource({"chunk.m4s,30", "live.mpd chunk.m4s,0"})
  void reportsAMissingDashSegmentUnlessTheManifestIsReloaded(String paths, int expectedCount) {
    List<DecoderLog.Event> reported = new ArrayList<>();
    DecoderLog dashLog = new DecoderLog(reported::add);
    for (int attempt = 0; attempt < 30; attempt++) {
      for (String path : paths.split(" ", -1)) {
        dashLog.parseLine("[http @ 0x1] [debug] request: GET /" + path + " HTTP/1.1");
      }
      dashLog.parseLine("[dash @ 0x2] [warning] Failed to open fragment of playlist");
    }

    assertThat(reported).hasSize(expectedCount);
  }
}
