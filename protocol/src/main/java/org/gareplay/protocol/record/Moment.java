package org.gareplay.protocol.record;

import java.util.List;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * One interval of the match from several cameras. Frames at the same position of the moment's
 * timeline, which starts at 0, were captured at the same time.
 *
 * @param instantMs the position of the event on that timeline
 * @param angles at least one; the first is the video of the {@link ClipEntry} itself
 */
public record Moment(int instantMs, List<Angle> angles) {
  /**
   * One camera's video. The other fields have the meaning that they have in {@link ClipEntry}.
   *
   * @param startMs the position of the in point on the moment's timeline
   */
  public record Angle(
      int streamId,
      StreamFormat format,
      List<ClipEntry.Run> runs,
      int durationMs,
      int inMs,
      int outMs,
      int startMs) {
    static Angle readFrom(WireReader reader) {
      int streamId = reader.readInt32();
      StreamFormat format = StreamFormats.readFormat(reader);
      List<ClipEntry.Run> runs = ClipEntry.readRuns(reader, format);
      int durationMs = reader.readInt32();
      int inMs = reader.readInt32("in point", 0, durationMs);
      int outMs = reader.readInt32("out point", inMs, durationMs);
      int startMs = reader.readInt32("angle start", 0, ClipEntry.MAX_DURATION_MS);
      return new Angle(streamId, format, runs, durationMs, inMs, outMs, startMs);
    }

    static void writeAngle(WireWriter writer, Angle angle) {
      StreamFormats.writeFormat(writer.writeInt32(angle.streamId), angle.format)
          .writeList(angle.runs, ClipEntry.Run::writeRun)
          .writeInt32(angle.durationMs)
          .writeInt32(angle.inMs)
          .writeInt32(angle.outMs)
          .writeInt32(angle.startMs);
    }
  }

  public static Moment readFrom(WireReader reader) {
    int instantMs = reader.readInt32("instant", 0, ClipEntry.MAX_DURATION_MS);
    List<Angle> angles = reader.readList(Directory.MAX_STREAM_COUNT, Angle::readFrom);
    WireReader.checkRange("angle count", angles.size(), 1, Directory.MAX_STREAM_COUNT);
    return new Moment(instantMs, angles);
  }

  public WireWriter writeTo(WireWriter writer) {
    return writer.writeInt32(instantMs).writeList(angles, Angle::writeAngle);
  }
}
