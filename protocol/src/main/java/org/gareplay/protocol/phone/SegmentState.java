package org.gareplay.protocol.phone;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.jspecify.annotations.Nullable;

/** What one phone knows of one segment. */
final class SegmentState {
  final SegmentId id;

  /** The announced generations; once the manifest is known, exactly its generations in order. */
  final List<GenerationState> generations = new ArrayList<>();

  @Nullable SignedRecord manifestRecord;

  /** The local time of the playout deadline. */
  long liveUntilUs = PhoneContext.FOREVER_US;

  SegmentState(SegmentId id) {
    this.id = id;
  }

  @Nullable Manifest getManifest() {
    return manifestRecord == null ? null : (Manifest) manifestRecord.getBody();
  }

  /** Returns whether the manifest and all generations, or all of the key layer, are held. */
  boolean isComplete(boolean keyLayerOnly) {
    for (GenerationState generation : generations) {
      if (!generation.complete && (!keyLayerOnly || generation.info.keyLayer())) {
        return false;
      }
    }
    return manifestRecord != null;
  }

  int getSymbolCount() {
    return generations.stream().mapToInt(generation -> generation.symbolCount).sum();
  }

  int getDeficit() {
    return generations.stream().mapToInt(GenerationState::getDeficit).sum();
  }

  List<Deficit> listDeficits() {
    List<Deficit> deficits = new ArrayList<>();
    for (GenerationState generation : generations) {
      if (!generation.complete) {
        deficits.add(new Deficit(generation.info.id(), generation.getDeficit()));
      }
    }
    return deficits;
  }
}
