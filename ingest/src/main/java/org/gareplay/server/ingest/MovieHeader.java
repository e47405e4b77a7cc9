package org.gareplay.server.ingest;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The tracks and edit lists in the first moov box of MP4 or MOV (ISO/IEC 14496-12, 8.2 to 8.8).
 * Unlike ffprobe, it parses no sample table and requests no fragment. Other formats have no tracks.
 */
final class MovieHeader {
  /** Bounds the memory of an upload's tracks and edits. */
  static final int MAX_ENTRY_COUNT = 10_000;

  /** A new request replaces the download of a larger box before the moov box. */
  private static final int MAX_SKIPPED_BYTES = 1 << 20;

  private static final Pattern BOX_TYPE = Pattern.compile("\\p{Print}{4}");
  private static final int END_OFFSET = -1;
  private static final double FIXED_POINT_ONE = 1 << 16;

  private static final Map<String, List<String>> CHILD_TYPES =
      Map.of(
          "moov", List.of("mvhd", "trak", "mvex"),
          "trak", List.of("edts", "mdia"),
          "edts", List.of("elst"),
          "mdia", List.of("mdhd", "hdlr", "minf"),
          "minf", List.of("stbl"),
          "stbl", List.of("stsz", "stz2"));

  /** {@code durationTicks} is in the movie's timescale, and {@code mediaTicks} in the track's. */
  record Edit(long durationTicks, long mediaTicks, double rate) {
    boolean isEmpty() {
      return mediaTicks == -1;
    }
  }

  /** One trak box. */
  static final class Track {
    final List<Edit> edits = new ArrayList<>();
    double timescale = 1;
    private String handlerType = "";

    boolean isVideo() {
      return handlerType.equals("vide");
    }
  }

  private record Box(String type, long endOffset) {}

  private final List<Track> tracks = new ArrayList<>();
  private DataInputStream stream = new DataInputStream(InputStream.nullInputStream());
  private long offset;
  private int entryCount;
  private double timescale = 1;
  private boolean fragmented;
  private boolean indexed;

  private MovieHeader() {}

  /** Reads a file or an HTTP URL. The decoder reports a malformed or truncated header. */
  static MovieHeader readHeader(Input input) throws IOException {
    MovieHeader header = new MovieHeader();
    while (header.offset != END_OFFSET) {
      header.readFromOffset(input);
    }
    return header;
  }

  List<Track> getTracks() {
    return tracks;
  }

  double getTimescale() {
    return timescale;
  }

  boolean isFragmented() {
    return fragmented;
  }

  /** Returns whether the moov box itself has samples, to which ffmpeg applies the edits. */
  boolean isIndexed() {
    return indexed;
  }

  boolean exceedsEntryLimit() {
    return entryCount > MAX_ENTRY_COUNT;
  }

  long countVideoTracks() {
    return tracks.stream().filter(Track::isVideo).count();
  }

  private void readFromOffset(Input input) throws IOException {
    Path file = input.findRecordedFile();
    if (file != null) {
      try (InputStream content = Files.newInputStream(file)) {
        content.skipNBytes(Math.min(offset, Files.size(file)));
        findMovieBox(content);
      }
      return;
    }
    List<String> options =
        Stream.concat(
                input.protocolOptions().stream(),
                Stream.of("-skip_initial_bytes", Long.toString(offset)))
            .toList();
    try (Relay relay = new Relay(input.withConnection(options, /* byteStream= */ true))) {
      findMovieBox(relay.getStream());
    }
  }

  /** Sets {@link #offset} to the box at which the search continues, or to {@link #END_OFFSET}. */
  private void findMovieBox(InputStream content) throws IOException {
    stream = new DataInputStream(new BufferedInputStream(content));
    try {
      Box box = readBox(Long.MAX_VALUE);
      while (!box.type().equals("moov") && box.endOffset() - offset <= MAX_SKIPPED_BYTES) {
        skipBytes(box.endOffset() - offset);
        box = readBox(Long.MAX_VALUE);
      }
      boolean found = box.type().equals("moov");
      if (found) {
        readChildren(box);
      }
      boolean last = found || box.endOffset() == Long.MAX_VALUE;
      offset = last || !BOX_TYPE.matcher(box.type()).matches() ? END_OFFSET : box.endOffset();
    } catch (EOFException e) {
      offset = END_OFFSET;
    }
  }

  /** Size 1 announces a 64-bit size. Size 0, or an invalid one, extends to the parent's end. */
  private Box readBox(long parentEndOffset) throws IOException {
    long startOffset = offset;
    long size = readUnsigned();
    String type = readType();
    long endOffset = startOffset + (size == 1 ? readSigned(/* wide= */ true) : size);
    return new Box(
        type, endOffset < offset ? parentEndOffset : Math.min(endOffset, parentEndOffset));
  }

  private void readChildren(Box parent) throws IOException {
    List<String> childTypes = CHILD_TYPES.getOrDefault(parent.type(), List.of());
    while (parent.endOffset() - offset >= 8 && !exceedsEntryLimit()) {
      Box box = readBox(parent.endOffset());
      if (childTypes.contains(box.type())) {
        readPayload(box);
      }
      skipBytes(box.endOffset() - offset);
    }
  }

  private void readPayload(Box box) throws IOException {
    switch (box.type()) {
      case "mvhd" -> timescale = readTimescale();
      case "mdhd" -> getLatestTrack().timescale = readTimescale();
      case "mvex" -> fragmented = true;
      case "elst" -> readEdits(box);
      case "hdlr" -> {
        skipBytes(8);
        getLatestTrack().handlerType = readType();
      }
      case "stsz", "stz2" -> {
        skipBytes(8);
        indexed |= readUnsigned() > 0;
      }
      case "trak" -> {
        entryCount++;
        tracks.add(new Track());
        readChildren(box);
      }
      default -> readChildren(box);
    }
  }

  /** Like ffmpeg, this takes the number of edits from the box's size. */
  private void readEdits(Box box) throws IOException {
    boolean wide = readVersion() == 1;
    skipBytes(4);
    List<Edit> edits = getLatestTrack().edits;
    edits.clear();
    while (box.endOffset() - offset >= (wide ? 20 : 12) && ++entryCount <= MAX_ENTRY_COUNT) {
      long durationTicks = wide ? readSigned(wide) : readUnsigned();
      long mediaTicks = readSigned(wide);
      edits.add(
          new Edit(durationTicks, mediaTicks, readSigned(/* wide= */ false) / FIXED_POINT_ONE));
    }
  }

  private Track getLatestTrack() {
    return tracks.get(tracks.size() - 1);
  }

  /** The times of creation and modification precede it. */
  private long readTimescale() throws IOException {
    skipBytes(readVersion() == 1 ? 16 : 8);
    return Math.max(1, readUnsigned());
  }

  private long readVersion() throws IOException {
    return readUnsigned() >> 24;
  }

  private long readUnsigned() throws IOException {
    return readSigned(/* wide= */ false) & 0xffffffffL;
  }

  private long readSigned(boolean wide) throws IOException {
    offset += wide ? Long.BYTES : Integer.BYTES;
    return wide ? stream.readLong() : stream.readInt();
  }

  private String readType() throws IOException {
    offset += 4;
    return new String(stream.readNBytes(4), StandardCharsets.ISO_8859_1);
  }

  private void skipBytes(long byteCount) throws IOException {
    stream.skipNBytes(byteCount);
    offset += Math.max(0, byteCount);
  }
}
