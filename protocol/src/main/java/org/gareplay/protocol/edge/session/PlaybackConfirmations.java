package org.gareplay.protocol.edge.session;

import java.util.ArrayDeque;
import java.util.Deque;
import org.gareplay.protocol.tower.DownlinkMessage;

/** Withholds the confirmation of each playback report until the edge has stored its counts. */
public final class PlaybackConfirmations {
  /** Several seconds of the largest sector. A phone repeats the report of a dropped one. */
  private static final int MAX_PENDING_COUNT = 1 << 16;

  private record PendingRequest(long receivedAtUs, int connectionId, long sentAtUs) {}

  private final Downlink downlink;
  private final Deque<PendingRequest> pendingRequests = new ArrayDeque<>();

  public PlaybackConfirmations(Downlink downlink) {
    this.downlink = downlink;
  }

  /** Adds a request with reports, which its phone sent at {@code sentAtUs}. */
  public void addRequest(long nowUs, int connectionId, long sentAtUs) {
    if (pendingRequests.size() == MAX_PENDING_COUNT) {
      pendingRequests.remove();
    }
    pendingRequests.add(new PendingRequest(nowUs, connectionId, sentAtUs));
  }

  public void confirmRequestsBefore(long timeUs) {
    while (!pendingRequests.isEmpty() && pendingRequests.element().receivedAtUs < timeUs) {
      PendingRequest request = pendingRequests.remove();
      downlink.sendMessage(
          request.connectionId, new DownlinkMessage.PlaybackConfirmation(request.sentAtUs));
    }
  }
}
