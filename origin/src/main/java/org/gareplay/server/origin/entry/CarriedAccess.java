package org.gareplay.server.origin.entry;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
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
 * The restrictions and accounts that {@code match new} leaves in a data directory for the next
 * match.
 *
 * @param keyRetired whether a rotation has retired {@code signing.key}
 * @param seasonPhoneIds the season tickets that were revoked by their tokens
 * @param resetPhoneIds those whose revocations were dropped, which a restored log must not repeat
 * @param accounts the operators' accounts, the removed ones included
 */
public record CarriedAccess(
    boolean keyRetired,
    Set<Integer> seasonPhoneIds,
    Set<Integer> resetPhoneIds,
    List<Account> accounts) {
  public static final String FILE_NAME = "carried-access";

  private static final int FORMAT_VERSION = 2;

  /** Precedes {@link #resetPhoneIds}. No phone id is negative. */
  private static final int SEPARATOR = -1;

  public CarriedAccess(boolean keyRetired, Set<Integer> seasonPhoneIds) {
    this(keyRetired, seasonPhoneIds, Set.of());
  }

  public CarriedAccess(
      boolean keyRetired, Set<Integer> seasonPhoneIds, Set<Integer> resetPhoneIds) {
    this(keyRetired, seasonPhoneIds, resetPhoneIds, List.of());
  }

  public static CarriedAccess readFile(Disk disk) {
    int size = (int) disk.getSize(FILE_NAME);
    if (size == 0) {
      return new CarriedAccess(false, Set.of());
    }
    return readFrom(Frames.openFrame(disk.readBytes(FILE_NAME, 0, size), 0, size));
  }

  static CarriedAccess readFrom(@Nullable WireReader in) {
    int version = in == null ? 0 : in.readUint8();
    if (in == null || version < 1 || version > FORMAT_VERSION) {
      throw new StorageFormatException(
          "the file " + FILE_NAME + " is corrupt or has a newer format; copy another replica's");
    }
    boolean keyRetired = in.readBoolean();
    // Merges can exceed the limit of accounts.
    List<Account> accounts =
        version >= 2 ? in.readList(Character.MAX_VALUE, Account::readFrom) : List.of();
    Set<Integer> phoneIds = new TreeSet<>();
    Set<Integer> resetIds = new TreeSet<>();
    Set<Integer> target = phoneIds;
    while (in.getRemaining() > 0) {
      int value = in.readInt32();
      if (value == SEPARATOR) {
        target = resetIds;
      } else {
        target.add(value);
      }
    }
    return new CarriedAccess(keyRetired, phoneIds, resetIds, accounts);
  }

  /**
   * Returns what a stopped replica has carried itself, and what its match has added. A damaged log
   * may hide a rotation, so it retires the key.
   */
  public static CarriedAccess collectRestrictions(ReadOnlyDisk disk) {
    CarriedAccess earlier = readFile(disk);
    AccessBackup backup = new AccessBackup(disk, earlier.resetPhoneIds);
    backup.addRestrictions(earlier);
    backup.addRestrictions(new CarriedAccess(StoredLog.isDamaged(disk), Set.of()));
    long restoreId = StoredLog.readRestoreId(disk);
    AtomicBoolean restorePending = new AtomicBoolean(restoreId != 0);
    // The last restore suspends these, which the log may not show yet.
    List<Account> restoredAccounts = new ArrayList<>(restoreId == 0 ? List.of() : earlier.accounts);
    StoredLog.visitPayloads(
        disk,
        payload -> {
          Change change = MatchEntry.parseChange(payload);
          if (change.requestId() == restoreId) {
            restorePending.set(false);
          }
          if (restorePending.get()) {
            restoredAccounts.addAll(change.accounts());
          }
          backup.addChange(change);
        });
    restoredAccounts.forEach(account -> backup.addAccount(account.asSuspended()));
    if (restorePending.get()) {
      backup.markRestored();
    }
    return backup.collectRestrictions();
  }

  /** Returns whether {@link #collectRestrictions} may miss a revocation that was stored. */
  public static boolean mayLackRevocations(ReadOnlyDisk disk) {
    return !new AccessBackup(disk, Set.of()).isIntact() && StoredLog.isDamaged(disk);
  }

  public CarriedAccess withoutRevocations() {
    Set<Integer> resetIds = new TreeSet<>(resetPhoneIds);
    resetIds.addAll(seasonPhoneIds);
    return new CarriedAccess(keyRetired, Set.of(), resetIds, accounts);
  }

  /** Writes no file if there is nothing to carry. */
  public void writeFile(Path directory) throws IOException {
    if (keyRetired
        || !seasonPhoneIds.isEmpty()
        || !resetPhoneIds.isEmpty()
        || !accounts.isEmpty()) {
      DirectoryMarkers.writeFile(directory.resolve(FILE_NAME), encodeFrame());
    }
  }

  byte[] encodeFrame() {
    WireWriter out = new WireWriter().writeInt8(FORMAT_VERSION).writeBoolean(keyRetired);
    out.writeList(accounts, Account::writeAccount);
    seasonPhoneIds.forEach(out::writeInt32);
    if (!resetPhoneIds.isEmpty()) {
      out.writeInt32(SEPARATOR);
      resetPhoneIds.forEach(out::writeInt32);
    }
    return Frames.encodeFrame(out.toByteArray());
  }
}
