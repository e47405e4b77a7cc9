package org.gareplay.server.origin.replica;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.message.SegmentDeadline;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.replication.ReplicatedLog;

/**
 * Keeps the deadlines that leaders have proposed on this replica's disk, until an entry records
 * them. A replica that applies no entries keeps only the latest, as a restart does: far fewer
 * segments can be in flight, so the committed log has the earlier ones.
 */
public final class DeadlineStore {
  private record Proposal(int term, SegmentDeadline deadline) {
    static Proposal readFrom(WireReader in) {
      return new Proposal(in.readInt32(), SegmentDeadline.readFrom(in));
    }

    static void writeProposal(WireWriter out, Proposal proposal) {
      SegmentDeadline.writeDeadline(out.writeInt32(proposal.term), proposal.deadline);
    }

    byte[] toBytes() {
      WireWriter out = new WireWriter();
      writeProposal(out, this);
      return out.toByteArray();
    }
  }

  private final ReplicatedLog log;
  private final MatchState state;
  private final Map<SegmentId, Proposal> proposalsBySegment = new LinkedHashMap<>();

  public DeadlineStore(Replica replica) {
    log = replica.log();
    state = replica.state();
    log.listLoadedNotes().forEach(note -> mergeProposal(Proposal.readFrom(new WireReader(note))));
  }

  /** Calls {@code onDurable} after the sync, or never if the disk is full. */
  void storeProposals(int term, List<SegmentDeadline> deadlines, Runnable onDurable) {
    List<Proposal> proposals =
        deadlines.stream().map(deadline -> new Proposal(term, deadline)).toList();
    proposals.forEach(this::mergeProposal);
    log.writeNotes(proposals.stream().map(Proposal::toBytes).toList(), onDurable);
  }

  /** Returns the deadline of the highest term that proposed one, or 0. */
  long findProposedDeadlineMs(SegmentId segment) {
    Proposal proposal = proposalsBySegment.get(segment);
    return proposal == null ? 0 : proposal.deadline.deadlineMs();
  }

  /** Writes the proposals that the log may lack, for the leader's {@link #readReport}. */
  void writeReport(WireWriter out) {
    proposalsBySegment.values().removeIf(this::isRecorded);
    out.writeList(proposalsBySegment.values(), Proposal::writeProposal);
  }

  void readReport(WireReader in) {
    for (Proposal proposal : in.readList(Integer.MAX_VALUE, Proposal::readFrom)) {
      // Only a leader can identify the obsolete proposals, which must not evict current ones.
      if (log.isLeader() && !isRecorded(proposal)) {
        mergeProposal(proposal);
      }
    }
  }

  private void mergeProposal(Proposal proposal) {
    SegmentId segment = proposal.deadline.segment();
    Proposal previous = proposalsBySegment.remove(segment);
    proposalsBySegment.put(
        segment, previous == null || proposal.term > previous.term ? proposal : previous);
    if (proposalsBySegment.size() > ReplicatedLog.MAX_LOADED_NOTE_COUNT) {
      proposalsBySegment.remove(proposalsBySegment.keySet().iterator().next());
    }
  }

  private boolean isRecorded(Proposal proposal) {
    SegmentId segment = proposal.deadline.segment();
    return state.isSaved(segment) && state.hasRecordedDeadline(segment);
  }
}
