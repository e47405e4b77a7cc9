package org.gareplay.protocol.phone.link;

import org.gareplay.protocol.phone.DutyLimits;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.tower.UplinkMessage;

/** Compares the battery and the mobile data used with the fan's limits. */
public final class DutyBudget {
  private final PhoneHost host;
  private DutyLimits limits = DutyLimits.DEFAULT;
  private long mobileBytes;

  public DutyBudget(PhoneHost host) {
    this.host = host;
  }

  public void setLimits(DutyLimits limits) {
    this.limits = limits;
  }

  public void addMobileBytes(int byteCount) {
    mobileBytes += byteCount;
  }

  public int getBatteryPercent() {
    return (int) (100 * host.getBatteryLevel());
  }

  public boolean isHeadDutyAllowed() {
    return limits.headDutyAllowed()
        && host.getBatteryLevel() >= limits.minBatteryLevel()
        && hasMobileData();
  }

  public boolean hasSpareBattery() {
    return host.getBatteryLevel()
        >= Math.max(limits.minBatteryLevel(), UplinkMessage.Status.LOW_BATTERY_PERCENT / 100.0);
  }

  public boolean hasMobileData() {
    return mobileBytes < limits.maxMobileBytes();
  }
}
