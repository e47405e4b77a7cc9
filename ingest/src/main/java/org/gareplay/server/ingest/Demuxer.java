package org.gareplay.server.ingest;

import java.io.DataInputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Finds the packets of the selected video and audio in a container whose tracks can start late or
 * change. It checks every length, because an upload's bytes are untrusted.
 */
interface Demuxer {
  /** A decoder process can follow only one of these per medium. */
  record Track(boolean video, int id, String codec) {}

  /**
   * Some of a track's bytes, in the container's own framing.
   *
   * @param declaration what {@link #createHeader} needs for a part that starts with this packet;
   *     empty if only the packet itself declares its track
   * @param startsUnit whether a part's video can start with this packet
   * @param decodingUs the timestamps of the first frame that starts here, or {@link
   *     DecoderLog#NO_TIMESTAMP}
   * @param entryPoint whether the latest unit has a key frame that needs no earlier packet
   * @param endsPicture whether the container shows that a picture ends here; only MPEG-TS does
   */
  @SuppressWarnings("ArrayRecordComponent") // Buffers are never compared.
  record Packet(
      Track track,
      byte[] declaration,
      byte[] bytes,
      boolean startsUnit,
      long decodingUs,
      long presentationUs,
      boolean entryPoint,
      boolean endsPicture) {
    static Packet ofAudio(Track track, byte[] declaration, byte[] bytes) {
      long none = DecoderLog.NO_TIMESTAMP;
      return new Packet(track, declaration, bytes, true, none, none, false, false);
    }
  }

  /** Receives packets in the order of the multiplex. */
  interface PacketSink {
    void addPacket(Packet packet) throws IOException;
  }

  /** Returns the name of ffmpeg's demuxer. */
  String getFormat();

  /** Returns or throws {@link java.io.EOFException} at the end. {@code stream} supports marks. */
  void readPackets(DataInputStream stream, PacketSink sink) throws IOException;

  /** Returns bytes that declare exactly the tracks of these packets to ffmpeg's probe. */
  byte[] createHeader(Packet video, @Nullable Packet audio);

  /** Returns a part's {@code input} with the options that ffmpeg needs for this container. */
  default Input adaptInput(Input input, @Nullable Track audio) {
    return input;
  }

  /** Returns whether the container announces a track that may become the selected audio. */
  boolean expectsAudio();
}
