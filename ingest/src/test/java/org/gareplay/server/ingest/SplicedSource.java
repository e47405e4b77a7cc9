package org.gareplay.server.ingest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A recording of pieces whose tracks, codecs, sizes and timestamps a seed chooses. Time is counted
 * in slots of 100 ms, each of which has three numbered frames and a tone of its own frequency.
 */
final class SplicedSource {
  static final int FRAMES_PER_SLOT = 3;

  /** A muxer would shift a piece that starts at 0 by its reordering delay, into the next one. */
  private static final int FIRST_SLOT = 5;

  private static final String H264 = "libx264 -preset ultrafast";
  private static final String H264_REORDERED = "libx264 -preset veryfast -bf 2";
  private static final String HEVC =
      "libx265 -preset ultrafast -x265-params log-level=none:pools=1";
  private static final String MPEG4 = "mpeg4 -q:v 2";
  private static final String MPEG2 = "mpeg2video -q:v 2 -bf 2";
  private static final String VP8 = "libvpx -deadline realtime";
  private static final String VP9 = "libvpx-vp9 -deadline realtime";
  private static final List<String> MP4_VIDEO = List.of(H264, H264_REORDERED, HEVC, MPEG4);
  private static final List<String> MP4_AUDIO = List.of("aac", "ac3");
  private static final List<String> TS_VIDEO = List.of(H264, H264_REORDERED, HEVC, MPEG2);
  private static final List<String> TS_AUDIO = List.of("aac", "mp2", "ac3");

  /** How the pieces are joined. Most are files, one after the other. */
  @SuppressWarnings("ImmutableEnumChecker") // List.of gives immutable lists.
  enum Container {
    MPEG_TS("mpegts", TS_VIDEO, TS_AUDIO),
    MPEG_PS("vob", List.of(MPEG2, H264), List.of("mp2", "ac3")),
    FLV("flv", List.of(H264, H264_REORDERED, "flv1 -q:v 2"), List.of("aac")),
    MP4("mp4", MP4_VIDEO, MP4_AUDIO),
    MOV("mov -movflags faststart", MP4_VIDEO, List.of("aac", "pcm_s16le")),
    FRAGMENTED_MP4(
        "mp4 -movflags frag_keyframe+delay_moov+default_base_moof", MP4_VIDEO, MP4_AUDIO),
    MATROSKA("matroska", MP4_VIDEO, List.of("aac", "flac", "ac3")),
    WEBM("webm -live 1", List.of(VP8, VP9), List.of("libopus", "libvorbis")),
    AVI("avi", List.of(MPEG4, H264), List.of("mp2", "pcm_s16le")),
    /** One Matroska file, in which each piece has its own tracks. */
    MATROSKA_TRACKS("matroska", MP4_VIDEO, MP4_AUDIO),
    HLS_TS("hls", TS_VIDEO, TS_AUDIO),
    HLS_MP4("hls -hls_segment_type fmp4", List.of(H264, H264_REORDERED, HEVC), MP4_AUDIO),
    DASH("dash -dash_segment_type mp4", List.of(H264, H264_REORDERED, HEVC), MP4_AUDIO);

    private final String muxer;
    private final List<String> videoCodecs;
    private final List<String> audioCodecs;

    Container(String muxer, List<String> videoCodecs, List<String> audioCodecs) {
      this.muxer = muxer;
      this.videoCodecs = videoCodecs;
      this.audioCodecs = audioCodecs;
    }

    boolean isSegmented() {
      return muxer.startsWith("hls") || this == DASH;
    }

    /** Returns whether pieces of one codec can share a decoder. */
    boolean hasOneDecoder() {
      return this == MPEG_TS || this == MPEG_PS || this == HLS_TS;
    }

    /** Returns whether each piece is a file whose header declares its tracks. */
    boolean repeatsHeader() {
      return !isSegmented() && !hasOneDecoder() && this != FLV;
    }

    boolean isUploadable() {
      return !isSegmented() && this != MPEG_PS && this != FLV;
    }
  }

  private final Random random;
  private final Container container;
  private final Path directory;
  private final List<Path> pieces = new ArrayList<>();
  private final List<Integer> slotCounts = new ArrayList<>();
  private final List<Integer> frames = new ArrayList<>();
  private final List<Integer> tones = new ArrayList<>();
  private final List<Integer> edgeTones = new ArrayList<>();
  private final List<String> description = new ArrayList<>();
  private boolean wellFormed = true;
  private final Path file;

  SplicedSource(Container container, Random random, Path directory) throws IOException {
    this.random = random;
    this.container = container;
    this.directory = directory;
    int endSlot = FIRST_SLOT;
    for (int count = random.nextInt(2, 4); count > 0; count--) {
      // The timestamps continue, pause or restart.
      int startSlot =
          container == Container.MATROSKA_TRACKS || container == Container.DASH
              ? 0
              : choose(List.of(endSlot, endSlot, endSlot + 8, endSlot + 40, FIRST_SLOT));
      endSlot = startSlot + addPiece(container == Container.AVI ? 0 : startSlot);
    }
    file = joinPieces();
    if (random.nextInt(5) == 0) {
      removeBytes();
    }
  }

  Path getFile() {
    return file;
  }

  List<Integer> getFrames() {
    return frames;
  }

  /** Returns the slots that have sound. */
  List<Integer> getTones() {
    return tones;
  }

  /** Returns whether the slot is the first or the last of a piece. */
  boolean isEdge(int slot) {
    return edgeTones.contains(slot);
  }

  /** Returns whether nothing is missing, and the container declares each change. */
  boolean isWellFormed() {
    return wellFormed;
  }

  static int getFrequencyHz(int slot) {
    return 500 + 100 * slot;
  }

  @Override
  public String toString() {
    return container + " of " + String.join("; ", description);
  }

  /** Returns the piece's duration in slots. */
  private int addPiece(int startSlot) throws IOException {
    int firstSlot = slotCounts.stream().mapToInt(count -> count).sum();
    int slotCount = random.nextInt(10, 16);
    boolean audible = random.nextInt(5) > 0;
    // The picture pauses in slots 2 to 4, and the sound goes on.
    boolean paused = container != Container.MPEG_PS && random.nextInt(4) == 0;
    String codec = choose(container.videoCodecs);
    String size = choose(List.of("160x90", "256x144"));
    String options =
        "-c:v %s -c:a %s -ac %s -ar %s -s %s -output_ts_offset %sms %s -f %s"
            .formatted(
                codec,
                choose(container.audioCodecs),
                random.nextInt(1, 3),
                container == Container.WEBM ? 48_000 : choose(List.of(44_100, 48_000)),
                size,
                100 * startSlot,
                chooseTracks(audible),
                container.muxer);
    Path piece = Files.createDirectory(directory.resolve("p" + pieces.size())).resolve("piece");
    TestVideos.createVideo(
        piece,
        ("-f lavfi -i color=s=16x2:r=30:d=%1$sms,format=gray,geq=lum='255*mod(floor((N+%2$s)/pow(2,X)),2)'"
                + ",scale=160:90:flags=neighbor,setsar=1,select='%3$s'"
                + " -f lavfi -i aevalsrc='sin(2*PI*t*(%4$s+100*floor(10*t)))/4':s=48000:d=%1$sms"
                + " -fps_mode vfr -pix_fmt yuv420p -g 15 -sc_threshold 0 -threads 1 %5$s%6$s")
            .formatted(
                100 * slotCount,
                FRAMES_PER_SLOT * firstSlot,
                paused ? "not(between(n,6,14))" : "1",
                getFrequencyHz(firstSlot),
                options,
                chooseSegmentOptions()));
    IntStream.range(0, FRAMES_PER_SLOT * slotCount)
        .filter(index -> !paused || index < 6 || index > 14)
        .forEach(index -> frames.add(FRAMES_PER_SLOT * firstSlot + index));
    if (audible) {
      IntStream.range(firstSlot, firstSlot + slotCount).forEach(tones::add);
      edgeTones.addAll(List.of(firstSlot, firstSlot + slotCount - 1));
    }
    description.add(slotCount + " slots " + (paused ? "with a pause " : "") + options);
    pieces.add(piece);
    slotCounts.add(slotCount);
    return slotCount;
  }

  private String chooseTracks(boolean audible) {
    String order = audible ? choose(List.of("-map 0 -map 1", "-map 1 -map 0")) : "-map 0";
    int pid = choose(List.of(256, 256, 300));
    return switch (container) {
      case MPEG_TS -> order + " -mpegts_start_pid " + pid;
      case HLS_TS -> order + " -hls_segment_options mpegts_start_pid=" + pid;
      default -> order;
    };
  }

  private String chooseSegmentOptions() {
    return switch (container) {
      case HLS_TS, HLS_MP4 ->
          " -hls_time 0.5 -hls_playlist_type vod" + choose(List.of("", " -hls_flags single_file"));
      case DASH -> " -seg_duration 0.5 " + choose(List.of("-use_timeline 1", "-single_file 1"));
      default -> "";
    };
  }

  private Path joinPieces() throws IOException {
    if (container == Container.DASH) {
      return writeManifest();
    }
    if (container.isSegmented()) {
      return writePlaylist();
    }
    Path joined = directory.resolve("joined");
    if (container == Container.MATROSKA_TRACKS) {
      wellFormed = false;
      String inputs = "";
      String maps = "";
      for (int index = 0, slot = 0; index < pieces.size(); slot += slotCounts.get(index++)) {
        inputs += "-itsoffset %sms -i %s ".formatted(100 * slot, pieces.get(index));
        maps += "-map " + index + " ";
      }
      return TestVideos.createVideo(joined, inputs + maps + "-c copy -f matroska");
    }
    for (Path piece : pieces) {
      Files.write(
          joined, Files.readAllBytes(piece), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
    return joined;
  }

  private Path writePlaylist() throws IOException {
    StringBuilder playlist = new StringBuilder("#EXTM3U\n#EXT-X-TARGETDURATION:2\n");
    for (Path piece : pieces) {
      boolean declared = random.nextInt(4) > 0;
      if (!piece.equals(pieces.get(0))) {
        playlist.append(declared ? "#EXT-X-DISCONTINUITY\n" : "");
        wellFormed &= declared || container == Container.HLS_MP4;
        description.add(declared ? "discontinuity" : "no discontinuity");
      }
      String prefix = piece.getParent().getFileName() + "/";
      Files.readAllLines(piece).stream()
          .filter(line -> line.matches("[^#].*|#EXTINF.*|#EXT-X-(MAP|BYTERANGE).*"))
          .map(
              line ->
                  line.startsWith("#") ? line.replace("URI=\"", "URI=\"" + prefix) : prefix + line)
          .forEach(line -> playlist.append(line).append('\n'));
    }
    return Files.writeString(directory.resolve("joined.m3u8"), playlist + "#EXT-X-ENDLIST\n");
  }

  private Path writeManifest() throws IOException {
    StringBuilder periods = new StringBuilder();
    int slot = 0;
    for (int index = 0; index < pieces.size(); index++) {
      String period = Files.readString(pieces.get(index)).split("</?Period[^>]*>", -1)[1];
      periods.append(
          String.format(
              Locale.ROOT,
              "<Period start='PT%.1fS'><BaseURL>p%d/</BaseURL>%s</Period>",
              slot / 10.0,
              index,
              period));
      slot += slotCounts.get(index);
    }
    return Files.writeString(
        directory.resolve("joined.mpd"),
        String.format(
            Locale.ROOT,
            "<MPD xmlns='urn:mpeg:dash:schema:mpd:2011' profiles='urn:mpeg:dash:profile:isoff-live:2011'"
                + " type='static' mediaPresentationDuration='PT%.1fS'>%s</MPD>",
            slot / 10.0,
            periods));
  }

  /** Truncates the last piece, or deletes or truncates a segment. */
  private void removeBytes() throws IOException {
    Path victim = file;
    long removedBytes = Files.size(pieces.get(pieces.size() - 1)) * random.nextInt(20, 70) / 100;
    if (container.isSegmented()) {
      try (Stream<Path> files = Files.list(choose(pieces).getParent())) {
        victim =
            choose(
                files
                    .filter(path -> path.toString().matches(".*\\.(ts|m4s|mp4)"))
                    .sorted()
                    .toList());
      }
      removedBytes = Files.size(victim) * choose(List.of(60, 100)) / 100;
    }
    wellFormed = false;
    description.add(victim.getFileName() + " lacks " + removedBytes + " bytes");
    byte[] bytes = Files.readAllBytes(victim);
    if (removedBytes == bytes.length) {
      Files.delete(victim);
    } else {
      // An odd size is no multiple of a packet's.
      Files.write(victim, Arrays.copyOf(bytes, (int) (bytes.length - removedBytes) | 1));
    }
  }

  private <T> T choose(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
