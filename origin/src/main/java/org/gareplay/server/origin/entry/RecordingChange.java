package org.gareplay.server.origin.entry;

import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** A change to the bytes that a fan has sent for a clip, and that are not transcoded yet. */
public sealed interface RecordingChange
    permits RecordingChange.AddPiece,
        RecordingChange.Finish,
        RecordingChange.MarkPossibleLoss,
        RecordingChange.AwaitImport,
        RecordingChange.MarkImported,
        RecordingChange.Withhold,
        RecordingChange.DeleteWithheld,
        UploadChange {
  String clipName();

  /** Returns the size of the entry's blob, or 0 if it has none. */
  default int byteCount() {
    return 0;
  }

  /** Writes the type code and the fields. */
  void writeTo(WireWriter writer);

  static RecordingChange readFrom(WireReader in) {
    int typeCode = in.readUint8();
    String clipName = in.readString();
    return switch (typeCode) {
      case 1 ->
          new AddPiece(
              clipName,
              in.readInt64(),
              in.readInt32(),
              in.readInt32(),
              in.readBoolean() ? Checkpoint.readFrom(in) : null);
      case 2 -> new Finish(clipName, in.readInt64(), in.readInt64(), in.readBoolean());
      case 3 -> new MarkPossibleLoss(clipName);
      case 4 -> new AwaitImport(clipName);
      case 5 -> new MarkImported(clipName, in.readUint8());
      case 11 -> new Withhold(clipName, in.readInt64(), in.readInt32());
      case 12, 29 -> new DeleteWithheld(clipName, in.readInt64(), typeCode == 29);
      default -> UploadChange.readFields(typeCode, clipName, in);
    };
  }

  /**
   * The start of a segment of a feed. All earlier video is saved, lost, or must not be published.
   *
   * @param positionMs its time in the transcoder's output
   * @param timestampUs its time in the recording
   * @param lostMs the earlier approved video that was not saved
   */
  record Checkpoint(long positionMs, long timestampUs, long lostMs) {
    static Checkpoint readFrom(WireReader in) {
      return new Checkpoint(in.readInt64(), in.readInt64(), in.readInt64());
    }

    void writeTo(WireWriter writer) {
      writer.writeInt64(positionMs).writeInt64(timestampUs).writeInt64(lostMs);
    }
  }

  /**
   * Appends the entry's blob, which it has unless {@code byteCount} is 0.
   *
   * @param checkpoint null unless the clip is an approved feed
   */
  record AddPiece(
      String clipName, long recordingId, int offset, int byteCount, @Nullable Checkpoint checkpoint)
      implements RecordingChange {
    /** Live video may wait for one piece on a disk or a link: 8 ms at 1 Gbit/s. */
    public static final int MAX_BYTES = 1 << 20;

    /** Bounds an upload's log entries, and takes 4 s on a phone's uplink of 0.5 Mbit/s. */
    public static final int MIN_UPLOAD_BYTES = 256 << 10;

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(1).writeString(clipName).writeInt64(recordingId);
      writer.writeInt32(offset).writeInt32(byteCount).writeBoolean(checkpoint != null);
      if (checkpoint != null) {
        checkpoint.writeTo(writer);
      }
    }
  }

  /**
   * Deletes the pieces of a feed's recording, whose video is saved or lost for good.
   *
   * @param lostMs the transcoded video that was not saved
   * @param truncated whether the transcoder missed the end of the recording
   */
  record Finish(String clipName, long recordingId, long lostMs, boolean truncated)
      implements RecordingChange {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(2).writeString(clipName).writeInt64(recordingId);
      writer.writeInt64(lostMs).writeBoolean(truncated);
    }
  }

  /** Records that the log may have lost pieces of a feed, together with their entries. */
  record MarkPossibleLoss(String clipName) implements RecordingChange {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(3).writeString(clipName);
    }
  }

  /**
   * Keeps a feed's segment for an operator's decision. The entry's blob is its spool file, and
   * replaces an earlier one of {@code token}.
   */
  record Withhold(String clipName, long token, int byteCount) implements RecordingChange {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(11).writeString(clipName).writeInt64(token).writeInt32(byteCount);
    }
  }

  /** Deletes the blob of a {@link Withhold}. */
  record DeleteWithheld(String clipName, long token, boolean published) implements RecordingChange {
    public DeleteWithheld(String clipName, long token) {
      this(clipName, token, /* published= */ false);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(published ? 29 : 12).writeString(clipName).writeInt64(token);
    }
  }

  /** Implied by an approved feed in an entry up to version 4, whose pieces are outside the log. */
  record AwaitImport(String clipName) implements RecordingChange {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(4).writeString(clipName);
    }
  }

  /** Records that the log has all such pieces that replica {@code replicaId} held. */
  record MarkImported(String clipName, int replicaId) implements RecordingChange {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(5).writeString(clipName).writeInt8(replicaId);
    }
  }
}
