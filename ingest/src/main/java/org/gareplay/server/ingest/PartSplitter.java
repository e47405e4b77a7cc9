package org.gareplay.server.ingest;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.gareplay.server.ingest.Demuxer.Packet;
import org.gareplay.server.ingest.Demuxer.Track;
import org.jspecify.annotations.Nullable;

/**
 * Starts a part whenever a packet belongs to another track than its predecessor. A part has only
 * tracks with packets, so no probe can miss one. If only the audio changes, the new part repeats
 * the video since its last entry point, so that no picture is lost.
 */
final class PartSplitter implements Demuxer.PacketSink {
  /** Longer than the 350 ms of audio that an MPEG-TS muxer may collect in one packet. */
  private static final long LIVE_AUDIO_TIMEOUT_US = 500_000;

  private static final long RECORDED_AUDIO_TIMEOUT_US = 5_000_000;

  /** Covers the timeouts for video without timestamps. */
  private static final long MAX_HELD_VIDEO_BYTES = 1 << 20;

  private static final int MAX_HELD_BYTES = 32 << 20;
  private static final int BUFFER_BYTES = 1 << 16;

  private final Input input;
  private final Demuxer demuxer;
  private final Consumer<PipedPart> listener;

  /**
   * The packets of the next part. It awaits the first one of each medium; or, while a part runs,
   * the next video packet, which may change its track too.
   */
  private final List<Packet> held = new ArrayList<>();

  private long heldByteCount;
  private long heldVideoByteCount;
  private long heldStartUs = DecoderLog.NO_TIMESTAMP;
  private PictureGroupCache cache = new PictureGroupCache();
  private @Nullable Track video;
  private @Nullable Track audio;
  private @Nullable PipedPart part;
  private int partCount;
  private OutputStream output = OutputStream.nullOutputStream();

  /** {@code listener} gets each part before its first byte is written. */
  PartSplitter(Input input, Demuxer demuxer, Consumer<PipedPart> listener) {
    this.input = input;
    this.demuxer = demuxer;
    this.listener = listener;
  }

  @Override
  public void addPacket(Packet packet) throws IOException {
    if (part != null && !part.expectsAudio() && packet.startsUnit() && demuxer.expectsAudio()) {
      // The first audio packet follows the pictures that it covers, so silence must trail them.
      part.markAudioExpected();
    }
    if (packet.track().video()) {
      addVideo(packet);
    } else {
      addAudio(packet);
    }
  }

  /** Passes the buffered bytes on. Must precede each wait for the input. */
  void flushPart() throws IOException {
    output.flush();
  }

  void endInput() throws IOException {
    changeAudio();
    startHeldPart();
    output.close();
  }

  private void addVideo(Packet packet) throws IOException {
    if (packet.track().equals(video)) {
      changeAudio();
    } else {
      if (video != null && part == null) {
        startHeldPart();
      }
      if (part != null) {
        endPart(DecoderLog.NO_TIMESTAMP);
        audio = held.isEmpty() ? null : audio;
      }
      video = packet.track();
      cache = new PictureGroupCache();
    }
    cache.addPacket(packet);
    if (part != null) {
      part.recordPacket(packet);
      output.write(packet.bytes());
      return;
    }
    holdPacket(packet);
    heldVideoByteCount += packet.bytes().length;
    boolean timed = packet.decodingUs() != DecoderLog.NO_TIMESTAMP;
    heldStartUs = heldStartUs == DecoderLog.NO_TIMESTAMP ? packet.decodingUs() : heldStartUs;
    long timeoutUs = input.live() ? LIVE_AUDIO_TIMEOUT_US : RECORDED_AUDIO_TIMEOUT_US;
    if (audio != null
        || !demuxer.expectsAudio()
        || heldVideoByteCount > MAX_HELD_VIDEO_BYTES * (input.live() ? 1 : 16)
        || (timed && Math.abs(packet.decodingUs() - heldStartUs) > timeoutUs)) {
      startHeldPart();
    }
  }

  private void addAudio(Packet packet) throws IOException {
    boolean changed = !packet.track().equals(audio);
    if (changed) {
      changeAudio();
      // A part needs video, so only the latest of several tracks can lead the first one.
      held.removeIf(earlier -> !earlier.track().video());
      audio = packet.track();
    }
    if (part != null && !changed && held.isEmpty()) {
      part.recordPacket(packet);
      output.write(packet.bytes());
      return;
    }
    holdPacket(packet);
    if (part == null) {
      startHeldPart();
    }
  }

  /** Starts a part with the same video if the packets of another audio track are held. */
  private void changeAudio() throws IOException {
    if (part != null && !held.isEmpty()) {
      endPart(cache.getLatestDecodingUs());
      held.addAll(0, cache.listPackets());
      startHeldPart();
    }
  }

  private void holdPacket(Packet packet) throws InvalidVideoException {
    held.add(packet);
    heldByteCount += packet.bytes().length;
    if (heldByteCount > MAX_HELD_BYTES) {
      throw new InvalidVideoException(
          input.name() + " has no picture in " + MAX_HELD_BYTES + " bytes");
    }
  }

  private void startHeldPart() throws IOException {
    Packet firstVideo = findHeldPacket(/* ofVideo= */ true);
    if (firstVideo == null) {
      return;
    }
    Packet firstAudio = findHeldPacket(/* ofVideo= */ false);
    boolean audioExpected = demuxer.expectsAudio();
    Input partInput =
        demuxer.adaptInput(
            input.toSplitPart(demuxer.getFormat(), firstAudio != null, audioExpected),
            firstAudio == null ? null : firstAudio.track());
    PipedPart started = new PipedPart(partInput, ++partCount, audioExpected);
    held.forEach(started::recordPacket);
    part = started;
    output = new BufferedOutputStream(started.getPipe(), BUFFER_BYTES);
    listener.accept(started);
    output.write(demuxer.createHeader(firstVideo, firstAudio));
    // The probe would miss a track whose first packet is late and has no declaration.
    for (Packet first :
        firstAudio == null ? List.of(firstVideo) : List.of(firstVideo, firstAudio)) {
      if (first.declaration().length == 0) {
        held.remove(first);
        output.write(first.bytes());
      }
    }
    for (Packet packet : held) {
      output.write(packet.bytes());
    }
    held.clear();
    heldByteCount = 0;
    heldVideoByteCount = 0;
    heldStartUs = DecoderLog.NO_TIMESTAMP;
  }

  private @Nullable Packet findHeldPacket(boolean ofVideo) {
    return held.stream()
        .filter(packet -> packet.track().video() == ofVideo)
        .findFirst()
        .orElse(null);
  }

  private void endPart(long cutUs) throws IOException {
    if (part != null) {
      part.markReplaced(cutUs);
      part = null;
      output.close();
    }
  }
}
