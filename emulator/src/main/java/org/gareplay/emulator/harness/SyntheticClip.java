package org.gareplay.emulator.harness;

import java.util.SplittableRandom;
import org.gareplay.emulator.scenario.ClipSettings;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Upload;

/** A scenario's upload. Any process can create its bytes, so they need not be transferred. */
public record SyntheticClip(ClipSettings settings, long seed) {
  public Upload createUpload() {
    return new Upload(
        settings.name(),
        settings.name(),
        Clip.OPERATOR,
        Clip.State.PUBLISHED,
        settings.encoding().toFormat(ClipSettings.MBPS),
        SyntheticVideo.createClip(settings, new SplittableRandom(seed)));
  }
}
