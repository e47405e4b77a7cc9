package org.gareplay.protocol.edge.push;

import java.util.List;
import java.util.function.BiConsumer;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.PushBatch;
import org.gareplay.protocol.wire.Counters;

/** Releases the generations of one push at their planned times, each once. */
final class PushCursor {
  /** A later generation is left out: the other edges' symbols no longer share a window with it. */
  private static final long MAX_LATENESS_US = 600_000;

  /** The segments that are fetched ahead. Four pushes fill the catalogue's pending fetches. */
  private static final int PREFETCH_COUNT = 4;

  private final ContentCatalogue catalogue;
  private final Counters counters;
  private long batchStartUs = Times.NEVER_US;
  private int index;
  private int generationIndex;

  /** That of the segment before {@link #index}, or -1 if that was not released. */
  private int previousRendition = -1;

  PushCursor(ContentCatalogue catalogue, Counters counters) {
    this.catalogue = catalogue;
    this.counters = counters;
  }

  /** Passes each due generation to {@code sink}, with whether it ends the clip. */
  void releaseGenerations(
      long nowUs,
      ClipEntry clip,
      List<PushBatch> batches,
      BiConsumer<ContentCatalogue.Entry, Boolean> sink) {
    for (PushBatch batch : batches) {
      if (batch.startUs() < batchStartUs || batch.endIndex() > clip.getSegmentCount()) {
        continue;
      }
      int from = batch.startUs() == batchStartUs ? index : batch.firstIndex();
      for (int next = from; next < Math.min(batch.endIndex(), from + PREFETCH_COUNT); next++) {
        catalogue.prefetchSegment(nowUs, clip.getSegment(next).withRendition(batch.rendition()));
      }
      if (batch.startUs() > batchStartUs && batch.startUs() <= nowUs) {
        boolean consecutive = index == batch.firstIndex() && generationIndex == 0;
        previousRendition = consecutive ? previousRendition : -1;
        batchStartUs = batch.startUs();
        index = batch.firstIndex();
        generationIndex = 0;
      }
      while (batch.startUs() == batchStartUs && index < batch.endIndex()) {
        if (nowUs - batch.getStartUs(index + 1) > MAX_LATENESS_US) {
          previousRendition = -1;
        } else if (!releaseSegment(nowUs, clip, batch, sink)) {
          break;
        }
        index++;
        generationIndex = 0;
      }
    }
  }

  /** Returns whether all of segment {@link #index} has been released. */
  private boolean releaseSegment(
      long nowUs,
      ClipEntry clip,
      PushBatch batch,
      BiConsumer<ContentCatalogue.Entry, Boolean> sink) {
    SegmentId id = clip.getSegment(index).withRendition(batch.rendition());
    Manifest any = catalogue.findManifestFor(id);
    // A camera's restart moves the key frames of a cut away from the batches' starts.
    id =
        any == null || any.keyFrame() || previousRendition < 0
            ? id
            : id.withRendition(previousRendition);
    SignedRecord record = catalogue.loadManifest(nowUs, id);
    if (record == null) {
      return false;
    }
    List<GenerationInfo> generations = ((Manifest) record.getBody()).generations();
    for (; generationIndex < generations.size(); generationIndex++) {
      double share =
          (double) sumLengths(generations.subList(0, generationIndex)) / sumLengths(generations);
      ContentCatalogue.Entry entry =
          nowUs < batch.getStartUs(index) + (long) (share * batch.intervalUs())
              ? null
              : catalogue.loadGeneration(nowUs, id, generations.get(generationIndex).id());
      if (entry == null) {
        return false;
      }
      sink.accept(
          entry.createPushedCopy(nowUs, record, clip.getAngleId()),
          index == clip.getSegmentCount() - 1 && generationIndex == generations.size() - 1);
    }
    previousRendition = id.rendition();
    counters.increment("clip_segments_pushed");
    return true;
  }

  private static int sumLengths(List<GenerationInfo> generations) {
    return generations.stream().mapToInt(GenerationInfo::length).sum();
  }
}
