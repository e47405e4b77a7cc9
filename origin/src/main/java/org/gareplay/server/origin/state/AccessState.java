package org.gareplay.server.origin.state;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.gareplay.protocol.access.AccessUpdate;
import org.gareplay.protocol.access.ContentKey;
import org.gareplay.protocol.access.KeyRing;
import org.gareplay.protocol.access.KeySchedule;
import org.gareplay.protocol.access.KeyWrapper;
import org.gareplay.protocol.access.Revocation;
import org.gareplay.protocol.access.TicketRegistry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.server.origin.entry.AccessChange;
import org.gareplay.server.origin.entry.CarriedAccess;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.LaterRestrictions;
import org.gareplay.server.origin.entry.MatchEntry;
import org.gareplay.server.origin.entry.SavedSegment;
import org.jspecify.annotations.Nullable;

/** The committed content keys, revocations and accounts of the match. */
public final class AccessState {
  private static final long NO_EXPIRY = Long.MAX_VALUE;

  /** The first chain of content keys, and a further one from each restore. */
  private final NavigableMap<Integer, KeyRing> keysByLogIndex = new TreeMap<>();

  private KeyRing keys = new KeyRing();
  private final NavigableMap<Integer, List<Revocation>> revocationsByLogIndex = new TreeMap<>();
  private volatile TicketRegistry tickets = new TicketRegistry(0);
  private final Map<Integer, Integer> issuedSerialsByPhoneId = new HashMap<>();
  private final SeatIndex seats = new SeatIndex();
  private final Set<Integer> permanentPhoneIds = new HashSet<>();

  /** What this replica carries from earlier matches, and the log does not hold yet. */
  private final Set<Integer> carriedPhoneIds = new LinkedHashSet<>();

  /** What a restore has left for this replica to repeat, and the log does not hold yet. */
  private LaterRestrictions laterRestrictions = new LaterRestrictions();

  private final AccountState accounts = new AccountState();
  private boolean rotationCarried;
  private int revocationCount;
  private int releasedEpoch;
  private long releasedAtMs;

  private long activeAtMs;

  /**
   * When the released key must be out of use, because a revoked ticket or the holder of a leaked
   * signing key may have it.
   */
  private long expiryMs = NO_EXPIRY;

  /** Whether the released key encrypts a saved segment. An idle match uses up no epochs. */
  private boolean keyUsed;

  void applyEntry(int logIndex, MatchEntry entry, long matchId) {
    SavedSegment segment = entry.change().segment();
    keyUsed |= segment != null && segment.encryption().keyEpoch() == releasedEpoch;
    if (entry.change().privateKey().length > 0) {
      rotationCarried = false;
      markKeyExposed(entry.timeMs());
    }
    entry.change().accounts().forEach(accounts::applyAccount);
    laterRestrictions.removeChange(entry.change());
    AccessChange change = entry.change().access();
    if (change == null) {
      return;
    }
    if (change.secret().length > 0) {
      if (hasKeys()) {
        accounts.suspendAccounts();
      }
      keys = new KeyRing();
      keysByLogIndex.put(logIndex, keys);
      keys.addKey(ContentKey.createLastKey(change.secret()));
      // Hashing the whole chain takes up to 100 ms, which must not add to a failover.
      keys.deriveKey(1);
      // After a reset of access, only a repeated revocation is carried into the next match.
      permanentPhoneIds.clear();
      // A backup lacks the replacements that were issued after it.
      revocationsByLogIndex.values().stream()
          .flatMap(List::stream)
          .forEach(revocation -> markReplaced(revocation.phoneId()));
    }
    if (!hasKeys()) {
      tickets = new TicketRegistry(matchId);
    }
    SignedRecord record = entry.change().record();
    if (record != null && record.getBody() instanceof Directory directory) {
      tickets.setIncarnationId(directory.matchId());
    }
    if (change.releasedEpoch() > releasedEpoch) {
      releasedEpoch = change.releasedEpoch();
      releasedAtMs = entry.timeMs();
      // After an outage, phones get less time to fetch the key, not a revoked ticket more.
      activeAtMs = Math.min(releasedAtMs + KeySchedule.ACTIVATION_DELAY_MS, expiryMs);
      expiryMs = NO_EXPIRY;
      keyUsed = false;
    }
    for (int phoneId : change.listPermanentPhoneIds()) {
      permanentPhoneIds.add(phoneId);
      carriedPhoneIds.remove(phoneId);
    }
    List<Revocation> revocations = change.revocations().stream().filter(this::isNew).toList();
    if (!revocations.isEmpty()) {
      markKeyExposed(entry.timeMs());
    }
    tickets.addRevocations(revocations);
    change.issuedSeats().forEach(seats::addSeat);
    change.replacedPhoneIds().forEach(this::markReplaced);
    revocationCount += revocations.size();
    revocationsByLogIndex.put(logIndex, revocations);
  }

  public boolean isNew(Revocation revocation) {
    return revocation.serial() > tickets.getSerial(revocation.phoneId());
  }

  public boolean isRestored() {
    return keysByLogIndex.size() > 1;
  }

  public boolean isPermanent(int phoneId) {
    return permanentPhoneIds.contains(phoneId);
  }

  /** Returns the revocations that the entry at {@code logIndex} put into force. */
  public List<Revocation> listRevocationsAt(int logIndex) {
    return revocationsByLogIndex.getOrDefault(logIndex, List.of());
  }

  /** Must precede the first entry. */
  public void setCarriedAccess(CarriedAccess carried, LaterRestrictions later) {
    laterRestrictions = later;
    carriedPhoneIds.addAll(carried.seasonPhoneIds());
    rotationCarried = carried.keyRetired();
    accounts.setCarriedAccounts(carried.accounts());
  }

  public AccountState getAccounts() {
    return accounts;
  }

  /** Returns the live set of the carried revocations that are still to be logged. */
  public Set<Integer> getCarriedPhoneIds() {
    return carriedPhoneIds;
  }

  public LaterRestrictions getLaterRestrictions() {
    return laterRestrictions;
  }

  public boolean isRotationCarried() {
    return rotationCarried;
  }

  /** Returns whether the match has its keys, and all restrictions that this replica carries. */
  public boolean isReady() {
    return hasKeys() && !hasCarriedAccess();
  }

  public boolean hasCarriedAccess() {
    return rotationCarried
        || !carriedPhoneIds.isEmpty()
        || !laterRestrictions.isEmpty()
        || !accounts.isSettled();
  }

  private void markKeyExposed(long timeMs) {
    expiryMs = Math.min(expiryMs, timeMs + 2 * KeySchedule.ACTIVATION_DELAY_MS);
  }

  private void markReplaced(int phoneId) {
    issuedSerialsByPhoneId.put(phoneId, tickets.getSerial(phoneId));
  }

  /** Returns false while the release of the first key, or of an expired key's successor, is due. */
  public boolean canEncrypt(long nowMs) {
    return hasKeys() && (nowMs < expiryMs || releasedEpoch == ContentKey.MAX_EPOCH);
  }

  public boolean hasKeys() {
    return releasedEpoch > 0;
  }

  /** Any thread may call this. */
  public TicketRegistry getTickets() {
    return tickets;
  }

  /** Returns the serial of the latest match ticket of {@code phoneId} that anybody may hold. */
  public int getIssuedSerial(int phoneId) {
    return issuedSerialsByPhoneId.getOrDefault(phoneId, 0);
  }

  /** Returns the seats that were issued tickets of this match. */
  public SeatIndex getSeats() {
    return seats;
  }

  public int getRevocationCount() {
    return revocationCount;
  }

  public int getReleasedEpoch() {
    return releasedEpoch;
  }

  ContentKey getKey(int epoch) {
    return Objects.requireNonNull(keys.deriveKey(epoch));
  }

  /** Adds the original key to the manifest of a segment that was saved before a restore. */
  Manifest addWrappedKey(int logIndex, Manifest manifest) {
    int epoch = manifest.encryption().keyEpoch();
    if (epoch == 0 || keysByLogIndex.higherKey(logIndex) == null) {
      return manifest;
    }
    KeyRing originalKeys = Objects.requireNonNull(keysByLogIndex.floorEntry(logIndex)).getValue();
    return KeyWrapper.wrapKey(
        manifest, Objects.requireNonNull(originalKeys.deriveKey(epoch)), getKey(epoch));
  }

  /** Returns the key for a segment that starts at {@code nowMs}. */
  public ContentKey getActiveKey(long nowMs) {
    if (!canEncrypt(nowMs)) {
      throw new CommandException(CommandResult.Status.UNAVAILABLE, "the match has no key yet");
    }
    return getKey(nowMs >= activeAtMs ? releasedEpoch : Math.max(1, releasedEpoch - 1));
  }

  public boolean isReleaseDue(long nowMs) {
    return hasKeys()
        && releasedEpoch < ContentKey.MAX_EPOCH
        && nowMs - releasedAtMs >= KeySchedule.ACTIVATION_DELAY_MS
        && (expiryMs != NO_EXPIRY
            || (keyUsed && nowMs - releasedAtMs >= KeySchedule.MAX_KEY_AGE_MS));
  }

  /** Returns what an edge at log index {@code position} lacks, or null if nothing. */
  public @Nullable AccessUpdate findUpdateAfter(int position, long incarnationId) {
    if (revocationsByLogIndex.higherKey(position) == null) {
      return null;
    }
    return new AccessUpdate(
        incarnationId,
        tickets.getMatchId(),
        getKey(releasedEpoch),
        revocationsByLogIndex.tailMap(position, false).values().stream()
            .flatMap(List::stream)
            .toList());
  }
}
