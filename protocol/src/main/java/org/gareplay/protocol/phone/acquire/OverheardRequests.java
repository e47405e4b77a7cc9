package org.gareplay.protocol.phone.acquire;

import java.util.Arrays;
import org.gareplay.protocol.collection.LongMap;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.FrameBody.ReplayRequest.Part;
import org.gareplay.protocol.record.SegmentId;
import org.jspecify.annotations.Nullable;

/** What this phone and its neighbours have asked the heads to replay, by segment. */
final class OverheardRequests {
  private static final int MAX_COUNT = 4 * FrameBody.ReplayRequest.MAX_PART_COUNT;

  /** Requests within this time after the first are merged with it. */
  private static final long MERGE_INTERVAL_US = FrameBody.ReplayRequest.RENEWAL_INTERVAL_US / 2;

  /** It is updated in place, because every phone in range hears each request. */
  static final class Request {
    private long heardAtUs;
    private byte[] deficits = {};

    private Request(long heardAtUs) {
      this.heardAtUs = heardAtUs;
    }

    int getDeficit(int generationIndex) {
      return generationIndex < deficits.length ? Byte.toUnsignedInt(deficits[generationIndex]) : 0;
    }

    private void addPart(Part part, long nowUs) {
      if (nowUs - heardAtUs >= MERGE_INTERVAL_US) {
        heardAtUs = nowUs;
        Arrays.fill(deficits, (byte) 0);
      }
      int count = part.deficits().size();
      deficits = count > deficits.length ? Arrays.copyOf(deficits, count) : deficits;
      for (int index = 0; index < count; index++) {
        deficits[index] = (byte) Math.max(getDeficit(index), part.getDeficit(index));
      }
    }
  }

  private final LongMap<Request> requests = new LongMap<>();
  private int requestCount;

  /** Returns the request for {@code segment}, if it was heard after {@code sinceUs}. */
  @Nullable Request findRequest(SegmentId segment, long sinceUs) {
    Request request = requests.get(segment.toBits());
    return request != null && request.heardAtUs > sinceUs ? request : null;
  }

  void addRequest(FrameBody.ReplayRequest heard, long nowUs) {
    for (Part part : heard.parts()) {
      Request request = requests.get(part.segment().toBits());
      if (request == null) {
        request = new Request(nowUs);
        requests.put(part.segment().toBits(), request);
        if (requestCount == MAX_COUNT) {
          requests.removeOldest();
        } else {
          requestCount++;
        }
      }
      request.addPart(part, nowUs);
    }
  }
}
