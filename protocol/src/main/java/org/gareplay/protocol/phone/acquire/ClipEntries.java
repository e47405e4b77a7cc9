package org.gareplay.protocol.phone.acquire;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.store.ClipCatalogue;
import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.CutResult;
import org.gareplay.protocol.tower.DownlinkMessage;

/** Keeps the clip catalogue current: applies verified entries, and requests the missing ones. */
public final class ClipEntries {
  /** Lookups of unconfirmed clips use at most a fifth of a session's message allowance. */
  private static final int LOOKUP_BATCH_SIZE = 4;

  private static final long LOOKUP_INTERVAL_US = 100_000;

  /** The answers that a head queues at once. */
  private static final int SCAN_BATCH_SIZE = 8;

  private final PhoneListener listener;
  private final LocalTimer timer;
  private final SegmentCache cache;
  private final RecordRequests requests;
  private final Supplier<Directory> directory;
  private final ClipCatalogue catalogue;

  /** The lookups that wait for room among the requests, oldest first. */
  private final Set<RecordKey> waitingLookups = new LinkedHashSet<>();

  private long lookupDueUs = Times.NEVER_US;
  private DownlinkMessage.LookupResult lookupResult = new DownlinkMessage.LookupResult(0, 0);

  ClipEntries(
      ClipCatalogue catalogue,
      PhoneListener listener,
      LocalTimer timer,
      SegmentCache cache,
      RecordRequests requests,
      Supplier<Directory> directory) {
    this.catalogue = catalogue;
    this.listener = listener;
    this.timer = timer;
    this.cache = cache;
    this.requests = requests;
    this.directory = directory;
  }

  /** Asks neighbours for the missing entries up to {@code sequence}. */
  void requestEntriesUpTo(int sequence) {
    if (sequence > catalogue.getSequence()) {
      // The newest entry comes first, because it proves which others are missing.
      if (catalogue.findRecord(sequence) == null) {
        requests.requestRecord(
            new RecordKey(RecordKey.Kind.CLIP, sequence), RecordRequests.Route.RADIO_ONLY);
      }
      requestMissingEntries(0, RecordRequests.Route.RADIO_ONLY);
    }
  }

  /** Asks for the missing entries that may withdraw {@code clip}, and returns whether any exist. */
  public boolean requestEntriesAfter(ClipEntry clip) {
    return requestMissingEntries(clip.sequence(), RecordRequests.Route.TOWER_FIRST);
  }

  private boolean requestMissingEntries(int heldSequence, RecordRequests.Route route) {
    int[] sequences =
        catalogue.listMissingSequences(heldSequence).limit(LOOKUP_BATCH_SIZE).toArray();
    for (int sequence : sequences) {
      requests.requestRecord(new RecordKey(RecordKey.Kind.CLIP, sequence), route);
    }
    return sequences.length > 0;
  }

  /** Asks the edge for the current entries of clips that a missed entry may have withdrawn. */
  void lookUpUnconfirmedClips() {
    if (catalogue.getUnconfirmedNames().isEmpty() || !timer.pollDeadline(lookupDueUs)) {
      return;
    }
    catalogue.getUnconfirmedNames().stream().limit(LOOKUP_BATCH_SIZE).forEach(this::lookUpClip);
    lookupDueUs = timer.getNowUs() + LOOKUP_INTERVAL_US;
    timer.scheduleTimer(lookupDueUs);
  }

  /**
   * Asks the edge for the current entry of a clip. A neighbour's copy could be outdated, so a phone
   * without a tower link confirms a revoked one by fetching all later entries through the heads.
   */
  public void lookUpClip(String name) {
    queueLookup(RecordKey.forClipName(name));
    if (catalogue.isRevoked(name) && !requests.isEdgeConnected()) {
      for (SignedRecord record; (record = catalogue.pollScannedEntry()) != null; ) {
        applyClipEntry(record);
      }
      catalogue
          .listScanSequences(SCAN_BATCH_SIZE)
          .forEach(
              sequence ->
                  requests.requestRecord(
                      new RecordKey(RecordKey.Kind.CLIP, sequence),
                      RecordRequests.Route.RADIO_ONLY));
    }
  }

  /** The entry that precedes {@code result} is ignored if it is below the synchronised range. */
  public void lookUpSavedCut(CutResult result) {
    if (result.sequence() > 0 && catalogue.findClip(result.text()) == null) {
      lookUpClip(result.text());
    }
  }

  /** An unlisted name is never answered, so its repetition goes behind the other lookups. */
  private void queueLookup(RecordKey key) {
    if (!requests.isPending(key)) {
      waitingLookups.add(key);
    }
    for (Iterator<RecordKey> lookups = waitingLookups.iterator();
        lookups.hasNext();
        lookups.remove()) {
      RecordKey oldest = lookups.next();
      requests.requestRecord(oldest, RecordRequests.Route.TOWER_ONLY);
      if (!requests.isPending(oldest)) {
        return;
      }
    }
  }

  public void onLookupResult(DownlinkMessage.LookupResult result) {
    lookupResult = result;
  }

  boolean isNew(SignedRecord record, ClipEntry clip, boolean fromEdge) {
    return isApplicable(record, clip, fromEdge)
        || (requests.isPending(new RecordKey(RecordKey.Kind.CLIP, clip.sequence()))
            && catalogue.findRecord(clip.sequence()) == null);
  }

  /** Adds a new, verified record whose body is {@code clip}. */
  void addEntry(SignedRecord record, ClipEntry clip, boolean fromEdge) {
    if (isApplicable(record, clip, fromEdge)) {
      applyClipEntry(record);
    } else {
      catalogue.addOlderEntry(record);
    }
    if (!fromEdge && requests.isPending(new RecordKey(RecordKey.Kind.CLIP, clip.sequence()))) {
      requestMissingEntries(0, RecordRequests.Route.RADIO_ONLY);
    }
  }

  void revokeEntries(Predicate<SignedRecord> isRevoked) {
    catalogue.revokeEntries(isRevoked, this::reportUnconfirmed);
  }

  private void applyClipEntry(SignedRecord record) {
    ClipEntry clip = (ClipEntry) record.getBody();
    boolean wasUnconfirmed = catalogue.findClip(clip.name()) == null;
    boolean changed = catalogue.addEntry(record, this::reportUnconfirmed);
    if (catalogue.findClip(clip.name()) != null) {
      requests.cancelRequest(RecordKey.forClipName(clip.name()));
      if (wasUnconfirmed && !changed) {
        listener.onClipConfirmationChanged(clip.name(), true);
      }
    }
    if (changed) {
      clip.listAngles().forEach(this::removeWithdrawnUpload);
      listener.onCatalogueChanged(clip);
    }
  }

  private boolean isApplicable(SignedRecord record, ClipEntry clip, boolean fromEdge) {
    return catalogue.isNew(
        record,
        fromEdge
            && lookupResult.entrySequence() == clip.sequence()
            && catalogue.isAnswerCurrent(lookupResult.catalogueSequence())
            && requests.isPending(RecordKey.forClipName(clip.name())));
  }

  private void removeWithdrawnUpload(ClipEntry clip) {
    if (clip.withdrawn() && directory.get().getRank(clip.streamId()) < 0) {
      cache.removeSegmentsFrom(clip.firstSegment());
    }
  }

  private void reportUnconfirmed(String clip) {
    listener.onClipConfirmationChanged(clip, false);
  }
}
