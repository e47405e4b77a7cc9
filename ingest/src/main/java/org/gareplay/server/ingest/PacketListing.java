package org.gareplay.server.ingest;

import static org.gareplay.server.ingest.FfmpegProcess.formatArguments;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a recording holds, from ffprobe's pass over the packets of all its tracks. Other programs of
 * MPEG-TS are left out.
 */
final class PacketListing {
  private static final Duration UPLOAD_TIMEOUT = Duration.ofSeconds(20);

  /** The size of an MPEG-4 picture that is marked as not coded. */
  private static final int MAX_PLACEHOLDER_BYTES = 8;

  /**
   * By default, HLS skips 64 KiB of damage without a message. Intact packets are at most 16 bytes
   * apart. Other demuxers ignore this option.
   */
  private static final List<String> SEGMENT_OPTIONS =
      List.of("-seg_format_options", "resync_size=32");

  /** The demuxer of MPEG-TS marks the packet that precedes a jump of the continuity counter. */
  private static final Pattern COUNTER_JUMP =
      Pattern.compile("Packet corrupt \\(stream = (\\d{1,4}), dts = (\\d{1,11})\\)");

  /** The side data of a packet in which a PES packet of MPEG-TS starts. */
  private static final Pattern PES_STREAM_ID = Pattern.compile("[|:]id=(\\d{1,3})");

  /** Follows the index of an audio track, to name the video that has taken over its PID. */
  private static final String SUCCESSOR_SUFFIX = "v";

  /** What the demuxer can report. */
  enum Defect {
    SKIPPED_SEGMENT("\\[warning] Failed to open segment"),
    /** Also at the end of a whole capture of MPEG-TS, but not of a segment. */
    INCOMPLETE_PACKET("\\[warning] PES packet size mismatch"),
    TRUNCATION("\\[error] (File ended prematurely|.*: partial file$)"),
    /** Only a gap tells whether video was lost with the bytes. */
    DAMAGE("\\[warning] (Packet corrupt|Failed to open fragment)|\\[error]|\\[info] Invalid track"),
    /** An HLS segment has bytes that are not packets of MPEG-TS. */
    LOST_SYNC("\\[error] max resync size reached"),
    /** The index of a further MP4 file, which the demuxer ignores. */
    SECOND_HEADER("\\[warning] Found duplicated MOOV");

    private final Pattern pattern;

    Defect(String pattern) {
      this.pattern = Pattern.compile(FfmpegProcess.LOG_CONTEXT + "(" + pattern + ")");
    }
  }

  private final Input input;
  private final Map<String, PacketTrack> tracks = new ConcurrentHashMap<>();
  private final List<String> videoIndexes = new ArrayList<>();
  private final List<String> audioIndexes = new ArrayList<>();
  private final List<String> successorIndexes = new ArrayList<>();
  private final Set<String> replacedAudioIndexes = new HashSet<>();
  private final Set<Defect> defects = ConcurrentHashMap.newKeySet();
  private final Set<String> codecs = new HashSet<>();
  private long packetCount;
  private String format = "";
  private long declaredUs;
  private long endUs;
  private long byteCount;

  private PacketListing(Input input) {
    this.input = input;
  }

  /** Reads all of {@code input}, but of a playlist only the variant that it selects. */
  static PacketListing listPackets(Input input) throws IOException {
    PacketListing listing = new PacketListing(input);
    if (!selectsVariant(input)) {
      listing.runProbe(List.of());
    } else {
      listing.runProbe(selectStream(Objects.requireNonNull(input.videoStream())));
      String audio = input.audioStream();
      if (audio != null) {
        listing.runProbe(selectStream(audio));
      }
    }
    return listing;
  }

  /** Returns the first name of the demuxer. */
  String getFormat() {
    return format;
  }

  /** Returns the duration in the container's header, or 0. */
  long getDeclaredUs() {
    return declaredUs;
  }

  /** Returns the latest end of a packet in any track. */
  long getEndUs() {
    return endUs;
  }

  /** Returns the length of the file or the download, or 0. */
  long getByteCount() {
    return byteCount;
  }

  /** {@code name} is that of ffmpeg. */
  boolean hasCodec(String name) {
    return codecs.contains(name);
  }

  boolean hasDefect(Defect defect) {
    return defects.contains(defect);
  }

  /** Returns the video track that is decoded, and then the others. */
  List<PacketTrack> listVideoTracks() {
    List<String> indexes = new ArrayList<>(videoIndexes);
    int selectedIndex = input.findVideoIndex();
    if (selectedIndex > 0 && selectedIndex < indexes.size()) {
      indexes.add(0, indexes.remove(selectedIndex));
    }
    return Stream.concat(indexes.stream(), successorIndexes.stream()).map(this::getTrack).toList();
  }

  /** Returns the audio track that is decoded, and then those that could replace it. */
  List<PacketTrack> listAudioTracks() {
    List<String> indexes = new ArrayList<>(audioIndexes);
    if (input.selectsAudioTrack()) {
      int skippedCount = selectsVariant(input) ? 0 : input.audioTrack() - 1;
      indexes = indexes.stream().skip(skippedCount).limit(1).toList();
    } else if (input.audioStream() != null) {
      String selected = input.audioStream().replaceAll("^0:|\\?$", "");
      if (indexes.remove(selected)) {
        indexes.add(0, selected);
      }
    }
    return indexes.stream().map(this::getTrack).toList();
  }

  private PacketTrack getTrack(String index) {
    return tracks.computeIfAbsent(index, unused -> new PacketTrack());
  }

  private static boolean selectsVariant(Input input) {
    return input.findVideoIndex() < 0;
  }

  /** Converts an argument of {@code -map}. */
  private static List<String> selectStream(String stream) {
    return List.of("-select_streams", stream.replaceAll("^0:|\\?$", ""));
  }

  private void runProbe(List<String> selection) throws IOException {
    List<String> arguments = input.toArguments();
    arguments.addAll(0, SEGMENT_OPTIONS);
    arguments.addAll(selection);
    arguments.addAll(
        formatArguments(
            "-of compact -show_entries packet=codec_type,stream_index,pts_time,dts_time,duration_time,size,flags"
                + ":packet_side_data=id:stream=index,id,codec_name,codec_type:stream_disposition=attached_pic:format=format_name,duration,size"));
    CompletableFuture<Boolean> logEnded = new CompletableFuture<>();
    try (FfmpegProcess process =
        new FfmpegProcess(
            "ffprobe",
            arguments,
            !input.trusted(),
            this::parseLogLine,
            () -> logEnded.complete(true))) {
      if (!input.trusted()) {
        process.setTimeout(UPLOAD_TIMEOUT);
      }
      new BufferedReader(new InputStreamReader(process.getStandardOutput(), StandardCharsets.UTF_8))
          .lines()
          .forEach(this::parseSection);
      process.checkExit(input);
      logEnded.join();
    }
  }

  private void parseLogLine(String line) {
    Matcher jump = COUNTER_JUMP.matcher(line);
    if (jump.find()) {
      getTrack(jump.group(1)).getGaps().addCounterJump(Long.parseLong(jump.group(2)) * 100 / 9);
    }
    for (Defect defect : Defect.values()) {
      if (defect.pattern.matcher(line).lookingAt()) {
        defects.add(defect);
      }
    }
  }

  private void parseSection(String line) {
    Map<String, String> fields = new HashMap<>();
    for (String field : line.split("\\|", -1)) {
      String[] parts = field.split("=", 2);
      fields.putIfAbsent(parts[0], parts[parts.length - 1]);
    }
    if (line.startsWith("packet|")) {
      long decodeUs = parseTimeUs(fields, "dts_time");
      long presentationUs = parseTimeUs(fields, "pts_time");
      long durationUs = Math.max(0, parseTimeUs(fields, "duration_time"));
      endUs = Math.max(endUs, Math.max(decodeUs, presentationUs) + durationUs);
      String flags = fields.getOrDefault("flags", "");
      PacketTrack track = findPacketTrack(fields.getOrDefault("stream_index", ""), line);
      if (track == null) {
        return;
      }
      track.addPacket(
          new PacketTrack.Packet(
              packetCount++,
              decodeUs,
              presentationUs,
              durationUs,
              line.contains("codec_type=video")
                  && Long.parseLong(fields.getOrDefault("size", "0")) <= MAX_PLACEHOLDER_BYTES,
              flags.contains("K"),
              flags.contains("D")));
    } else if (line.startsWith("stream|")
        && line.contains("attached_pic=0")
        && !isInOtherProgram(fields)) {
      String index = fields.getOrDefault("index", "");
      codecs.add(fields.getOrDefault("codec_name", ""));
      if (line.contains("codec_type=video") && !videoIndexes.contains(index)) {
        videoIndexes.add(index);
      } else if (line.contains("codec_type=audio") && !audioIndexes.contains(index)) {
        audioIndexes.add(index);
        if (tracks.containsKey(index + SUCCESSOR_SUFFIX)) {
          successorIndexes.add(index + SUCCESSOR_SUFFIX);
        }
      }
    } else if (line.startsWith("format|")) {
      format = fields.getOrDefault("format_name", "").split(",", -1)[0];
      byteCount = Long.parseLong(fields.getOrDefault("size", "0").replace("N/A", "0"));
      declaredUs = Math.max(0, parseTimeUs(fields, "duration"));
    }
  }

  private boolean isInOtherProgram(Map<String, String> streamFields) {
    String id = streamFields.getOrDefault("id", "");
    return id.matches("0x\\p{XDigit}{1,4}") && input.program().excludesPid(Integer.decode(id));
  }

  /**
   * ffprobe keeps the first medium of a PID, so its audio parser cuts each picture of a later video
   * track into several packets. Returns null for all but one of those.
   */
  private @Nullable PacketTrack findPacketTrack(String index, String line) {
    Matcher streamId = PES_STREAM_ID.matcher(line);
    if (!line.contains("codec_type=audio") || !streamId.find()) {
      return replacedAudioIndexes.contains(index) ? null : getTrack(index);
    }
    if (PesHeader.isVideo(Integer.parseInt(streamId.group(1)))) {
      replacedAudioIndexes.add(index);
      return getTrack(index + SUCCESSOR_SUFFIX);
    }
    replacedAudioIndexes.remove(index);
    return getTrack(index);
  }

  private static long parseTimeUs(Map<String, String> fields, String name) {
    String text = fields.getOrDefault(name, "N/A");
    return text.equals("N/A")
        ? DecoderLog.NO_TIMESTAMP
        : Math.round(Double.parseDouble(text) * 1e6);
  }
}
