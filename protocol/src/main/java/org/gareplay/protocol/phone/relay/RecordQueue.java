package org.gareplay.protocol.phone.relay;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.SignedRecord;

/** The records that a relay is about to broadcast. */
final class RecordQueue {
  private static final int MAX_ENTRY_COUNT = 32;

  private static final class Entry {
    final SignedRecord record;
    final boolean answer;
    int remainingCount;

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

  /** Returns the next record; one with further broadcasts moves to the back. */
  FrameBody.RecordCopy removeFrame() {
    Entry entry = entries.removeFirst();
    entry.remainingCount--;
    if (entry.remainingCount > 0) {
      entries.addLast(entry);
    }
    return new FrameBody.RecordCopy(entry.record);
  }
}
