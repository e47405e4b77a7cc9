package org.gareplay.protocol.edge.push;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.tower.PushBatch;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * One pass of a clip through one zone.
 *
 * @param block any block of the zone
 * @param audience the phones that are expected to play the rest; 0 once it needs no capacity
 * @param vacatedKbps the part of its capacity that cameras have left by now
 * @param leadMs by how much its batches have been shorter than their video, since its last pause
 * @param batches the recent and the planned ones, in order; empty while it waits for capacity
 */
record Push(
    int clipId, int block, int audience, int vacatedKbps, int leadMs, List<PushBatch> batches) {
  @Nullable PushBatch findLastBatch() {
    return batches.isEmpty() ? null : batches.get(batches.size() - 1);
  }

  Push withAudience(int count) {
    return new Push(clipId, block, count, vacatedKbps, leadMs, batches);
  }

  Push withVacatedKbps(int kbps) {
    return new Push(clipId, block, audience, kbps, leadMs, batches);
  }

  /** Returns this push without the batches that ended before {@code timeUs}. */
  Push removeBatchesBefore(long timeUs) {
    List<PushBatch> kept = new ArrayList<>(batches);
    kept.removeIf(batch -> batch.getEndUs() < timeUs);
    return new Push(clipId, block, audience, vacatedKbps, leadMs, kept);
  }

  /** Returns this push with a further {@code batch} of segments that last {@code segmentMs}. */
  Push addBatch(PushBatch batch, int segmentMs) {
    PushBatch last = findLastBatch();
    int gainMs = (batch.endIndex() - batch.firstIndex()) * (segmentMs - batch.intervalUs() / 1000);
    List<PushBatch> extended = new ArrayList<>(batches);
    extended.add(batch);
    return new Push(
        clipId,
        block,
        audience,
        vacatedKbps,
        gainMs + (last != null && last.getEndUs() == batch.startUs() ? leadMs : 0),
        extended.subList(Math.max(0, extended.size() - PushBatch.MAX_COUNT), extended.size()));
  }

  static Push readFrom(WireReader reader) {
    return new Push(
        reader.readInt32(),
        reader.readUint16(),
        reader.readInt32("audience", 0, Integer.MAX_VALUE),
        reader.readInt32("vacatedKbps", 0, Integer.MAX_VALUE),
        reader.readInt32(),
        reader.readList(PushBatch.MAX_COUNT, PushBatch::readFrom));
  }

  static void writeTo(WireWriter writer, Push push) {
    writer
        .writeInt32(push.clipId)
        .writeInt16(push.block)
        .writeInt32(push.audience)
        .writeInt32(push.vacatedKbps)
        .writeInt32(push.leadMs)
        .writeList(push.batches, PushBatch::writeTo);
  }
}
