package org.gareplay.protocol.phone.store;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.time.Times;

/**
 * Reduces the generations of an idle segment to three fields of the segment, and rebuilds them from
 * its manifest. Their frame counts, relays and other times are too old for any rule to need.
 */
final class GenerationPacker {
  private GenerationPacker() {}

  /** Returns whether the manifest lists the generations, and none was in use after the time. */
  static boolean isPackable(SegmentState segment, long idleSinceUs) {
    Manifest manifest = segment.getManifest();
    if (manifest == null || manifest.generations().size() != segment.generations.size()) {
      return false;
    }
    for (int index = 0; index < segment.generations.size(); index++) {
      GenerationState generation = segment.generations.get(index);
      if (generation.active
          || generation.progressAtUs > idleSinceUs
          || generation.heardAtUs > idleSinceUs
          || generation.suppliedAtUs > idleSinceUs
          || generation.buffer != null
          || !generation.need.isInitial()
          || generation.segment != segment
          || generation.record != segment.manifestRecord
          || !generation.info.equals(manifest.generations().get(index))) {
        return false;
      }
    }
    return true;
  }

  static void packSegment(SegmentState segment) {
    segment.verified = true;
    segment.striped = false;
    segment.firstSymbolAtUs = Times.NEVER_US;
    for (GenerationState generation : segment.generations) {
      segment.verified &= generation.verified || !generation.complete;
      segment.striped |= generation.striped;
      segment.firstSymbolAtUs = Math.max(segment.firstSymbolAtUs, generation.firstSymbolAtUs);
    }
    segment.generations = Collections.emptyList();
    segment.packed = true;
  }

  static void unpackSegment(
      SegmentState segment, SignedRecord manifestRecord, ContentIndex contents) {
    List<GenerationInfo> infos = ((Manifest) manifestRecord.getBody()).generations();
    segment.generations = new ArrayList<>(infos.size());
    segment.packed = false;
    for (GenerationInfo info : infos) {
      GenerationState generation = new GenerationState(info, segment, manifestRecord);
      generation.complete = contents.containsContent(info.id());
      generation.verified = generation.complete && segment.verified;
      generation.striped = segment.striped;
      generation.assessed = true;
      generation.firstSymbolAtUs = segment.firstSymbolAtUs;
      generation.activatedAtUs = Times.NEVER_US;
      generation.progressAtUs = Times.NEVER_US;
      segment.generations.add(generation);
    }
  }
}
