package org.gareplay.server.origin.entry;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.record.StreamFormats;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.message.PictureTiming;

/**
 * All renditions of one segment as the log describes them. The manifests are derived from it and
 * signed after the commit, so that a slow commit does not shorten the time to the deadline.
 *
 * @param live false for a segment of an upload, which has no deadline
 * @param capturedAtMs match time of the end of capture
 * @param publisherId the run of the publisher that sent it, or 0 if there is none on record
 * @param timeEstimated whether {@code capturedAtMs} is uncertain, and thus proves nothing
 */
public record SavedSegment(
    int streamId,
    CaptureInterval interval,
    StreamFormat format,
    boolean live,
    boolean keyFrame,
    boolean last,
    int durationMs,
    long capturedAtMs,
    Manifest.Encryption encryption,
    List<Rendition> renditions,
    long publisherId,
    boolean timeEstimated,
    PictureTiming timing) {
  /** The hashes and generations of one rendition. */
  public record Rendition(Sha256 sha256, Sha256 keySha256, List<GenerationInfo> generations) {}

  public SegmentId getId() {
    return new SegmentId(streamId, interval.number());
  }

  public Manifest createManifest(int renditionIndex, long deadlineMs) {
    Rendition rendition = renditions.get(renditionIndex);
    return new Manifest(
        getId().withRendition(renditionIndex),
        interval.previousNumber(),
        keyFrame,
        durationMs,
        capturedAtMs,
        deadlineMs,
        last,
        rendition.sha256,
        rendition.keySha256,
        encryption,
        rendition.generations);
  }

  /** Returns the offset of a rendition's generations in the segment's blob. */
  public int getBlobOffset(int renditionIndex) {
    return renditions.subList(0, renditionIndex).stream()
        .flatMap(rendition -> rendition.generations.stream())
        .mapToInt(GenerationInfo::length)
        .sum();
  }

  static SavedSegment readFrom(WireReader in, int entryVersion) {
    SegmentId id = SegmentId.readFrom(in);
    StreamFormat format = StreamFormats.readFormat(in);
    List<Rendition> renditions = new ArrayList<>();
    for (int index = 0; index < format.getRenditionCount(); index++) {
      renditions.add(
          new Rendition(
              Sha256.readFrom(in),
              Sha256.readFrom(in),
              Manifest.readGenerations(in, id.withRendition(index))));
    }
    int previousNumber = in.readInt32("previous number", -1, id.number() - 1);
    return new SavedSegment(
        id.streamId(),
        new CaptureInterval(id.number(), previousNumber, in.readInt64(), format.segmentMs()),
        format,
        in.readBoolean(),
        in.readBoolean(),
        in.readBoolean(),
        in.readUint16(),
        in.readInt64(),
        entryVersion < 3 ? Manifest.Encryption.NONE : Manifest.Encryption.readFrom(in),
        renditions,
        entryVersion < 4 ? 0 : in.readInt64(),
        entryVersion >= 5 && in.readBoolean(),
        entryVersion < 6 ? PictureTiming.NONE : PictureTiming.readFrom(in));
  }

  void writeTo(WireWriter out) {
    StreamFormats.writeFormat(getId().writeTo(out), format);
    for (Rendition rendition : renditions) {
      rendition.keySha256.writeTo(rendition.sha256.writeTo(out));
      Manifest.writeGenerations(out, rendition.generations);
    }
    out.writeInt32(interval.previousNumber()).writeInt64(interval.epochMs());
    out.writeBoolean(live).writeBoolean(keyFrame).writeBoolean(last);
    encryption.writeTo(out.writeInt16(durationMs).writeInt64(capturedAtMs));
    timing.writeTo(out.writeInt64(publisherId).writeBoolean(timeEstimated));
  }
}
