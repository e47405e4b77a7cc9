package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.gareplay.protocol.access.Revocation;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  /** The first count exceeds a log entry, and the second a list of the forwarded request. */
  @ParameterizedTest
  @CsvSource({"3000, true", "70000, false"})
  void shouldRefuseOnlyTheCommandThatCannotBeEncoded(int revocationCount, boolean onLeader) {
    List<Revocation> revocations =
        IntStream.range(0, revocationCount).mapToObj(id -> new Revocation(id, 1)).toList();
    int term = cluster.getOrigin(leaderId).getStatus().replica().term();
    CommandResult result =
        cluster.executeCommand(
            onLeader ? leaderId : followerId, new Command.RevokeTickets(revocations));

    assertThat(result.status()).isEqualTo(CommandResult.Status.UNAVAILABLE);
    assertThat(result.message()).containsAnyOf("entry size", "limit is 65535");
    cluster.executeCommand(followerId, new Command.CutClip("goal", "", "live", 0, 0)).requireOk();
    assertThat(cluster.getOrigin(leaderId).getStatus().replica().term()).isEqualTo(term);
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
