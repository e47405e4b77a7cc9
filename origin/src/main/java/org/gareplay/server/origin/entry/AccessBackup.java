package org.gareplay.server.origin.entry;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.server.storage.Disk;
import org.gareplay.server.storage.Frames;
import org.gareplay.server.storage.SyncQueue;

/**
 * A second copy of the log's restrictions and accounts that outlast the match, for {@code match
 * new} on a damaged log. The file is a sequence of {@link CarriedAccess} frames.
 */
public final class AccessBackup {
  public static final String FILE_NAME = "access-backup";

  /** Space that a write leaves free for the log's votes. */
  private static final int RESERVED_BYTES = 1 << 20;

  private final Disk disk;
  private final Set<Integer> phoneIds = new TreeSet<>();
  private final Set<Integer> unwrittenPhoneIds = new TreeSet<>();
  private final Set<Integer> resetPhoneIds;

  /** Logged revocations of {@link #resetPhoneIds}. They count unless a restore follows them. */
  private final Set<Integer> provisionalPhoneIds = new TreeSet<>();

  private final Map<Sha256, Account> accountsByTokenHash = new LinkedHashMap<>();
  private final List<Account> unwrittenAccounts = new ArrayList<>();
  private boolean keyRetired;
  private boolean intact;
  private boolean writeDue;
  private boolean rewriteDue = true;

  /** Reads the valid frames at the start of the file. */
  public AccessBackup(Disk disk, Set<Integer> resetPhoneIds) {
    this.resetPhoneIds = resetPhoneIds;
    this.disk = disk;
    byte[] bytes = readFile();
    int offset = 0;
    WireReader frame;
    while ((frame = Frames.openFrame(bytes, offset, bytes.length)) != null) {
      offset += Frames.HEADER_BYTES + frame.getRemaining();
      addRestrictions(CarriedAccess.readFrom(frame));
    }
    intact = offset > 0 && offset == bytes.length;
    writeDue = !intact;
    unwrittenPhoneIds.clear();
    unwrittenAccounts.clear();
  }

  private byte[] readFile() {
    try {
      return disk.readBytes(FILE_NAME, 0, (int) disk.getSize(FILE_NAME));
    } catch (UncheckedIOException missingOrUnreadable) {
      return new byte[0];
    }
  }

  /** Returns whether the file exists and has only valid frames. */
  boolean isIntact() {
    return intact;
  }

  public CarriedAccess collectRestrictions() {
    confirmProvisionalIds();
    Set<Integer> resetIds = new TreeSet<>(resetPhoneIds);
    resetIds.removeAll(phoneIds);
    return new CarriedAccess(keyRetired, phoneIds, resetIds, listAccounts());
  }

  public void addChange(Change change) {
    if (change.privateKey().length > 0) {
      addRestrictions(new CarriedAccess(true, Set.of()));
    }
    change.accounts().forEach(this::addAccount);
    AccessChange access = change.access();
    if (access == null) {
      return;
    }
    if (access.secret().length > 0) {
      markRestored();
    }
    for (int phoneId : access.listPermanentPhoneIds()) {
      if (resetPhoneIds.contains(phoneId)) {
        provisionalPhoneIds.add(phoneId);
      } else {
        addPhoneId(phoneId);
      }
    }
  }

  void markRestored() {
    provisionalPhoneIds.clear();
  }

  private void confirmProvisionalIds() {
    provisionalPhoneIds.forEach(this::addPhoneId);
    provisionalPhoneIds.clear();
  }

  void addRestrictions(CarriedAccess added) {
    writeDue |= added.keyRetired() && !keyRetired;
    keyRetired |= added.keyRetired();
    added.seasonPhoneIds().forEach(this::addPhoneId);
    added.accounts().forEach(this::addAccount);
  }

  void addAccount(Account account) {
    Account held = accountsByTokenHash.get(account.tokenHash());
    if (account.supersedes(held)) {
      accountsByTokenHash.put(account.tokenHash(), account);
      unwrittenAccounts.add(account);
      writeDue = true;
    }
  }

  private List<Account> listAccounts() {
    return List.copyOf(accountsByTokenHash.values());
  }

  private void addPhoneId(int phoneId) {
    if (phoneIds.add(phoneId)) {
      unwrittenPhoneIds.add(phoneId);
      writeDue = true;
    }
  }

  /**
   * Requires a replica that has caught up and has applied any restore, because an intact file
   * passes for a complete one.
   */
  public void writeDueFrame(SyncQueue syncQueue) {
    confirmProvisionalIds();
    if (!writeDue && !rewriteDue) {
      return;
    }
    boolean spaceAvailable =
        disk.getFreeBytes()
            > RESERVED_BYTES
                + (long) Integer.BYTES * phoneIds.size()
                + (long) Account.MAX_BYTES * accountsByTokenHash.size();
    if (writeDue && (!intact || !spaceAvailable)) {
      disk.deleteFile(FILE_NAME);
      intact = false;
    }
    if (!spaceAvailable) {
      return;
    }
    if (intact && rewriteDue) {
      // The previous process may have ended with a failed fsync.
      disk.rewriteFile(FILE_NAME, 0);
    }
    if (writeDue) {
      disk.appendBytes(
          FILE_NAME,
          new CarriedAccess(
                  keyRetired,
                  intact ? unwrittenPhoneIds : phoneIds,
                  Set.of(),
                  intact ? unwrittenAccounts : listAccounts())
              .encodeFrame());
    }
    syncQueue.runAfterSync(() -> {});
    unwrittenPhoneIds.clear();
    unwrittenAccounts.clear();
    intact = true;
    writeDue = false;
    rewriteDue = false;
  }
}
