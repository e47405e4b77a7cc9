package org.gareplay.server.origin.entry;

import org.gareplay.protocol.wire.UnknownTypeException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.message.Names;

/** A step of a fan's upload, whose only recording has the id {@link #RECORDING_ID}. */
public sealed interface UploadChange extends RecordingChange {
  long RECORDING_ID = 0;

  static UploadChange readFields(int typeCode, String clipName, WireReader in) {
    return switch (typeCode) {
      case 6 -> new Start(clipName, in.readInt32(), in.readString(), in.readInt32());
      case 7 -> new Claim(clipName, in.readInt32(), in.readInt8(), in.readInt32());
      case 8 -> new Refuse(clipName, in.readInt32(), in.readString());
      case 9 -> new Approve(clipName);
      case 10 -> new Delete(clipName);
      case 20 ->
          new Release(
              clipName, in.readInt32(), in.readBoolean(), in.readBoolean(), in.readString());
      case 21 -> new DiscardSegments(in.readInt32());
      default -> throw new UnknownTypeException("recording change", typeCode);
    };
  }

  /** A string of the log has at most 255 bytes. */
  private static String shortenReason(String reason) {
    String text = reason.replaceAll("[^ -~]", "?");
    return text.substring(0, Math.min(text.length(), 255));
  }

  /** Opens a transfer, which replaces the ticket's incomplete or refused one. */
  record Start(String clipName, int phoneId, String title, int sizeBytes) implements UploadChange {
    public Start {
      Names.checkClipName(clipName);
      Names.checkTitle(title);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(6).writeString(clipName);
      writer.writeInt32(phoneId).writeString(title).writeInt32(sizeBytes);
    }
  }

  /**
   * Gives the upload's transcoding to one replica, which stores its segments as {@code streamId}.
   *
   * @param previousStreamId 0 in an entry, or up to version 5 that of the claim that this one
   *     replaces
   * @param replicaId {@link #NO_REPLICA} for no claim, with which those versions release one
   */
  record Claim(String clipName, int previousStreamId, int replicaId, int streamId)
      implements UploadChange {
    public static final int NO_REPLICA = -1;

    /** Returns the request that keeps this claim alive. It never becomes an entry. */
    public Claim createRenewal() {
      return new Claim(clipName, streamId, replicaId, streamId);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(7).writeString(clipName);
      writer.writeInt32(previousStreamId).writeInt8(replicaId).writeInt32(streamId);
    }
  }

  /**
   * Ends a claim without a result, and deletes its segments. The upload's file stays.
   *
   * @param abandoned whether the replica was lost or restarted, which the job may have caused
   * @param unapproved whether the upload waits for another approval; only the leader sets this
   */
  record Release(
      String clipName, int streamId, boolean abandoned, boolean unapproved, String reason)
      implements UploadChange {
    public Release {
      reason = shortenReason(reason);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(20).writeString(clipName).writeInt32(streamId);
      writer.writeBoolean(abandoned).writeBoolean(unapproved).writeString(reason);
    }
  }

  /** Deletes transcoded segments that belong to no clip and no claim. */
  record DiscardSegments(int streamId) implements UploadChange {
    @Override
    public String clipName() {
      return "";
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(21).writeString(clipName()).writeInt32(streamId);
    }
  }

  /**
   * Deletes the bytes of an upload that does not become a clip.
   *
   * @param streamId of the claim that has found the reason, or 0 for an incomplete transfer
   */
  record Refuse(String clipName, int streamId, String reason) implements UploadChange {
    public Refuse {
      reason = shortenReason(reason);
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(8).writeString(clipName).writeInt32(streamId).writeString(reason);
    }
  }

  /** Queues a pending upload for its transcoding, which ends with its publication. */
  record Approve(String clipName) implements UploadChange {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(9).writeString(clipName);
    }
  }

  /** Deletes all video of an upload. Its clip, if it has one, is withdrawn. */
  record Delete(String clipName) implements UploadChange {
    @Override
    public void writeTo(WireWriter writer) {
      writer.writeInt8(10).writeString(clipName);
    }
  }
}
