package org.gareplay.server.origin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.replication.DirectoryMarkers;
import org.gareplay.server.replication.StoredLog;
import org.gareplay.server.storage.Disk;
import org.gareplay.server.storage.Frames;
import org.gareplay.server.storage.ReadOnlyDisk;
import org.gareplay.server.storage.StorageFormatException;
import org.jspecify.annotations.Nullable;

/**
 * The restrictions that {@code match new} leaves in a data directory for the next match.
 *
 * @param keyRetired whether a rotation has retired {@code signing.key}
 * @param seasonPhoneIds the season tickets that were revoked by their tokens
 */
public record CarriedAccess(boolean keyRetired, Set<Integer> seasonPhoneIds) {
  public static final String FILE_NAME = "carried-access";

  private static final int FORMAT_VERSION = 1;

  static CarriedAccess readFile(Disk disk) {
    int size = (int) disk.getSize(FILE_NAME);
    if (size == 0) {
      return new CarriedAccess(false, Set.of());
    }
    return readFrom(Frames.openFrame(disk.readBytes(FILE_NAME, 0, size), 0, size));
  }

  static CarriedAccess readFrom(@Nullable WireReader in) {
    if (in == null || in.readUint8() != FORMAT_VERSION) {
      throw new StorageFormatException(
          "the file " + FILE_NAME + " is corrupt or has a newer format; copy another replica's");
    }
    boolean keyRetired = in.readBoolean();
    Set<Integer> phoneIds = new TreeSet<>();
    while (in.getRemaining() > 0) {
      phoneIds.add(in.readInt32());
    }
    return new CarriedAccess(keyRetired, phoneIds);
  }

  /**
   * Returns what a stopped replica has carried itself, and what its match has added. A damaged log
   * may hide a rotation, so it retires the key.
   */
  public static CarriedAccess collectRestrictions(ReadOnlyDisk disk) {
    AccessBackup backup = new AccessBackup(disk);
    backup.addRestrictions(readFile(disk));
    backup.addRestrictions(new CarriedAccess(StoredLog.isDamaged(disk), Set.of()));
    StoredLog.visitPayloads(disk, payload -> backup.addChange(MatchEntry.parseChange(payload)));
    return backup.getRestrictions();
  }

  /** Returns whether {@link #collectRestrictions} may miss a revocation that was stored. */
  public static boolean mayLackRevocations(ReadOnlyDisk disk) {
    return !new AccessBackup(disk).isIntact() && StoredLog.isDamaged(disk);
  }

  public CarriedAccess withoutRevocations() {
    return new CarriedAccess(keyRetired, Set.of());
  }

  /** Writes no file if there is nothing to carry. */
  public void writeFile(Path directory) throws IOException {
    if (keyRetired || !seasonPhoneIds.isEmpty()) {
      DirectoryMarkers.writeFile(directory.resolve(FILE_NAME), encodeFrame());
    }
  }

  byte[] encodeFrame() {
    WireWriter out = new WireWriter().writeInt8(FORMAT_VERSION).writeBoolean(keyRetired);
    seasonPhoneIds.forEach(out::writeInt32);
    return Frames.encodeFrame(out.toByteArray());
  }
}
