package org.gareplay.protocol.phone.playout;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.gareplay.protocol.phone.ChecksummedEntry;
import org.gareplay.protocol.phone.ContentStore;
import org.gareplay.protocol.phone.acquire.RecordStore;
import org.gareplay.protocol.phone.clock.ProtocolClock;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * Keeps match time and the signed schedule across a restart, so that a phone which then hears
 * nothing still skips on time. The local clock counts from the device's boot. If it has lost time,
 * the wall clock measures the absence; the first round trip corrects its error.
 */
public final class Checkpoint {
  private static final long CONTENT_ID = Long.MIN_VALUE;

  /** The absence that the durability promise covers. An older match may have ended. */
  private static final long MAX_ABSENCE_US = 60_000_000;

  private final ChecksummedEntry entry;
  private final ProtocolClock clock;
  private final RecordStore records;
  private final LongSupplier wallClockMs;
  private long dueUs = Times.NEVER_US;

  public Checkpoint(
      ContentStore store, ProtocolClock clock, RecordStore records, LongSupplier wallClockMs) {
    this.wallClockMs = wallClockMs;
    entry = new ChecksummedEntry(store, CONTENT_ID);
    this.clock = clock;
    this.records = records;
  }

  /** Saves once per playout delay. */
  void saveIfDue(long nowUs) {
    if (nowUs < dueUs || !clock.isCurrent() || records.getTimeline().timeMs() == 0) {
      return;
    }
    dueUs = nowUs + 1000L * records.getDirectory().playoutDelayMs();
    List<RecordKey> keys = new ArrayList<>();
    while (keys.size() < records.getVersions(0).rotationCount()) {
      keys.add(new RecordKey(RecordKey.Kind.ROTATION, keys.size()));
    }
    keys.add(new RecordKey(RecordKey.Kind.DIRECTORY, 0));
    keys.add(RecordKey.forTimelineAfter(0));
    WireWriter writer = new WireWriter().writeInt64(nowUs).writeInt64(dueUs);
    writer.writeInt64(clock.getEarliestTimeUs(0));
    writer.writeList(records.findRecords(keys), (out, record) -> out.writeBlob(record.getBytes()));
    entry.writeBody(writer.writeInt64(wallClockMs.getAsLong()).toByteArray());
  }

  /** Applies an intact and recent checkpoint, whose records are verified like a neighbour's. */
  void restoreState(long nowUs) {
    try {
      byte[] body = entry.readBody();
      WireReader reader = new WireReader(body);
      long savedAtUs = reader.readInt64();
      long maxElapsedUs = reader.readInt64() - savedAtUs + MAX_ABSENCE_US;
      long matchTimeUs = savedAtUs + reader.readInt64();
      List<SignedRecord> saved =
          reader.readList(body.length, in -> SignedRecord.parseRecord(in.readBlob()));
      long wallElapsedUs = 1000 * (wallClockMs.getAsLong() - reader.readInt64() - 1);
      // After a reboot, the whole uptime lies within the absence.
      boolean rebooted = nowUs < savedAtUs || wallElapsedUs > nowUs;
      long elapsedUs = rebooted ? wallElapsedUs : nowUs - savedAtUs;
      if (elapsedUs >= 0 && elapsedUs <= maxElapsedUs) {
        saved.forEach(record -> records.acceptRecord(record, false));
        if (records.getTimeline().timeMs() > 0) {
          clock.restoreTime(nowUs, matchTimeUs + elapsedUs);
        }
      }
    } catch (MalformedMessageException e) {
      entry.removeEntry();
    }
  }
}
