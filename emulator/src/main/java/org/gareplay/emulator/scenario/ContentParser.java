package org.gareplay.emulator.scenario;

import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.gareplay.emulator.json.JsonField;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;

/** Reads the sections {@code streams} and {@code clips}. */
final class ContentParser {
  /** A segment at this bitrate is just below the origin's limit of 8 MiB. */
  private static final double MAX_PEAK_MBPS = 33;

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
    stream.rejectUnknownKeys("name mbps size_factor key_share ingest audience offset_s file");
    StreamSettings settings =
        new StreamSettings(
            readUniqueName(stream.getMember("name"), names),
            stream.getMember("mbps", 4).getDouble(0.01, MAX_PEAK_MBPS),
            Fields.readRange(stream.getMember("size_factor", List.of(0.9, 1.1)), 0.01, 100),
            Fields.readRange(stream.getMember("key_share", 0.15), 0.001, 1),
            stream.getMember("ingest", "progressive").getEnum(StreamSettings.Ingest.class),
            Fields.readShare(stream.getMember("audience", 1)),
            Fields.readTimeS(stream.getMember("offset_s", 0)),
            stream.getMember("file").readOptional(file -> readFilePath(file, directory)));
    if (settings.mbps() * settings.sizeFactor().max() > MAX_PEAK_MBPS) {
      throw stream
          .getMember("mbps")
          .createError(
              "mbps times size_factor exceeds the limit of "
                  + JsonField.formatNumber(MAX_PEAK_MBPS));
    }
    return settings;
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
    clip.rejectUnknownKeys("name at_s duration_s from audience median_delay_s");
    String name = readUniqueName(clip.getMember("name"), names);
    double atS = Fields.readTimeS(clip.getMember("at_s"));
    if (clip.getMember("from").isPresent() == clip.getMember("duration_s").isPresent()) {
      throw clip.createError("expected exactly one of duration_s and from");
    }
    ClipSettings.Source source =
        clip.getMember("from").readOptional(from -> readSource(from, atS, streams));
    double durationS =
        source == null
            ? clip.getMember("duration_s")
                .getDouble(0.1, ClipEntry.MAX_SEGMENT_COUNT * Scenario.SEGMENT_S)
            : (source.last() - source.first() + 1.0) * Scenario.SEGMENT_S;
    return new ClipSettings(
        name,
        atS,
        durationS,
        source,
        Fields.readShare(clip.getMember("audience")),
        Fields.readTimeS(clip.getMember("median_delay_s", 4)));
  }

  private static ClipSettings.Source readSource(
      JsonField from, double atS, List<StreamSettings> streams) {
    from.rejectUnknownKeys("stream first last");
    StreamSettings stream = from.getMember("stream").getChoice(streams, StreamSettings::name);
    int first = from.getMember("first").getInt(0, Limits.MAX_DURATION_S / Scenario.SEGMENT_S);
    int last = from.getMember("last").getInt(first, first + ClipEntry.MAX_SEGMENT_COUNT - 1);
    double captureEndS = (last + 1.0) * Scenario.SEGMENT_S + stream.offsetS();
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
