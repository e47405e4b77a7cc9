package org.gareplay.server.ingest;

import java.util.List;

/** Chooses how an input is read. */
final class Sources {
  private Sources() {}

  static Source openSource(Input input) {
    return openLocation(input);
  }

  /** Returns the source of an input that ffmpeg has to open by itself. */
  static Source openLocation(Input input) {
    return Source.ofParts(List.of(Part.ofInput(input)));
  }
}
