package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandResult.Status;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FeedLimitTest {
  private final VirtualCluster cluster = new VirtualCluster(3, 1, VirtualCluster.SHORT_FORMAT);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void shouldCountAHostsOpenFeedsAlthoughItHasNoTranscoderForThem() {
    cluster.advanceMs(5000);
    for (int phoneId = 1; phoneId <= 4; phoneId++) {
      assertThat(addFeed("feed" + phoneId, phoneId, 0)).isEqualTo(Status.OK);
    }

    assertThat(addFeed("fifth", 5, 0)).isEqualTo(Status.LIMIT_REACHED);
    assertThat(addFeed("elsewhere", 5, 1)).isEqualTo(Status.OK);
    assertThat(addFeed("replacement", 4, 0)).isEqualTo(Status.OK);
  }

  private Status addFeed(String name, int phoneId, int hostId) {
    Clip clip =
        new Clip(name, "", Clip.Kind.FAN_FEED, Clip.State.PENDING, phoneId, 0, Clip.Content.NONE);
    return cluster
        .executeCommand(0, new Command.AddClip(clip.withFeed(new Clip.Feed(hostId, ""))))
        .status();
  }
}
