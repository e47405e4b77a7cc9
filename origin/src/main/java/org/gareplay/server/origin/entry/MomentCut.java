package org.gareplay.server.origin.entry;

import java.util.List;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.Moment;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * What a {@link Clip} of kind {@code MOMENT} adds to its first angle.
 *
 * @param atMs the wall-clock time of the event
 * @param requestHash tells a repeated request from another one with the same idempotency key
 * @param streams the name of each angle's stream
 * @param omittedStreams the cameras that should have had an angle, but lacked the video
 */
public record MomentCut(
    long atMs, long requestHash, Moment video, List<String> streams, List<String> omittedStreams) {
  static MomentCut readFrom(WireReader in) {
    return new MomentCut(
        in.readInt64(),
        in.readInt64(),
        Moment.readFrom(in),
        in.readList(Directory.MAX_STREAM_COUNT, WireReader::readString),
        in.readList(Directory.MAX_STREAM_COUNT, WireReader::readString));
  }

  void writeTo(WireWriter out) {
    video
        .writeTo(out.writeInt64(atMs).writeInt64(requestHash))
        .writeList(streams, WireWriter::writeString)
        .writeList(omittedStreams, WireWriter::writeString);
  }
}
