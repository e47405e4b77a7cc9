package org.gareplay.server.origin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.gareplay.protocol.access.AccessUpdate;
import org.gareplay.protocol.access.KeyRing;
import org.gareplay.protocol.access.TicketRegistry;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.EdgeNode;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.protocol.edge.FeedSelection;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.KeyChain;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.protocol.tower.CutResult;
import org.gareplay.protocol.tower.FanCut;

/** An edge that verifies and keeps what its feed delivers. */
final class RecordingEdge implements EdgeNode {
  final Map<SegmentId, Manifest> manifests = new LinkedHashMap<>();
  final Map<SegmentId, Long> manifestTimesUs = new HashMap<>();
  final Map<GenerationInfo, Long> generationTimesUs = new LinkedHashMap<>();
  final Map<SegmentId, Sha256> fetchedHashes = new HashMap<>();
  final Map<Integer, ClipEntry> clipEntries = new TreeMap<>();
  final List<byte[]> edgeMessages = new ArrayList<>();
  final NavigableMap<Long, Timeline> timelinesByArrivalUs = new TreeMap<>();
  final List<CutResult> cutResults = new ArrayList<>();
  Directory directory;
  FeedSelection selection = FeedSelection.ALL;
  int lastKeyIndex;
  int rejectedRecordCount;

  /** The next record with a body of this type throws. */
  Class<?> failingRecordType;

  final KeyRing contentKeys = new KeyRing();
  TicketRegistry tickets = new TicketRegistry(0);
  KeyChain keyChain =
      new KeyChain(
          SignedRecord.derivePublicKey(VirtualCluster.SIGNING_KEY), 0, SignedRecord::isSignedBy);

  /** Returns the current entry of a clip. */
  ClipEntry findClip(String name) {
    return clipEntries.values().stream()
        .filter(entry -> entry.name().equals(name))
        .reduce((older, newer) -> newer)
        .orElseThrow();
  }

  @Override
  public void onCutResult(long batchId, FanCut cut, CutResult result) {
    cutResults.add(result);
  }

  @Override
  public void onAccessUpdate(long nowUs, AccessUpdate update) {
    if (update.matchId() != keyChain.getMatchId()) {
      keyChain = keyChain.createChainFor(update.matchId());
      contentKeys.clear();
    }
    contentKeys.addKey(update.key());
    tickets = tickets.applyUpdate(update);
  }

  @Override
  public FeedSelection getFeedSelection() {
    return selection;
  }

  @Override
  public void onGeneration(long nowUs, SignedRecord announcement, byte[] content) {
    onRecord(nowUs, announcement);
    GenerationInfo generation = ((GenerationAnnouncement) announcement.getBody()).generation();
    if (generation.matchesContent(content)) {
      generationTimesUs.putIfAbsent(generation, nowUs);
    }
  }

  @Override
  public void onRecord(long nowUs, SignedRecord record) {
    if (record.getBody().getClass() == failingRecordType) {
      failingRecordType = null;
      throw new IllegalStateException("injected failure");
    }
    if (!keyChain.acceptRecord(record)) {
      rejectedRecordCount++;
    } else if (record.getBody() instanceof Manifest manifest) {
      manifests.put(manifest.segment(), manifest);
      manifestTimesUs.putIfAbsent(manifest.segment(), nowUs);
      lastKeyIndex = record.getKeyIndex();
    } else if (record.getBody() instanceof Timeline timeline) {
      timelinesByArrivalUs.put(nowUs, timeline);
    } else if (record.getBody() instanceof ClipEntry entry) {
      clipEntries.put(entry.sequence(), entry);
    } else if (record.getBody() instanceof Directory next
        && (directory == null || next.version() > directory.version())) {
      directory = next;
    }
  }

  @Override
  public void onStoredSegment(long nowUs, SignedRecord manifest, List<byte[]> contents) {
    Manifest body = (Manifest) manifest.getBody();
    if (keyChain.acceptRecord(manifest)
        && body.generations().stream()
            .allMatch(generation -> generation.matchesContent(contents.get(generation.index())))) {
      fetchedHashes.put(
          body.segment(),
          Sha256.hashBytes(
              RlncContentEngine.joinContents(
                  body, contentKeys.deriveKey(body.encryption().keyEpoch()), contents)));
    }
  }

  @Override
  public void onEdgeMessage(long nowUs, byte[] message) {
    edgeMessages.add(message);
  }

  @Override
  public void onPhoneMessage(long nowUs, int connectionId, byte[] message) {}

  @Override
  public void onPhoneDisconnected(long nowUs, int connectionId) {}

  @Override
  public void onTimer(long nowUs) {}

  @Override
  public long getNextTimerUs() {
    return Long.MAX_VALUE;
  }

  @Override
  public void setCapacity(long nowUs, EdgeConfig.Capacity capacity) {}

  @Override
  public EdgeStatus getStatus(long nowUs) {
    throw new UnsupportedOperationException();
  }
}
