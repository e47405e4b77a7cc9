package org.gareplay.server.ingest;

import static org.gareplay.server.ingest.TransportStreamDemuxer.PACKET_BYTES;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.gareplay.server.ingest.Demuxer.Packet;
import org.gareplay.server.ingest.Demuxer.Track;
import org.jspecify.annotations.Nullable;

/**
 * Finds what the published tracks of a recording in MPEG-TS lack. ffprobe skips the same bytes as
 * the decoder, so its listing cannot show that. A track's continuity counter (ISO/IEC 13818-1,
 * section 2.4.3.3) may jump only at a splice, which starts with an entry point of the video. If the
 * timestamps go on there, a splice has whole pictures without a gap, or else starts a new file.
 */
final class TransportStreamCheck implements Demuxer.PacketSink {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int ERROR_FLAG = 0x80;
  private static final int DISCONTINUITY_FLAG = 0x80;
  private static final int FIRST_AUDIO_STREAM_ID = 0xc0;
  private static final int FIRST_VIDEO_STREAM_ID = 0xe0;

  /** A longer step of the timestamps leads to another recording. */
  private static final long MAX_LOSS_US = 60_000_000;

  /** The state of the current track of one medium. */
  private static final class Continuity {
    private @Nullable Track track;
    private int counter;

    /** The PID of a jump that is damage unless an entry point explains it, or -1. */
    private int unexplainedPid = -1;
  }

  private final TransportStreamDemuxer demuxer;
  private final Continuity video = new Continuity();
  private final Continuity audio = new Continuity();

  /** Whether the video has had an entry point since the latest audio. */
  private boolean entered;

  /** Whether a picture has started since the audio's counter has jumped. */
  private boolean pictureStarted;

  private long pictureUs = DecoderLog.NO_TIMESTAMP;
  private long pictureStepUs;

  /** Whether the latest packet of video has stuffing, as nearly every picture's last one does. */
  private boolean pictureEnded;

  /** Whether such a packet has had a successor in the same picture. */
  private boolean pictureMerged;

  /** The PID of an audio PES packet that is shorter than it declares, or -1. */
  private int incompletePid = -1;

  private @Nullable String defect;

  private TransportStreamCheck(Input input) {
    demuxer = new TransportStreamDemuxer(input.withProgram(new SelectedProgram()));
  }

  /** Reads all of a file or a URL, and returns the text that follows its name in an error. */
  static @Nullable String findDefect(Input input) throws IOException {
    Path file = input.findRecordedFile();
    if (file != null) {
      try (InputStream stream = Files.newInputStream(file)) {
        return findDefect(input, stream);
      }
    }
    try (Relay relay = new Relay(input)) {
      return findDefect(input, relay.getStream());
    }
  }

  private static @Nullable String findDefect(Input input, InputStream stream) throws IOException {
    TransportStreamCheck check = new TransportStreamCheck(input);
    TransportStreamDemuxer demuxer = check.demuxer;
    demuxer.readPackets(new DataInputStream(new BufferedInputStream(stream, BUFFER_BYTES)), check);
    check.endPicture();
    if (demuxer.hasLostProgram()) {
      return " continues without its published program, and no other one may replace that";
    }
    long skippedByteCount = demuxer.getDamagedByteCount();
    return skippedByteCount > 0
        ? " is damaged: " + skippedByteCount + " of its bytes are not packets of MPEG-TS"
        : check.defect;
  }

  @Override
  public void addPacket(Packet packet) {
    if (packet.track().video()) {
      addVideo(packet);
    } else {
      addAudio(packet);
    }
  }

  private void addVideo(Packet packet) {
    if (packet.startsUnit()) {
      endPicture();
      pictureStarted = true;
    }
    PesHeader header = checkPacket(video, packet.track(), packet.bytes());
    if (header != null
        && header.streamId() >= FIRST_AUDIO_STREAM_ID
        && header.streamId() < FIRST_VIDEO_STREAM_ID) {
      reportDefect(" has sound on PID " + packet.track().id() + ", which it declares as video");
    }
    if (packet.startsUnit()) {
      checkPictureStep(packet);
    }
    pictureMerged = !packet.startsUnit() && (pictureMerged || pictureEnded);
    pictureEnded = packet.endsPicture();
    if (packet.entryPoint()) {
      entered = true;
      video.unexplainedPid = -1;
      audio.unexplainedPid = -1;
    }
  }

  private void checkPictureStep(Packet packet) {
    boolean timed =
        pictureUs != DecoderLog.NO_TIMESTAMP && packet.decodingUs() != DecoderLog.NO_TIMESTAMP;
    long stepUs = timed ? packet.decodingUs() - pictureUs : 0;
    boolean continued = stepUs > 0 && stepUs <= MAX_LOSS_US;
    boolean gap = pictureStepUs > 0 && 2 * stepUs > 3 * pictureStepUs;
    boolean newFile = video.counter <= 1 && demuxer.getPatCounter() <= 1;
    boolean jumped = video.unexplainedPid >= 0;
    if (continued && (jumped ? !newFile && (gap || !pictureEnded) : gap && pictureMerged)) {
      reportLoss(packet.track().id());
    }
    pictureUs = packet.decodingUs();
    pictureStepUs = stepUs;
  }

  private void addAudio(Packet packet) {
    Track track = packet.track();
    Track previous = audio.track;
    if (video.track == null && previous != null && !previous.equals(track)) {
      // The PartSplitter keeps only the latest of them.
      reportDefect(" has several tracks of sound before its first picture");
    }
    pictureStarted &= audio.unexplainedPid >= 0;
    int missingByteCount = 0;
    for (int offset = 0; offset < packet.bytes().length; offset += PACKET_BYTES) {
      byte[] bytes = Arrays.copyOfRange(packet.bytes(), offset, offset + PACKET_BYTES);
      PesHeader header = checkPacket(audio, track, bytes);
      missingByteCount += header == null ? 0 : header.packetBytes();
      missingByteCount -= PACKET_BYTES - TransportStreamDemuxer.getPayloadOffset(bytes);
      if (header != null && header.isVideo()) {
        reportDefect(" has video on PID " + track.id() + ", which it declares as sound");
      }
    }
    // A capture may end within a PES packet, and another one may follow it.
    if (incompletePid == track.id() && audio.unexplainedPid < 0) {
      reportLoss(incompletePid);
    }
    incompletePid = missingByteCount > 0 ? track.id() : -1;
    audio.unexplainedPid = entered ? -1 : audio.unexplainedPid;
    entered = false;
  }

  private void endPicture() {
    if (video.unexplainedPid >= 0) {
      reportLoss(video.unexplainedPid);
    } else if (audio.unexplainedPid >= 0 && pictureStarted) {
      reportLoss(audio.unexplainedPid);
    }
  }

  /** Returns the header of the PES packet that starts in {@code packet}, if any. */
  private @Nullable PesHeader checkPacket(Continuity state, Track track, byte[] packet) {
    int offset = TransportStreamDemuxer.getPayloadOffset(packet);
    boolean start = TransportStreamDemuxer.startsUnit(packet);
    PesHeader header = start ? PesHeader.parseHeader(packet, offset) : null;
    boolean declared = offset > 5 && (packet[5] & DISCONTINUITY_FLAG) != 0;
    int counter = packet[3] & 0xf;
    // A packet may be repeated, and some muxers never count.
    boolean jumped =
        track.equals(state.track) && !declared && ((counter - state.counter) & 0xf) > 1;
    state.track = track;
    state.counter = counter;
    if ((packet[1] & ERROR_FLAG) != 0 || ((start || jumped) && header == null)) {
      reportLoss(track.id());
    } else if (jumped) {
      state.unexplainedPid = track.id();
    }
    return header;
  }

  private void reportLoss(int pid) {
    reportDefect(" is damaged: it lacks packets of PID " + pid);
  }

  private void reportDefect(String description) {
    defect = defect == null ? description : defect;
  }
}
