package org.gareplay.protocol.edge.admission;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.wire.Counters;

/**
 * Serves a group of phones that has walked out of the range of every head and relay. Its live
 * streams go whole to one of them, or in stripes to several if no downlink carries them. Suppliers
 * broadcast what they receive, and repair as any member does.
 */
public final class RemoteSupply {
  /** A second copy serves a second group, or covers a supplier that fails silently. */
  private static final int MAX_COPY_COUNT = 2;

  /** Direct downloads serve this many phones for less than a second copy would cost. */
  private static final int MAX_SCATTERED_COUNT = 4;

  /** A new copy's effect shows in the requests after three of the longest segments. */
  private static final long SETTLING_US = 3000L * StreamFormat.MAX_SEGMENT_MS;

  /** The share of a downlink that is filled; the rest drains the burst of a key frame. */
  private static final double DOWNLINK_SHARE = 0.8;

  /** Stripes add up to this many copies, because each supplier loses some of the others' frames. */
  private static final double STRIPE_REDUNDANCY = 1.3;

  private final Downlink downlink;
  private final DownloaderBudget downloaders;
  private final SplittableRandom random;
  private final Counters counters;
  private final List<Session> sessions;
  private final Set<Integer> streamIds = new HashSet<>();

  /** The share of each generation that a supplier receives. */
  private final Map<Session, Double> sharesBySupplier = new LinkedHashMap<>();

  /** The candidates: phones that the copies before the latest did not serve. */
  private final Map<Session, Long> requestedAtUsByPhone = new LinkedHashMap<>();

  /** The live segments that remote phones asked the tower for, and when. */
  private final Map<SegmentId, Long> requestedAtUsBySegment = new HashMap<>();

  private long copyAddedAtUs = Times.NEVER_US;
  private int copyCount;
  private int affordableCount;
  private double streamKbps;

  public RemoteSupply(
      Downlink downlink,
      DownloaderBudget downloaders,
      SplittableRandom random,
      Counters counters,
      List<Session> sessions) {
    this.downlink = downlink;
    this.downloaders = downloaders;
    this.random = random;
    this.counters = counters;
    this.sessions = sessions;
  }

  private boolean isSupplier(Session session) {
    return sharesBySupplier.containsKey(session);
  }

  /** Returns whether there is a remote group, and the tower can carry a copy for it. */
  public boolean isAffordable() {
    return affordableCount > 0;
  }

  /** Returns the tower bandwidth that the suppliers take. */
  public double getSuppliedKbps() {
    return streamKbps * sharesBySupplier.values().stream().mapToDouble(share -> share).sum();
  }

  private static boolean isEligible(Session session) {
    return session.isRemote() && session.getStatus().headDutyAllowed() && !session.hasLowBattery();
  }

  /** Adds a copy if remote phones keep missing live segments. */
  public void onLiveRequest(long nowUs, Session member, SegmentId segment) {
    if (!isEligible(member)) {
      return;
    }
    requestedAtUsBySegment.values().removeIf(atUs -> nowUs - atUs > SETTLING_US);
    requestedAtUsBySegment.put(segment, nowUs);
    boolean newRequester = requestedAtUsByPhone.put(member, nowUs) == null;
    // Scattered phones keep asking whatever is supplied, so a second copy takes a group.
    long requesterCount =
        requestedAtUsByPhone.values().stream()
            .filter(atUs -> nowUs - atUs < SETTLING_US / 3)
            .count();
    if (requestedAtUsBySegment.size() > 1
        && requesterCount > (long) copyCount * MAX_SCATTERED_COUNT
        && copyCount < affordableCount
        && nowUs - copyAddedAtUs > SETTLING_US) {
      copyCount++;
      copyAddedAtUs = nowUs;
      requestedAtUsByPhone.values().removeIf(atUs -> nowUs - atUs >= SETTLING_US / 3);
    }
    if (newRequester || copyAddedAtUs == nowUs) {
      assignShares(nowUs);
    }
  }

  /** Dismisses the suppliers that are no longer needed, or that {@code spareKbps} cannot carry. */
  public void reviewSuppliers(
      long nowUs,
      double spareKbps,
      ToDoubleFunction<Session> streamMbps,
      Predicate<Session> isHead) {
    streamIds.clear();
    int remoteCount = 0;
    streamKbps = 0;
    for (Session session : sessions) {
      if (session.isRemote()) {
        remoteCount++;
        int streamId = session.getStatus().streamId();
        streamKbps += streamIds.add(streamId) ? 1000 * streamMbps.applyAsDouble(session) : 0;
      }
    }
    // One phone that reports a false placement must not obtain a copy from the tower.
    affordableCount =
        remoteCount < 2 ? 0 : (int) Math.max(0, Math.min(MAX_COPY_COUNT, spareKbps / streamKbps));
    copyCount = Math.min(copyCount, affordableCount);
    for (Session session : sessions) {
      boolean silent = session.isStatusPending();
      if (!isEligible(session)
          || isHead.test(session)
          || (silent && nowUs - session.getStatusRequestedAtUs() > Session.CONGESTION_LAG_US)) {
        removePhone(nowUs, session);
      } else if (!silent && isSupplier(session)) {
        downlink.requestStatus(nowUs, session);
      }
    }
    assignShares(nowUs);
  }

  /** Divides the copies among the fastest downlinks; among equals, suppliers keep their shares. */
  private void assignShares(long nowUs) {
    Set<Session> candidates = new LinkedHashSet<>(sharesBySupplier.keySet());
    candidates.addAll(requestedAtUsByPhone.keySet());
    List<Session> ranking = new ArrayList<>(candidates);
    ranking.sort(Comparator.comparingDouble(this::getMaxShare).reversed());
    double remainingShare = copyCount * STRIPE_REDUNDANCY;
    // The last permit serves a whole group better than single phones, but recovery is a promise.
    int permitCount =
        Math.max(
            downloaders.isRecoveryPending() ? 0 : 1,
            sharesBySupplier.size() + downloaders.countFreeContinuousPermits());
    for (Session session : ranking) {
      double share = Math.min(remainingShare, getMaxShare(session));
      if (share <= 0 || permitCount == 0) {
        endSupply(nowUs, session);
      } else if (downloaders.canAdmit(session.phoneId, DownloaderBudget.Priority.RELAY)) {
        permitCount--;
        remainingShare -= share == 1 ? STRIPE_REDUNDANCY : share;
        if (sharesBySupplier.put(session, share) == null) {
          downloaders.beginDownload(session.phoneId);
          counters.increment("remote_suppliers");
        }
      }
    }
  }

  private double getMaxShare(Session session) {
    int kbps = session.getStatus().radio().downlinkKbps();
    // Its first stripes measure an unknown downlink, which is assumed to carry half.
    return kbps == 0 ? 0.5 : Math.min(1, DOWNLINK_SHARE * kbps / streamKbps);
  }

  /** Ends the supply of {@code session}, if any. */
  public void removePhone(long nowUs, Session session) {
    requestedAtUsByPhone.remove(session);
    endSupply(nowUs, session);
  }

  private void endSupply(long nowUs, Session session) {
    if (sharesBySupplier.remove(session) != null) {
      downloaders.endDownload(nowUs, session.phoneId);
      downlink.requestStatus(nowUs, session);
    }
  }

  /** Sends each supplier its share of a live generation, in symbols that no other receives. */
  public void supplyGeneration(long nowUs, ContentCatalogue.Entry entry) {
    if (!streamIds.contains(entry.info.segment().streamId())) {
      return;
    }
    sharesBySupplier.forEach(
        (supplier, share) -> {
          List<byte[]> symbols = new ArrayList<>();
          while (symbols.size() < share * (entry.info.getSymbolCount() + 1)) {
            symbols.add(entry.encodeSymbol(ContentEngine.drawCodedSymbolId(random)));
          }
          downlink.sendRecord(supplier, entry.record, 0);
          downlink.sendStripe(
              supplier,
              new DownlinkMessage.Stripe(
                  entry.info.id(), nowUs, false, true, symbols.size(), symbols));
        });
  }

  public void supplyManifest(SignedRecord record, Manifest manifest) {
    if (streamIds.contains(manifest.segment().streamId())) {
      sharesBySupplier.keySet().forEach(supplier -> downlink.sendRecord(supplier, record, 0));
    }
  }
}
