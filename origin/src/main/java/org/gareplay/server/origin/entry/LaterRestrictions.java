package org.gareplay.server.origin.entry;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.replication.DirectoryMarkers;
import org.gareplay.server.storage.Disk;
import org.gareplay.server.storage.Frames;
import org.gareplay.server.storage.StorageFormatException;

/**
 * The revocations, withdrawals and deletions that followed a backup, and that its restored match
 * must repeat before it serves anything. The collections are mutable.
 *
 * @param serialsByPhoneId the first serial of each ticket that is not revoked
 */
public record LaterRestrictions(
    Map<Integer, Integer> serialsByPhoneId, Set<String> clipNames, Set<String> deletedUploadNames) {
  public static final String FILE_NAME = "later-restrictions";

  private static final int FORMAT_VERSION = 1;

  public LaterRestrictions() {
    this(new TreeMap<>(), new TreeSet<>(), new TreeSet<>());
  }

  public static LaterRestrictions readFile(Disk disk) {
    LaterRestrictions restrictions = new LaterRestrictions();
    int size = (int) disk.getSize(FILE_NAME);
    if (size == 0) {
      return restrictions;
    }
    WireReader in = Frames.openFrame(disk.readBytes(FILE_NAME, 0, size), 0, size);
    if (in == null || in.readUint8() != FORMAT_VERSION) {
      throw new StorageFormatException(
          "the file " + FILE_NAME + " is corrupt or has a newer format; restore the backup again");
    }
    for (int count = in.readInt32(); count > 0; count--) {
      restrictions.serialsByPhoneId.put(in.readInt32(), in.readUint8());
    }
    while (in.getRemaining() > 0) {
      (in.readBoolean() ? restrictions.deletedUploadNames : restrictions.clipNames)
          .add(in.readString());
    }
    return restrictions;
  }

  /** Writes no file if there is nothing to repeat. */
  public void writeFile(Path directory) throws IOException {
    if (!isEmpty()) {
      WireWriter out = new WireWriter().writeInt8(FORMAT_VERSION);
      out.writeInt32(serialsByPhoneId.size());
      serialsByPhoneId.forEach((phoneId, serial) -> out.writeInt32(phoneId).writeInt8(serial));
      clipNames.forEach(name -> out.writeBoolean(false).writeString(name));
      deletedUploadNames.forEach(name -> out.writeBoolean(true).writeString(name));
      DirectoryMarkers.writeFile(
          directory.resolve(FILE_NAME), Frames.encodeFrame(out.toByteArray()));
    }
  }

  public boolean isEmpty() {
    return serialsByPhoneId.isEmpty() && clipNames.isEmpty() && deletedUploadNames.isEmpty();
  }

  /** Adds what {@code change} revokes, withdraws or deletes. */
  public void addChange(Change change) {
    if (change.access() != null) {
      change
          .access()
          .revocations()
          .forEach(next -> serialsByPhoneId.merge(next.phoneId(), next.serial(), Math::max));
    }
    if (change.clip() != null && change.clip().state() == Clip.State.WITHDRAWN) {
      clipNames.add(change.clip().name());
    }
    if (change.recording() instanceof UploadChange.Delete deletion) {
      deletedUploadNames.add(deletion.clipName());
    }
  }

  /** Removes what {@code change} puts into force. */
  public void removeChange(Change change) {
    if (isEmpty()) {
      return;
    }
    LaterRestrictions applied = new LaterRestrictions();
    applied.addChange(change);
    applied.serialsByPhoneId.forEach(
        (phoneId, serial) ->
            serialsByPhoneId.computeIfPresent(phoneId, (unused, due) -> due > serial ? due : null));
    clipNames.removeAll(applied.clipNames);
    deletedUploadNames.removeAll(applied.deletedUploadNames);
  }
}
