package org.gareplay.protocol.phone;

import java.util.Map;

/**
 * A snapshot for dashboards and tests.
 *
 * @param block the cluster that the phone belongs to now
 * @param protocolTimeUs the clock of the phone's turns: match time less about one downlink delay
 * @param counters event counts by name, such as dropped frames by cause
 * @param mobileBytes what counts against {@link DutyLimits#maxMobileBytes}
 */
public record PhoneStatus(
    boolean enrolled,
    boolean head,
    int block,
    long protocolTimeUs,
    Map<String, Long> counters,
    long mobileBytes) {
  /** Describes a phone that does not count its mobile data. */
  public PhoneStatus(
      boolean enrolled, boolean head, int block, long protocolTimeUs, Map<String, Long> counters) {
    this(enrolled, head, block, protocolTimeUs, counters, 0);
  }
}
