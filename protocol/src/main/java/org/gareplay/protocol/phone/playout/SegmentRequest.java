package org.gareplay.protocol.phone.playout;

import java.util.BitSet;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.record.Directory;

/** The undelivered numbers of one request. It stays with the first stream that has its name. */
final class SegmentRequest {
  private final String streamName;
  private final int firstNumber;
  private final BitSet pendingOffsets = new BitSet();
  private int streamId;

  SegmentRequest(String streamName, int firstNumber, int lastNumber) {
    this.streamName = streamName;
    this.firstNumber = firstNumber;
    pendingOffsets.set(0, Math.max(0, lastNumber - firstNumber + 1));
  }

  String getStreamName() {
    return streamName;
  }

  /** Binds the name if it is listed, and returns false if the bound stream no longer is. */
  boolean bindStream(Directory directory) {
    Directory.Entry stream = directory.findStream(streamName);
    int listedId = stream == null ? 0 : stream.streamId();
    streamId = streamId == 0 ? listedId : streamId;
    return streamId == listedId;
  }

  /** Returns the lowest pending number from {@code minNumber} on, or -1. */
  int findNumber(int minNumber) {
    int offset = pendingOffsets.nextSetBit(Math.max(0, minNumber - firstNumber));
    return offset < 0 ? -1 : firstNumber + offset;
  }

  void removeNumber(int number) {
    pendingOffsets.clear(number - firstNumber);
  }

  /** Removes the numbers that {@code earlier} will deliver. */
  void removeOverlap(SegmentRequest earlier) {
    if (streamName.equals(earlier.streamName)) {
      for (int number = earlier.findNumber(firstNumber);
          number >= 0 && number - firstNumber < pendingOffsets.length();
          number = earlier.findNumber(number + 1)) {
        removeNumber(number);
      }
    }
  }

  boolean isEmpty() {
    return pendingOffsets.isEmpty();
  }

  void reportFailure(PhoneListener listener, PhoneListener.RequestFailure failure) {
    pendingOffsets.stream()
        .forEach(offset -> listener.onSegmentFailed(streamName, firstNumber + offset, failure));
    pendingOffsets.clear();
  }
}
