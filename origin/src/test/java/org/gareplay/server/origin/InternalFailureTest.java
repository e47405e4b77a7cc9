package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.origin.entry.Command;
import org.junit.jupiter.api.Test;

/** An unexpected exception loses neither video nor records. */
class InternalFailureTest extends ThreeReplicaFixture {
  @Test
  void shouldKeepASegmentWhosePushFails() {
    AtomicBoolean failed = new AtomicBoolean();
    cluster.messageFilter =
        (receiverId, message) -> {
          if (receiverId == VirtualCluster.EDGE
              && OriginMessage.parseMessage(message) instanceof OriginMessage.Generation
              && !failed.getAndSet(true)) {
            throw new IllegalArgumentException("injected failure");
          }
          return true;
        };
    cluster.advanceMs(2000);
    cluster.capturing = false;
    cluster.advanceMs(1000);

    assertThat(failed).isTrue();
    assertThat(cluster.refusals).isEmpty();
    assertThat(cluster.acknowledged).hasSameSizeAs(cluster.capturedHashes);
  }

  @Test
  void shouldSendARecordAgainThatTheEdgeFailedToApply() {
    cluster.edge.failingRecordType = ClipEntry.class;
    try {
      cluster.executeCommand(leaderId, new Command.CutClip("goal", "", "live", 0, 0));
      cluster.advanceMs(100);
    } catch (IllegalStateException expected) {
      assertThat(cluster.edge.clipEntries).isEmpty();
    }
    cluster.advanceMs(2000);

    assertThat(cluster.edge.failingRecordType).as("the failure has occurred").isNull();
    assertThat(cluster.edge.clipEntries).hasSize(1);
  }
}
