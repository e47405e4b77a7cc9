package org.gareplay.protocol.phone.link;

import org.gareplay.protocol.phone.ChecksummedEntry;
import org.gareplay.protocol.phone.ContentStore;
import org.gareplay.protocol.phone.DutyLimits;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/** Compares the battery and the mobile data used with the fan's limits. */
public final class DutyBudget {
  private static final long CONTENT_ID = Long.MIN_VALUE + 1;
  private static final long SAVE_INTERVAL_US = 2_000_000;

  private final PhoneHost host;
  private final ChecksummedEntry entry;
  private DutyLimits limits = DutyLimits.DEFAULT;
  private boolean ticketRejected;
  private long mobileBytes;

  /**
   * The mobile data until the last {@link #saveIfDue}, which counts only in the match {@link
   * #earlierMatchId}.
   */
  private long earlierBytes;

  private long earlierMatchId;
  private long saveDueUs = Times.NEVER_US;

  public DutyBudget(PhoneHost host, ContentStore store) {
    this.host = host;
    entry = new ChecksummedEntry(store, CONTENT_ID);
    try {
      WireReader reader = new WireReader(entry.readBody());
      earlierMatchId = reader.readInt64();
      earlierBytes = reader.readInt64();
    } catch (MalformedMessageException e) {
      entry.removeEntry();
    }
  }

  /** Saves the mobile data used, once {@code matchId} is known and so not 0. */
  public void saveIfDue(long nowUs, long matchId) {
    if (matchId == 0) {
      return;
    }
    boolean sameMatch = ((matchId ^ earlierMatchId) & Directory.ORIGINAL_MATCH_MASK) == 0;
    earlierBytes = (sameMatch ? earlierBytes : 0) + mobileBytes;
    earlierMatchId = matchId;
    mobileBytes = 0;
    if (nowUs >= saveDueUs) {
      saveDueUs = nowUs + SAVE_INTERVAL_US;
      entry.writeBody(new WireWriter().writeInt64(matchId).writeInt64(earlierBytes).toByteArray());
    }
  }

  public void setLimits(DutyLimits limits) {
    this.limits = limits;
  }

  /** A rejected phone declines duty, also at a stale edge that still accepts its ticket. */
  public void setTicketRejected(boolean rejected) {
    ticketRejected = rejected;
  }

  public void addMobileBytes(int byteCount) {
    mobileBytes += byteCount;
  }

  public long getMobileBytes() {
    return earlierBytes + mobileBytes;
  }

  public int getBatteryPercent() {
    return (int) (100 * host.getBatteryLevel());
  }

  public boolean isHeadDutyAllowed() {
    return !ticketRejected
        && limits.headDutyAllowed()
        && host.getBatteryLevel() >= limits.minBatteryLevel()
        && hasMobileData();
  }

  public boolean hasSpareBattery() {
    return host.getBatteryLevel()
        >= Math.max(limits.minBatteryLevel(), UplinkMessage.Status.LOW_BATTERY_PERCENT / 100.0);
  }

  public boolean hasMobileData() {
    return getMobileBytes() < limits.maxMobileBytes();
  }
}
