package org.gareplay.protocol.phone.relay;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.time.Times;

/** The records that a relay is about to broadcast. */
final class RecordQueue {
  private static final int MAX_ENTRY_COUNT = 32;

  private static final class Entry {
    final SignedRecord record;
    final boolean answer;
    int remainingCount;
    long dueUs = Times.NEVER_US;

    Entry(SignedRecord record, boolean answer, int remainingCount) {
      this.record = record;
      this.answer = answer;
      this.remainingCount = remainingCount;
    }
  }

  private final Deque<Entry> entries = new ArrayDeque<>();

  int getSize() {
    return entries.size();
  }

  void clear() {
    entries.clear();
  }

  void addBroadcasts(SignedRecord record, int count) {
    if (count > 0
        && entries.size() < MAX_ENTRY_COUNT
        && entries.stream().noneMatch(entry -> entry.record == record)) {
      entries.addLast(new Entry(record, false, count));
    }
  }

  /** Adds an answer to a request. Answers get a quarter of the queue, because anyone can ask. */
  void addAnswer(SignedRecord record) {
    if (entries.size() < MAX_ENTRY_COUNT / 4
        && entries.stream().noneMatch(entry -> entry.record == record)) {
      entries.addLast(new Entry(record, true, 1));
    }
  }

  /** Cancels an answer that another phone has given. */
  void onRecordOverheard(SignedRecord record) {
    if (!entries.isEmpty()) {
      entries.removeIf(
          entry -> entry.answer && Arrays.equals(entry.record.getBytes(), record.getBytes()));
    }
  }

  /** Returns whether a phone has asked for a record. It may not decode the rate of the video. */
  boolean hasAnswer() {
    return entries.stream().anyMatch(entry -> entry.answer);
  }

  /** Returns when the next record may be sent, or {@link Times#FOREVER_US} if there is none. */
  long getDueUs() {
    long dueUs = Times.FOREVER_US;
    for (Entry entry : entries) {
      dueUs = Math.min(dueUs, entry.dueUs);
    }
    return dueUs;
  }

  /**
   * Returns one copy of each due record that fits the frame. A record with further broadcasts is
   * due again after {@code intervalUs}.
   */
  FrameBody.RecordCopy removeFrame(long nowUs, long intervalUs) {
    List<SignedRecord> records = new ArrayList<>();
    int freeBytes = Frame.MAX_BODY_BYTES;
    for (Entry entry : entries) {
      int length = FrameBody.RecordCopy.getEncodedLength(entry.record);
      if (entry.dueUs <= nowUs && length <= freeBytes) {
        freeBytes -= length;
        records.add(entry.record);
        entry.remainingCount--;
        entry.dueUs = nowUs + intervalUs;
      }
    }
    entries.removeIf(entry -> entry.remainingCount == 0);
    return new FrameBody.RecordCopy(records);
  }
}
