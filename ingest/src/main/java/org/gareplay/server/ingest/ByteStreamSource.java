package org.gareplay.server.ingest;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns a connection, and outlives its decoders. It splits MPEG-TS, MPEG-PS and FLV at each change
 * of tracks. Other containers declare all tracks in their header, and are one part.
 */
final class ByteStreamSource implements Source {
  private static final Logger LOGGER = LoggerFactory.getLogger(ByteStreamSource.class);
  private static final int HEAD_BYTES = 1024;
  private static final int BUFFER_BYTES = 1 << 16;

  /** A playlist or a session description, whose references are relative to its URL. */
  private static final Pattern MANIFEST =
      Pattern.compile("(\u00ef\u00bb\u00bf)?\\s*(#EXTM3U|<|v=0|ffconcat)");

  private final Input input;
  private final ByteConnection connection;
  private final Channel<Boolean> firstByte = new Channel<>(1);
  private final Channel<Part> parts = new Channel<>(1);
  private @Nullable PartSplitter splitter;
  private volatile @Nullable BytePipe latestPipe;

  /** Replaces the connection if ffmpeg has to open the location by itself. */
  private volatile @Nullable Source location;

  private volatile List<RecordedPart> recordedParts = List.of();
  private volatile @Nullable IOException failure;
  private volatile boolean manifest;

  /** The probes of a download have their own timeouts. */
  private volatile boolean probing;

  private volatile long byteCount;
  private volatile boolean ended;
  private volatile boolean closed;

  /** Starts to read {@code connection}, and closes it with itself. */
  ByteStreamSource(Input input, ByteConnection connection) {
    this.input = input;
    this.connection = connection;
    Thread reader = new Thread(this::readConnection, "source-reader");
    reader.setDaemon(true);
    reader.start();
  }

  @Override
  public @Nullable Part readPart() throws IOException {
    Part part = takePart();
    Source replacement = location;
    IOException cause = failure;
    if (part == null && cause != null && !closed) {
      throw cause;
    }
    return part == null && replacement != null ? replacement.readPart() : part;
  }

  @Override
  public boolean acceptPart(SourceDescription description) throws IOException {
    Source replacement = location;
    return replacement == null || replacement.acceptPart(description);
  }

  @Override
  public void onOpenFailed() {
    Source replacement = location;
    if (replacement != null && manifest) {
      replacement.onOpenFailed();
    }
  }

  @Override
  public boolean isRecording() {
    Source replacement = location;
    return replacement == null ? connection.isSeekable() : replacement.isRecording();
  }

  @Override
  public boolean isLiveHls() {
    Source replacement = location;
    return replacement != null && replacement.isLiveHls();
  }

  @Override
  public long getSkippedUs() {
    Source replacement = location;
    return replacement == null ? 0 : replacement.getSkippedUs();
  }

  @Override
  public List<RecordedPart> listRecordedParts() {
    Source replacement = location;
    return replacement == null || !recordedParts.isEmpty()
        ? recordedParts
        : replacement.listRecordedParts();
  }

  @Override
  public boolean hasSize() {
    return connection.getDeclaredByteCount() > 0;
  }

  @Override
  public boolean isTruncated() {
    return ended && location == null && byteCount < connection.getDeclaredByteCount();
  }

  @Override
  public synchronized void close() {
    closed = true;
    closeConnection();
    firstByte.close();
    parts.close();
    BytePipe pipe = latestPipe;
    if (pipe != null) {
      pipe.discardBytes();
    }
    Source replacement = location;
    if (replacement != null) {
      replacement.close();
    }
  }

  private @Nullable Part takePart() throws IOException {
    Duration stallTimeout = input.stallTimeout();
    if (stallTimeout == null) {
      return parts.takeItem();
    }
    if (input.listening()) {
      firstByte.takeItem();
    }
    Duration timeout =
        Decoder.FIRST_PICTURE_TIMEOUT.plus(
            isRecording() ? CameraInput.getHttpTimeout(stallTimeout) : Duration.ZERO);
    try {
      return parts.takeItem(timeout.toNanos());
    } catch (TimeoutException e) {
      if (probing) {
        return parts.takeItem();
      }
      throw Decoder.createTimeoutError(input, timeout);
    }
  }

  private void readConnection() {
    try {
      try {
        copyBytes(new DataInputStream(new BufferedInputStream(new Reader(), BUFFER_BYTES)));
      } finally {
        ended = true;
        if (splitter != null) {
          splitter.endInput();
        }
      }
    } catch (EOFException withinPacket) {
      // A sender may stop anywhere.
    } catch (IOException e) {
      failure = e;
    } catch (RuntimeException e) {
      failure = new IOException("cannot read " + input.name() + ": " + e, e);
    } finally {
      closeConnection();
      firstByte.endItems();
      parts.endItems();
    }
  }

  private void copyBytes(DataInputStream stream) throws IOException {
    stream.mark(HEAD_BYTES);
    byte[] head = stream.readNBytes(HEAD_BYTES);
    stream.reset();
    manifest = MANIFEST.matcher(new String(head, StandardCharsets.ISO_8859_1)).lookingAt();
    Demuxer demuxer = findDemuxer(head);
    if (demuxer != null) {
      splitter = new PartSplitter(input, demuxer, this::addPart);
      demuxer.readPackets(stream, splitter);
    } else if (needsLocation()) {
      openLocation(probeDownload(head));
    } else if (head.length > 0) {
      PipedPart part = new PipedPart(input.toPipe(), 0, /* audioExpected= */ false);
      addPart(part);
      try (OutputStream output = part.getPipe()) {
        stream.transferTo(output);
      }
    }
  }

  private @Nullable Demuxer findDemuxer(byte[] head) throws IOException {
    Demuxer demuxer;
    if (FlvDemuxer.matchesHead(head)) {
      demuxer = new FlvDemuxer(input, FfmpegProcess.checkVersion("ffmpeg"));
    } else if (ProgramStreamDemuxer.matchesHead(head)) {
      demuxer = new ProgramStreamDemuxer(input);
    } else if (TransportStreamDemuxer.matchesHead(head)) {
      demuxer = new TransportStreamDemuxer(input);
    } else {
      return null;
    }
    String format = input.findFormat();
    return format == null || format.equals(demuxer.getFormat()) ? demuxer : null;
  }

  /** ffmpeg seeks in files and downloads, which a second request does not disturb. */
  private boolean needsLocation() {
    return !input.live()
        || connection.isSeekable()
        || (input.isHttp() && manifest)
        || (byteCount == 0 && connection instanceof RtpConnection);
  }

  /** Checks the edits and selects the video of an MP4 download, as a file's probe does. */
  private Input probeDownload(byte[] head) throws IOException {
    if (!connection.isSeekable()
        || Container.findContainer(new String(head, StandardCharsets.ISO_8859_1))
            != Container.MP4) {
      return input;
    }
    // A server may answer only one request at a time.
    closeConnection();
    probing = true;
    MovieHeader header = MovieHeader.readHeader(input);
    Input selected = header.countVideoTracks() > 1 ? VideoProbe.selectMainVideo(input) : input;
    EditListCheck.checkEdits(selected, header);
    return selected;
  }

  private synchronized void openLocation(Input selected) {
    if (!closed) {
      recordedParts = selected.equals(input) ? List.of() : List.of(new RecordedPart(selected, 0));
      location = Sources.openLocation(selected);
    }
  }

  private void addPart(PipedPart part) {
    latestPipe = part.getPipe();
    if (closed) {
      part.getPipe().discardBytes();
    }
    parts.addItem(part);
  }

  private void closeConnection() {
    try {
      connection.close();
    } catch (IOException e) {
      LOGGER.debug("cannot close {}: {}", input.name(), e.toString());
    }
  }

  private final class Reader extends InputStream {
    @Override
    public int read() throws IOException {
      byte[] value = new byte[1];
      return read(value) < 0 ? -1 : value[0] & 0xff;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      if (splitter != null) {
        splitter.flushPart();
      }
      int count = connection.readBytes(buffer, offset, length);
      long totalCount = byteCount + Math.max(0, count);
      byteCount = totalCount;
      firstByte.endItems();
      return count;
    }
  }
}
