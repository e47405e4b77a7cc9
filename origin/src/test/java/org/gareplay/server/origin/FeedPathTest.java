package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.server.message.OriginMessage;
import org.junit.jupiter.api.Test;

class FeedPathTest extends ShortSegmentFixture {
  /** The leader's direct subscription outlives its answers, as on a congested link. */
  @Test
  void shouldSendEachGenerationOverOnePathWhileTwoAreSubscribed() {
    cluster.cutLinks[VirtualCluster.EDGE][cluster.getLeaderId()] = true;
    cluster.advanceMs(500);
    List<ByteBuffer> generations = new ArrayList<>();
    cluster.messageObserver =
        message -> {
          if (isGeneration(message)) {
            generations.add(ByteBuffer.wrap(message));
          }
        };
    cluster.advanceMs(1000);

    assertThat(generations).isNotEmpty().doesNotHaveDuplicates();
  }

  /** A delayed subscription names an old position, although every push is on its way. */
  @Test
  void shouldReplayNothingToAnEdgeThatIsOnlyBehind() {
    cluster.nodes.get(VirtualCluster.EDGE).sendDelayUs = 150_000;
    List<OriginMessage.Records> replays = new ArrayList<>();
    cluster.messageFilter =
        (receiverId, message) -> {
          if (receiverId == VirtualCluster.EDGE
              && OriginMessage.parseMessage(message) instanceof OriginMessage.Records records
              && records.requiredPosition() == 0) {
            replays.add(records);
          }
          return true;
        };

    cluster.advanceMs(3000);

    assertThat(replays).isEmpty();
    cluster.assertConverged();
  }

  private static boolean isGeneration(byte[] message) {
    try {
      return OriginMessage.parseMessage(message) instanceof OriginMessage.Generation;
    } catch (MalformedMessageException betweenReplicas) {
      return false;
    }
  }
}
