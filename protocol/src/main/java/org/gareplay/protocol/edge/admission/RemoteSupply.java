package org.gareplay.protocol.edge.admission;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.gareplay.media.StreamFormat;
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
 * Serves a group of phones that has walked out of the range of every head and relay. One of them
 * receives the group's live streams whole, and the others obtain them from it as from any member.
 */
public final class RemoteSupply {
  /** A second supplier serves a second group, or covers a first one that fails silently. */
  private static final int MAX_SUPPLIER_COUNT = 2;

  /** A new supplier's effect shows in the requests after three of the longest segments. */
  private static final long SETTLING_US = 3000L * StreamFormat.MAX_SEGMENT_MS;

  private final Downlink downlink;
  private final DownloaderBudget downloaders;
  private final Counters counters;
  private final List<Session> sessions;
  private final List<Session> suppliers = new ArrayList<>();
  private final Set<Integer> streamIds = new HashSet<>();

  /** The live segments that remote phones asked the tower for, and when. */
  private final Map<SegmentId, Long> requestedAtUsBySegment = new HashMap<>();

  private long appointedAtUs = Times.NEVER_US;
  private int affordableCount;

  public RemoteSupply(
      Downlink downlink, DownloaderBudget downloaders, Counters counters, List<Session> sessions) {

    this.downlink = downlink;
    this.downloaders = downloaders;
    this.counters = counters;
    this.sessions = sessions;
  }

  public boolean isSupplier(Session session) {
    return suppliers.contains(session);
  }

  private static boolean isEligible(Session session) {
    return session.isRemote() && session.status.headDutyAllowed() && !session.hasLowBattery();
  }

  /** Appoints a member as a supplier if remote phones keep missing live segments. */
  public void onLiveRequest(long nowUs, Session member, SegmentId segment) {
    if (!member.isRemote()) {
      return;
    }
    requestedAtUsBySegment.values().removeIf(atUs -> nowUs - atUs > SETTLING_US);
    requestedAtUsBySegment.put(segment, nowUs);
    if (requestedAtUsBySegment.size() > 1
        && suppliers.size() < affordableCount
        && nowUs - appointedAtUs > SETTLING_US
        && isEligible(member)
        && !isSupplier(member)
        && downloaders.canAdmitWithMargin(member.phoneId)) {
      suppliers.add(member);
      appointedAtUs = nowUs;
      downloaders.beginDownload(member.phoneId);
      counters.increment("remote_suppliers");
    }
  }

  /** Dismisses the suppliers that are no longer needed, or that {@code spareMbps} cannot carry. */
  public void reviewSuppliers(
      long nowUs,
      double spareMbps,
      ToDoubleFunction<Session> streamMbps,
      Predicate<Session> isHead) {
    streamIds.clear();
    int remoteCount = 0;
    double mbps = 0;
    for (Session session : sessions) {
      if (session.isRemote()) {
        remoteCount++;
        int streamId = session.status.streamId();
        mbps += streamIds.add(streamId) ? streamMbps.applyAsDouble(session) : 0;
      }
    }
    // One phone that reports a false placement must not obtain a copy from the tower.
    affordableCount =
        remoteCount < 2 ? 0 : (int) Math.max(0, Math.min(MAX_SUPPLIER_COUNT, spareMbps / mbps));
    for (Session supplier : new ArrayList<>(suppliers)) {

      boolean silent = supplier.isStatusPending();
      if (suppliers.size() > affordableCount
          || !isEligible(supplier)
          || isHead.test(supplier)
          || (silent && nowUs - supplier.statusRequestedAtUs > Session.CONGESTION_LAG_US)) {
        removeSupplier(nowUs, supplier, isHead.test(supplier));
      } else if (!silent) {
        downlink.requestStatus(nowUs, supplier);
      }
    }
  }

  /** Ends the supply of {@code session}, if any. As a {@code head} it keeps its downloader slot. */
  public void removeSupplier(long nowUs, Session session, boolean head) {
    if (suppliers.remove(session) && !head) {
      downloaders.endDownload(nowUs, session.phoneId);
      downlink.requestStatus(nowUs, session);
    }
  }

  /** Sends the source symbols of a live generation to each supplier. */
  public void supplyGeneration(long nowUs, ContentCatalogue.Entry entry) {
    if (suppliers.isEmpty() || !streamIds.contains(entry.info.segment().streamId())) {
      return;
    }
    List<byte[]> symbols = new ArrayList<>();
    for (int symbolId = 0; symbolId < entry.info.getSymbolCount(); symbolId++) {
      symbols.add(entry.encodeSymbol(symbolId));
    }
    for (Session supplier : suppliers) {
      downlink.sendRecord(supplier, entry.record, 0);
      downlink.sendStripe(
          supplier, new DownlinkMessage.Stripe(entry.info.id(), nowUs, false, 0, symbols));
    }
  }

  public void supplyManifest(SignedRecord record, Manifest manifest) {
    if (streamIds.contains(manifest.segment().streamId())) {
      suppliers.forEach(supplier -> downlink.sendRecord(supplier, record, 0));
    }
  }
}
