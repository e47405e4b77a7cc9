package org.gareplay.server.origin.entry;

import java.util.List;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * What one log entry changes: a signed record, a clip, both, a segment, a recording, or nothing;
 * and who may watch or operate.
 *
 * @param requestId idempotency key: a command's id or a segment's token
 * @param privateKey the new key if {@code record} is a key rotation, otherwise empty
 * @param accounts the accounts that it adds or removes
 * @param audit null unless an operator asked for the change
 */
@SuppressWarnings("ArrayRecordComponent") // The array keeps the key out of toString.
public record Change(
    long requestId,
    @Nullable SignedRecord record,
    @Nullable Clip clip,
    byte[] privateKey,
    @Nullable SavedSegment segment,
    @Nullable AccessChange access,
    @Nullable RecordingChange recording,
    List<Account> accounts,
    @Nullable AuditNote audit) {
  public static final Change NONE = new Change(0, null, null);

  public Change(long requestId, @Nullable SignedRecord record, @Nullable Clip clip) {
    this(requestId, record, clip, new byte[0], null);
  }

  public Change(
      long requestId,
      @Nullable SignedRecord record,
      @Nullable Clip clip,
      byte[] privateKey,
      @Nullable SavedSegment segment) {
    this(requestId, record, clip, privateKey, segment, null, null, List.of(), null);
  }

  public Change(long requestId, SavedSegment segment) {
    this(requestId, null, null, new byte[0], segment);
  }

  public Change withAccess(@Nullable AccessChange newAccess) {
    return new Change(
        requestId, record, clip, privateKey, segment, newAccess, recording, accounts, audit);
  }

  public Change withRecording(@Nullable RecordingChange newRecording) {
    return new Change(
        requestId, record, clip, privateKey, segment, access, newRecording, accounts, audit);
  }

  public Change withAccounts(List<Account> newAccounts) {
    return new Change(
        requestId, record, clip, privateKey, segment, access, recording, newAccounts, audit);
  }

  public Change withAudit(AuditNote newAudit) {
    return new Change(
        requestId, record, clip, privateKey, segment, access, recording, accounts, newAudit);
  }

  /** Returns whether a client asked for this change. The leader's own have even request ids. */
  public boolean isRequested() {
    return segment != null || (requestId & 1) != 0;
  }

  boolean hasAtMostSegment() {
    return record == null
        && clip == null
        && privateKey.length == 0
        && access == null
        && recording == null
        && accounts.isEmpty()
        && audit == null;
  }

  static Change readFrom(WireReader in, int entryVersion) {
    Change change =
        new Change(
            in.readInt64(),
            in.readBoolean() ? SignedRecord.parseRecord(in.readBlob()) : null,
            in.readBoolean() ? readClip(in, entryVersion) : null,
            in.readBlob(),
            in.readBoolean() ? SavedSegment.readFrom(in, entryVersion) : null,
            entryVersion >= 3 && in.readBoolean() ? AccessChange.readFrom(in, entryVersion) : null,
            entryVersion >= 5 && in.readBoolean() ? RecordingChange.readFrom(in) : null,
            entryVersion >= 5 ? in.readList(Account.MAX_COUNT, Account::readFrom) : List.of(),
            entryVersion >= 5 && in.readBoolean() ? AuditNote.readFrom(in) : null);
    return entryVersion < 5 && change.clip != null && change.clip.isApprovedFeed()
        ? change.withRecording(new RecordingChange.AwaitImport(change.clip.name()))
        : change;
  }

  private static Clip readClip(WireReader in, int entryVersion) {
    return entryVersion >= 3 ? Clip.readFrom(in) : Clip.readVersion2(in);
  }

  void writeTo(WireWriter writer) {
    writer.writeInt64(requestId).writeBoolean(record != null);
    if (record != null) {
      writer.writeBlob(record.getBytes());
    }
    writer.writeBoolean(clip != null);
    if (clip != null) {
      clip.writeTo(writer);
    }
    writer.writeBlob(privateKey).writeBoolean(segment != null);
    if (segment != null) {
      segment.writeTo(writer);
    }
    writer.writeBoolean(access != null);
    if (access != null) {
      access.writeTo(writer);
    }
    writer.writeBoolean(recording != null);
    if (recording != null) {
      recording.writeTo(writer);
    }
    writer.writeList(accounts, Account::writeAccount).writeBoolean(audit != null);
    if (audit != null) {
      audit.writeTo(writer);
    }
  }
}
