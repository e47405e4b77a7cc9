package org.gareplay.emulator.scenario;

import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gareplay.emulator.json.JsonField;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;

/** Reads the sections {@code streams} and {@code clips}. */
final class ContentParser {
  /** A segment at this bitrate is just below the origin's limit of 8 MiB. */
  private static final double MAX_PEAK_MBPS = 33;

  /** All renditions of a segment, just below the origin's limit of 16 MiB. */
  private static final double MAX_TOTAL_MEGABITS = 132;

  private static final double MIN_MBPS = 0.01;
  private static final String ENCODING_KEYS = "segment_ms gop_ms renditions_mbps";
  private static final double TOLERANCE = 1e-9;

  private ContentParser() {}

  static List<StreamSettings> readStreams(JsonField field, Path directory) {
    Set<String> names = new HashSet<>();
    List<StreamSettings> streams =
        field.getList(
            0, Directory.MAX_STREAM_COUNT, stream -> readStream(stream, names, directory));
    double totalAudience = 0;
    for (int index = 0; index < streams.size(); index++) {
      totalAudience += streams.get(index).audience();
      if (totalAudience > 1 + TOLERANCE) {
        throw new IllegalArgumentException(
            String.format(
                Locale.ROOT,
                "streams.%d.audience: the audiences (default 1) add up to %.3f, expected at most 1",
                index,
                totalAudience));
      }
    }
    return streams;
  }

  static List<ClipSettings> readClips(JsonField field, List<StreamSettings> streams) {
    Set<String> names = new HashSet<>();
    return field.getList(0, Limits.MAX_CLIP_COUNT, clip -> readClip(clip, names, streams));
  }

  private static StreamSettings readStream(JsonField stream, Set<String> names, Path directory) {
    stream.rejectUnknownKeys(
        "name mbps size_factor key_share ingest audience rank offset_s file " + ENCODING_KEYS);
    double mbps = stream.getMember("mbps", 4).getDouble(MIN_MBPS, MAX_PEAK_MBPS);
    StreamSettings settings =
        new StreamSettings(
            readUniqueName(stream.getMember("name"), names),
            mbps,
            Fields.readRange(stream.getMember("size_factor", List.of(0.9, 1.1)), 0.01, 100),
            Fields.readRange(stream.getMember("key_share", 0.15), 0.001, 1),
            stream.getMember("ingest", "progressive").getEnum(StreamSettings.Ingest.class),
            Fields.readShare(stream.getMember("audience", 1)),
            stream.getMember("rank", 0).getInt(0, Directory.MAX_STREAM_COUNT),
            Fields.readTimeS(stream.getMember("offset_s", 0)),
            stream.getMember("file").readOptional(file -> readFilePath(file, directory)),
            readEncoding(stream, mbps, Encoding.DEFAULT));
    if (settings.mbps() * settings.sizeFactor().max() > MAX_PEAK_MBPS) {
      throw stream
          .getMember("mbps")
          .createError(
              "mbps times size_factor exceeds the limit of "
                  + JsonField.formatNumber(MAX_PEAK_MBPS));
    }
    checkFirstSegmentSize(
        stream, settings.encoding(), mbps, settings.sizeFactor().max(), settings.keyShare().max());
    return settings;
  }

  private static Encoding readEncoding(JsonField owner, double topMbps, Encoding defaults) {
    int segmentMs =
        owner
            .getMember("segment_ms", defaults.segmentMs())
            .getInt(StreamFormat.MIN_SEGMENT_MS, StreamFormat.MAX_SEGMENT_MS);
    JsonField gop = owner.getMember("gop_ms", defaults.gopMs());
    int gopMs = gop.getInt(segmentMs, StreamFormat.MAX_GOP_MS);
    if (gopMs % segmentMs != 0) {
      throw gop.createTypeError("a multiple of segment_ms " + segmentMs);
    }
    JsonField renditions = owner.getMember("renditions_mbps", defaults.lowerMbps());
    Encoding encoding =
        new Encoding(
            segmentMs,
            gopMs,
            renditions.getList(
                0,
                StreamFormat.MAX_RENDITION_COUNT - 1,
                rate -> rate.getDouble(MIN_MBPS, MAX_PEAK_MBPS)));
    List<Double> rates = encoding.listMbps(topMbps);
    if (IntStream.range(1, rates.size())
        .anyMatch(index -> rates.get(index) >= rates.get(index - 1))) {
      throw renditions.createTypeError(
          "descending rates below the top rendition's " + JsonField.formatNumber(topMbps));
    }
    return encoding;
  }

  /** The segment with the key frame is the largest of its group of pictures. */
  private static void checkFirstSegmentSize(
      JsonField owner, Encoding encoding, double topMbps, double sizeFactor, double keyShare) {
    double equivalentS =
        sizeFactor * (keyShare * encoding.gopMs() + (1 - keyShare) * encoding.segmentMs()) / 1000;
    double totalMbps = encoding.listMbps(topMbps).stream().mapToDouble(Double::doubleValue).sum();
    if (topMbps * equivalentS > MAX_TOTAL_MEGABITS / 2 + TOLERANCE
        || totalMbps * equivalentS > MAX_TOTAL_MEGABITS) {
      throw owner.createError(
          "a key-frame segment exceeds 8 MiB, or 16 MiB with its lower renditions; reduce mbps, renditions_mbps or gop_ms");
    }
  }

  /** Looks beside the scenario, then in the working directory, as {@code --set} users expect. */
  private static Path readFilePath(JsonField file, Path directory) {
    try {
      return Stream.of(directory.resolve(file.getString()), Path.of(file.getString()))
          .filter(Files::isRegularFile)
          .findFirst()
          .orElseThrow(() -> file.createTypeError("the path of an existing video file"))
          .toAbsolutePath();
    } catch (InvalidPathException e) {
      throw file.createError("invalid path: " + e.getReason());
    }
  }

  private static ClipSettings readClip(
      JsonField clip, Set<String> names, List<StreamSettings> streams) {
    clip.rejectUnknownKeys("name at_s duration_s from audience median_delay_s " + ENCODING_KEYS);
    String name = readUniqueName(clip.getMember("name"), names);
    double atS = Fields.readTimeS(clip.getMember("at_s"));
    if (clip.getMember("from").isPresent() == clip.getMember("duration_s").isPresent()) {
      throw clip.createError("expected exactly one of duration_s and from");
    }
    ClipSettings.Source source =
        clip.getMember("from").readOptional(from -> readSource(from, atS, streams));
    Encoding encoding =
        source == null
            ? readEncoding(clip, ClipSettings.MBPS, Encoding.DEFAULT)
            : readCutEncoding(clip, streams);
    double durationS =
        source == null
            ? clip.getMember("duration_s").getDouble(0.1, ClipEntry.MAX_DURATION_MS / 1e3)
            : (source.last() - source.first() + 1.0) * encoding.segmentMs() / 1e3;
    return new ClipSettings(
        name,
        atS,
        durationS,
        source,
        Fields.readShare(clip.getMember("audience")),
        Fields.readTimeS(clip.getMember("median_delay_s", 4)),
        encoding);
  }

  private static Encoding readCutEncoding(JsonField clip, List<StreamSettings> streams) {
    StreamSettings stream =
        clip.getMember("from").getMember("stream").getChoice(streams, StreamSettings::name);
    if (!readEncoding(clip, stream.mbps(), stream.encoding()).equals(stream.encoding())) {
      throw clip.createError(
          "a cut has the segment_ms, gop_ms and renditions_mbps of its stream; omit them");
    }
    return stream.encoding();
  }

  private static ClipSettings.Source readSource(
      JsonField from, double atS, List<StreamSettings> streams) {
    from.rejectUnknownKeys("stream first last");
    StreamSettings stream = from.getMember("stream").getChoice(streams, StreamSettings::name);
    int segmentMs = stream.encoding().segmentMs();
    int first = from.getMember("first").getInt(0, 1000 * Limits.MAX_DURATION_S / segmentMs);
    int last =
        from.getMember("last")
            .getInt(
                first,
                stream.encoding().getGopStart(first) + ClipEntry.MAX_DURATION_MS / segmentMs - 1);
    double captureEndS = (last + 1.0) * segmentMs / 1e3 + stream.offsetS();
    if (captureEndS > atS + TOLERANCE) {
      throw from.getMember("last")
          .createError(
              "the capture of segment "
                  + last
                  + " ends at "
                  + JsonField.formatNumber(captureEndS)
                  + " s, after at_s "
                  + JsonField.formatNumber(atS));
    }
    return new ClipSettings.Source(stream.name(), first, last);
  }

  private static String readUniqueName(JsonField field, Set<String> names) {
    String name = Fields.readName(field);
    if (!names.add(name)) {
      throw field.createError("duplicate name \"" + name + "\"");
    }
    return name;
  }
}
