package org.gareplay.protocol.edge.push;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.PushBatch;
import org.gareplay.protocol.tower.UplinkMessage.ClipInterest;
import org.jspecify.annotations.Nullable;

/** Counts the phones of one edge that lack clips, and tells them what is pushed. */
final class ClipViewers {
  /** An interest survives a stall of the link that is as long as its renewal interval. */
  private static final long LIFETIME_US = 5 * ClipInterest.RENEWAL_INTERVAL_US / 2;

  private static final long RECENT_US = 1_000_000;

  /** Every angle of two moments. A phone fetches further clips without a push. */
  private static final int MAX_INTERESTS_PER_PHONE = 2 * Directory.MAX_STREAM_COUNT;

  /** Returns the listed batches of a clip's push in the zone of {@code block}. */
  interface BatchSource {
    List<PushBatch> listBatches(int clipId, int block);
  }

  private record Key(int phoneId, int clipId) {}

  private static final class Viewer {
    final Session session;
    final long addedAtUs;
    ClipInterest interest;
    long expiresAtUs;
    @Nullable PushBatch announcedBatch;

    Viewer(long nowUs, Session session, ClipInterest interest) {
      addedAtUs = nowUs;
      this.session = session;
      this.interest = interest;
    }
  }

  private final Downlink downlink;
  private final BatchSource batchSource;
  private final Map<Key, Viewer> viewers = new LinkedHashMap<>();
  private final Map<Integer, Integer> interestCountsByPhoneId = new HashMap<>();

  ClipViewers(Downlink downlink, BatchSource batchSource) {
    this.downlink = downlink;
    this.batchSource = batchSource;
  }

  boolean isEmpty() {
    return viewers.isEmpty();
  }

  /** Adds, renews or ends an interest in {@code clip}, and returns whether it is a new one. */
  boolean addInterest(long nowUs, Session session, ClipInterest interest, ClipEntry clip) {
    Key key = new Key(session.phoneId, interest.clipId());
    if (interest.firstIndex() >= interest.endIndex()) {
      if (viewers.remove(key) != null) {
        decrementInterestCount(session.phoneId);
      }
      return false;
    }
    Viewer viewer = viewers.get(key);
    if (viewer == null
        && interestCountsByPhoneId.merge(session.phoneId, 1, Integer::sum)
            > MAX_INTERESTS_PER_PHONE) {
      decrementInterestCount(session.phoneId);
      downlink.sendMessage(
          session.connectionId,
          new DownlinkMessage.PushNotice(interest.clipId(), Collections.emptyList()));
      return false;
    }
    boolean added =
        viewer == null
            || viewer.session != session
            || viewer.interest.waiting() != interest.waiting();
    if (viewer == null || added) {
      viewer = new Viewer(nowUs, session, interest);
      viewers.put(key, viewer);
    }
    viewer.interest = interest;
    // An interest in another angle is not renewed, and lasts while the moment plays.
    viewer.expiresAtUs = nowUs + LIFETIME_US + (interest.waiting() ? 0 : 1000L * clip.durationMs());
    if (added && interest.waiting()) {
      sendNotice(viewer, listBatches(viewer));
    }
    return added;
  }

  private void decrementInterestCount(int phoneId) {
    interestCountsByPhoneId.computeIfPresent(phoneId, (id, count) -> count == 1 ? null : count - 1);
  }

  /** Tells the waiting phones of new batches, and forgets the others once they are served. */
  void announceBatches() {
    for (Viewer viewer : viewers.values()) {
      List<PushBatch> batches = listBatches(viewer);
      PushBatch last = batches.isEmpty() ? null : batches.get(batches.size() - 1);
      if (last == null || last.equals(viewer.announcedBatch)) {
        continue;
      }
      if (viewer.interest.waiting()) {
        sendNotice(viewer, batches);
      } else if (last.endIndex() >= viewer.interest.endIndex()) {
        viewer.expiresAtUs = Math.min(viewer.expiresAtUs, last.startUs());
      }
    }
  }

  private List<PushBatch> listBatches(Viewer viewer) {
    return batchSource.listBatches(viewer.interest.clipId(), viewer.session.getStatus().block());
  }

  private void sendNotice(Viewer viewer, List<PushBatch> batches) {
    viewer.announcedBatch = batches.isEmpty() ? null : batches.get(batches.size() - 1);
    downlink.sendMessage(
        viewer.session.connectionId,
        new DownlinkMessage.PushNotice(viewer.interest.clipId(), batches));
  }

  /** Removes the expired interests, and counts the others. */
  List<ViewerCount> takeCounts(long nowUs) {
    viewers
        .values()
        .removeIf(
            viewer -> {
              boolean expired = viewer.expiresAtUs < nowUs;
              if (expired) {
                decrementInterestCount(viewer.session.phoneId);
              }
              return expired;
            });
    Map<ViewerCount, ViewerCount> countsByRange = new LinkedHashMap<>();
    for (Viewer viewer : viewers.values()) {
      ClipInterest interest = viewer.interest;
      ViewerCount range =
          new ViewerCount(
              viewer.session.getStatus().block(),
              interest.clipId(),
              interest.firstIndex(),
              interest.endIndex(),
              0,
              0,
              0);
      countsByRange.merge(
          range,
          interest.waiting()
              ? range.withCounts(1, nowUs - viewer.addedAtUs < RECENT_US ? 1 : 0, 0)
              : range.withCounts(0, 0, 1),
          ViewerCount::addCounts);
    }
    return new ArrayList<>(countsByRange.values());
  }
}
