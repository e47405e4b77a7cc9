package org.gareplay.protocol.phone.link;

import org.gareplay.protocol.time.Times;
import java.util.HashMap;
import java.util.Map;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.radio.SpareAirtime;

/**
 * Limits the frames outside the turns to the airtime that the coordinator grants. Each phone counts
 * the requests that it hears as well as its own, so their rate does not grow with the crowd.
 */
public final class ContentionBudget {
  /**
   * Requests per second on an idle channel. At 100 microseconds each, they take 3 % of the time.
   */
  private static final double MAX_REQUEST_RATE = 300;

  /** A phone that heads do not reach disturbs none, and always has this share of that rate. */
  private static final double UNREACHED_SHARE = 0.4;

  /** A phone that no edge can top up has this share on any channel. */
  private static final double UNCONNECTED_SHARE = 0.05;

  /** The requests that may follow each other without a pause: two for each head of a block. */
  private static final double BURST_COUNT = 10;

  /** A sender's count of requests beyond the budget halves at this interval. */
  private static final long EXCESS_HALF_LIFE_US = 1_000_000;

  /** Honest phones exceed the budget only by what they do not hear, and far less often. */
  private static final int MAX_EXCESS_COUNT = 20;

  private static final int MAX_EXCESS_SENDER_COUNT = 64;

  private final LocalTimer timer;
  private final Map<Integer, Integer> excessCountsBySenderId = new HashMap<>();
  private long halvedAtUs = Times.NEVER_US;
  private SpareAirtime granted = SpareAirtime.UNLIMITED;
  private double minShare;
  private double usedCount;
  private long updatedAtUs;
  private int lastSenderId = -1;

  public ContentionBudget(LocalTimer timer) {
    this.timer = timer;
  }

  public void setGranted(SpareAirtime granted) {
    this.granted = granted;
  }

  public SpareAirtime getGranted() {
    return granted;
  }

  /** Sets whether heads reach this phone, and whether it reaches an edge. */
  public void setSources(boolean reached, boolean connected) {
    minShare = !reached ? UNREACHED_SHARE : connected ? 0 : UNCONNECTED_SHARE;
  }

  /** Returns the share of the time that neighbours may take to repair. */
  public double getSpareShare() {
    return granted.contentionPercent() / 100.0;
  }

  /** Returns whether this phone leaves the channel to the heads. */
  public boolean isClosed() {
    return getRequestRate() == 0;
  }

  /** Returns whether a request may be sent now. */
  public boolean hasRoom() {
    return !isClosed() && getUsedCount() < BURST_COUNT;
  }

  /**
   * Counts an overheard request. A run from one sender counts once, and a flooding sender not at
   * all, so that a few phones cannot silence the others.
   */
  public void onRequestOverheard(int senderId) {
    if (!recordExcess(senderId) && senderId != lastSenderId) {
      countRequest();
      lastSenderId = senderId;
    }
  }

  /** Notes a request beyond the budget, and returns whether its sender keeps disregarding that. */
  private boolean recordExcess(int senderId) {
    if (timer.getNowUs() - halvedAtUs > EXCESS_HALF_LIFE_US) {
      halvedAtUs = timer.getNowUs();
      excessCountsBySenderId.replaceAll((id, count) -> count / 2);
      excessCountsBySenderId.values().removeIf(count -> count == 0);
    }
    int count = excessCountsBySenderId.getOrDefault(senderId, 0);
    boolean flooding = count > MAX_EXCESS_COUNT;
    if ((flooding || !hasRoom())
        && (count > 0 || excessCountsBySenderId.size() < MAX_EXCESS_SENDER_COUNT)) {
      excessCountsBySenderId.put(senderId, count + 1);
    }
    return flooding;
  }

  /** Counts a request, which ends the run of the previous sender. */
  public void countRequest() {
    lastSenderId = -1;
    usedCount = Math.min(2 * BURST_COUNT, getUsedCount() + 1);
    updatedAtUs = timer.getNowUs();
  }

  private double getUsedCount() {
    return Math.max(0, usedCount - getRequestRate() * (timer.getNowUs() - updatedAtUs) / 1e6);
  }

  private double getRequestRate() {
    return MAX_REQUEST_RATE * Math.max(getSpareShare(), minShare);
  }
}
