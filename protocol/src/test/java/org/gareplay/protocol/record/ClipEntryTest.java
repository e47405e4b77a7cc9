package org.gareplay.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.ClipEntry.Rank;
import org.junit.jupiter.api.Test;

class ClipEntryTest {
  @Test
  void shouldListByRankAndThenNewestFirst() {
    Stream<ClipEntry> clips =
        Stream.of(
            createEntry(Rank.PINNED, 0),
            createEntry(Rank.OFFICIAL, 1),
            createEntry(Rank.FAN, 2),
            createEntry(Rank.OFFICIAL, 3),
            createEntry(Rank.FAN, 4));

    assertThat(clips.sorted(ClipEntry.DISPLAY_ORDER).map(ClipEntry::ordinal))
        .containsExactly(0, 3, 1, 4, 2);
  }

  /** Its sequence runs against its ordinal, as after the re-announcement of an old clip. */
  private static ClipEntry createEntry(Rank rank, int ordinal) {
    List<ClipEntry.Run> runs = List.of(new ClipEntry.Run(0, 1));
    return new ClipEntry(
        1,
        9 - ordinal,
        "clip",
        "",
        false,
        2000,
        StreamFormat.BASIC,
        1,
        runs,
        0,
        2000,
        rank,
        ordinal);
  }
}
