package org.gareplay.server.ingest;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/** The server's side of RTMP's handshake and chunk stream (RTMP specification 1.0, section 5). */
final class RtmpChunkStream {
  private static final int VERSION = 3;
  private static final int HANDSHAKE_BYTES = 1536;
  private static final int DEFAULT_CHUNK_BYTES = 128;
  private static final int EXTENDED_TIMESTAMP = 0xffffff;
  private static final int MAX_CHUNK_STREAM_COUNT = 32;
  private static final int WINDOW_BYTES = 2_500_000;

  private static final int SET_CHUNK_SIZE = 1;
  private static final int ABORT = 2;
  private static final int ACKNOWLEDGEMENT = 3;
  private static final int WINDOW_SIZE = 5;
  private static final int CONTROL_CHUNK_STREAM = 2;
  private static final int COMMAND_CHUNK_STREAM = 3;

  /** A whole message. */
  @SuppressWarnings("ArrayRecordComponent") // Buffers are never compared.
  record Message(int type, int timestampMs, byte[] body) {}

  /** The header that a chunk stream's next chunk inherits, and its incomplete message. */
  private static final class ChunkState {
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();
    private int timestampMs;
    private int timestampField;
    private boolean extended;
    private int bodyBytes;
    private int type;
  }

  private final DataInputStream input;
  private final OutputStream output;
  private final Map<Integer, ChunkState> statesById = new HashMap<>();
  private int chunkBytes = DEFAULT_CHUNK_BYTES;
  private long windowBytes = WINDOW_BYTES;
  private long receivedBytes;
  private long acknowledgedBytes;

  RtmpChunkStream(InputStream input, OutputStream output) {
    this.input = new DataInputStream(new BufferedInputStream(input));
    this.output = output;
  }

  /** A zero version field in the answer tells a client to expect no digest. */
  void acceptHandshake() throws IOException {
    if (input.readUnsignedByte() != VERSION) {
      throw new ProtocolException("it does not use unencrypted RTMP");
    }
    byte[] challenge = readBytes(HANDSHAKE_BYTES);
    output.write(
        ByteBuffer.allocate(1 + 2 * HANDSHAKE_BYTES)
            .put((byte) VERSION)
            .put(1 + HANDSHAKE_BYTES, challenge)
            .array());
    readBytes(HANDSHAKE_BYTES);
    writeControlMessage(WINDOW_SIZE, WINDOW_BYTES);
  }

  /** Returns the next message, after applying it if it controls the chunk stream. */
  Message readMessage(int maxBodyBytes) throws IOException {
    ChunkState state;
    do {
      state = readChunkHeader();
      if (state.bodyBytes > maxBodyBytes) {
        throw new ProtocolException("it sent a message of " + state.bodyBytes + " bytes");
      }
      state.body.writeBytes(readBytes(Math.min(chunkBytes, state.bodyBytes - state.body.size())));
    } while (state.body.size() < state.bodyBytes);
    Message message = new Message(state.type, state.timestampMs, state.body.toByteArray());
    state.body.reset();
    applyControlMessage(message);
    if (receivedBytes - acknowledgedBytes >= windowBytes / 2) {
      acknowledgedBytes = receivedBytes;
      writeControlMessage(ACKNOWLEDGEMENT, (int) receivedBytes);
    }
    return message;
  }

  void writeMessage(int type, int streamId, byte[] body) throws IOException {
    int id = type <= WINDOW_SIZE ? CONTROL_CHUNK_STREAM : COMMAND_CHUNK_STREAM;
    ByteBuffer chunks = ByteBuffer.allocate(12 + body.length + body.length / DEFAULT_CHUNK_BYTES);
    chunks.putInt(id << 24).putInt(body.length << 8 | type).putInt(Integer.reverseBytes(streamId));
    for (int offset = 0; offset < body.length; offset += DEFAULT_CHUNK_BYTES) {
      if (offset > 0) {
        chunks.put((byte) (3 << 6 | id));
      }
      chunks.put(body, offset, Math.min(DEFAULT_CHUNK_BYTES, body.length - offset));
    }
    output.write(chunks.array(), 0, chunks.position());
  }

  /** Header formats 0 to 3 have successively fewer fields. */
  private ChunkState readChunkHeader() throws IOException {
    int firstByte = readInteger(1);
    int format = firstByte >> 6;
    int id =
        switch (firstByte & 0x3f) {
          case 0 -> 64 + readInteger(1);
          case 1 -> 64 + readInteger(1) + 256 * readInteger(1);
          default -> firstByte & 0x3f;
        };
    ChunkState state = statesById.computeIfAbsent(id, key -> new ChunkState());
    if (statesById.size() > MAX_CHUNK_STREAM_COUNT) {
      throw new ProtocolException("it uses over " + MAX_CHUNK_STREAM_COUNT + " chunk streams");
    }
    if (format <= 2) {
      state.timestampField = readInteger(3);
      state.extended = state.timestampField == EXTENDED_TIMESTAMP;
    }
    if (format <= 1) {
      state.bodyBytes = readInteger(3);
      state.type = readInteger(1);
      state.body.reset();
    }
    if (format == 0) {
      readBytes(Integer.BYTES); // The message stream, of which a sender has one.
    }
    if (state.extended) {
      state.timestampField = readInteger(4);
    }
    if (state.body.size() == 0) {
      state.timestampMs = state.timestampField + (format == 0 ? 0 : state.timestampMs);
    }
    return state;
  }

  private void applyControlMessage(Message message) throws ProtocolException {
    if (message.body().length != Integer.BYTES) {
      return;
    }
    int value = ByteBuffer.wrap(message.body()).getInt();
    if (message.type() == SET_CHUNK_SIZE) {
      if (value < 1) {
        throw new ProtocolException("it set a chunk size of " + value);
      }
      chunkBytes = value;
    } else if (message.type() == WINDOW_SIZE) {
      windowBytes = Math.min(WINDOW_BYTES, Integer.toUnsignedLong(value));
    } else if (message.type() == ABORT) {
      statesById.getOrDefault(value, new ChunkState()).body.reset();
    }
  }

  private void writeControlMessage(int type, int value) throws IOException {
    writeMessage(type, 0, ByteBuffer.allocate(Integer.BYTES).putInt(value).array());
  }

  private int readInteger(int byteCount) throws IOException {
    int value = 0;
    for (int index = 0; index < byteCount; index++) {
      value = value << 8 | input.readUnsignedByte();
    }
    receivedBytes += byteCount;
    return value;
  }

  private byte[] readBytes(int byteCount) throws IOException {
    byte[] bytes = new byte[byteCount];
    input.readFully(bytes);
    receivedBytes += byteCount;
    return bytes;
  }
}
