package org.gareplay.server.origin;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.media.LayerChunk;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.SegmentId;

/**
 * A normalised video file to store as a clip; each element of {@code segments} is a whole segment.
 */
public record Upload(
    String name, String title, int phoneId, Clip.State state, List<LayerChunk> segments) {
  public Upload {
    Names.checkClipName(name);
    Names.checkTitle(title);
    if (segments.isEmpty() || segments.size() > ClipEntry.MAX_SEGMENT_COUNT) {
      throw new IllegalArgumentException(
          "clip has "
              + segments.size()
              + " segments, expected 1 to "
              + ClipEntry.MAX_SEGMENT_COUNT);
    }
  }

  List<Command> createCommands(int streamId, long nowMs) {
    List<Command> commands = new ArrayList<>();
    for (int number = 0; number < segments.size(); number++) {
      commands.add(
          new Command.StoreSegment(
              new SegmentId(streamId, number),
              number == segments.size() - 1,
              segments.get(number)));
    }
    int durationMs = segments.stream().mapToInt(LayerChunk::durationMs).sum();
    commands.add(
        new Command.AddClip(
            new Clip(
                name,
                title,
                Clip.Kind.UPLOAD,
                state,
                phoneId,
                nowMs,
                durationMs,
                new SegmentId(streamId, 0),
                segments.size())));
    return commands;
  }
}
