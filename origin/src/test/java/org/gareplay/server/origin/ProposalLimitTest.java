package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.server.origin.entry.EntrySummaries;
import org.gareplay.server.replication.ReplicaConfig;
import org.gareplay.server.replication.ReplicaContext;
import org.gareplay.server.replication.ReplicatedLog;
import org.gareplay.server.replication.StartMode;
import org.gareplay.server.storage.SyncQueue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** MicroRaft refuses a proposal while 5,000 entries are uncommitted. */
class ProposalLimitTest implements ReplicatedLog.Listener {
  private final SimulatedDisk disk = new SimulatedDisk();
  private boolean syncRequested;
  private final SyncQueue syncQueue = new SyncQueue(disk, () -> syncRequested = true);
  private final ReplicaContext context =
      new ReplicaContext(
          new ReplicaConfig(0, 1, StartMode.NORMAL),
          disk,
          syncQueue,
          (replicaId, message) -> {},
          new SplittableRandom(0));
  private final ReplicatedLog log = new ReplicatedLog(context);
  private int appliedCount;
  private int leadershipChangeCount;

  @ParameterizedTest
  @CsvSource({"5000, false", "5001, true"})
  void shouldApplyEveryProposalOrEndTheLeadership(int proposalCount, boolean expectedChange) {
    advanceMs(2000);
    leadershipChangeCount = 0;

    for (int count = 0; count < proposalCount; count++) {
      log.proposeEntry(new byte[] {1}, null);
    }
    advanceMs(2000);

    assertThat(appliedCount).isEqualTo(5000);
    assertThat(leadershipChangeCount > 0).isEqualTo(expectedChange);
    assertThat(log.isLeader()).isTrue();
  }

  private void advanceMs(int durationMs) {
    for (int step = 0; step < durationMs; step++) {
      context.setNowUs(context.getNowUs() + 1000);
      if (syncRequested) {
        syncRequested = false;
        disk.completeSync();
        syncQueue.onDiskSynced(context.getNowUs());
      }
      log.runDueTasks(this);
      syncQueue.startPendingSync(context.getNowUs());
    }
  }

  @Override
  public void applyEntry(int index, byte[] payload) {
    appliedCount++;
  }

  @Override
  public ReplicatedLog.SummaryCodec createSummaryCodec() {
    return new EntrySummaries((index, entry) -> appliedCount++);
  }

  @Override
  public void onLeadershipChanged() {
    leadershipChangeCount++;
  }

  @Override
  public void onPeerMessage(int replicaId, WireReader message) {}

  @Override
  public String getStartCommand() {
    return "gareplay origin";
  }
}
