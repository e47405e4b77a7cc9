package org.gareplay.protocol.phone.link;

import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.radio.SpareAirtime;

/**
 * Limits the frames outside the turns to the airtime that the coordinator grants. Each phone counts
 * the requests that it hears as well as its own, so their rate does not grow with the crowd.
 *
 * <p>Addresses are not authenticated, so a sender can exceed the budget as if it were a crowd.
 * Requests beyond the budget therefore earn each phone that hears them a share of as many.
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

  /** Honest phones exceed the budget only by what they do not hear, and far less often. */
  private static final int MAX_EXCESS_RATE = 20;

  /** The assumed crowd. With fewer phones, each gets less than its share of the excess. */
  private static final int PHONES_PER_BLOCK = 100;

  /** Excess requests earn credit up to this multiple of the budget, which bounds a larger crowd. */
  private static final double MAX_CREDITED_FACTOR = 1.25;

  private final LocalTimer timer;
  private final Locality locality;
  private final FloodDetector excessRequests = new FloodDetector(MAX_EXCESS_RATE);
  private SpareAirtime granted = SpareAirtime.UNLIMITED;
  private double minShare;
  private double usedCount;
  private long updatedAtUs;
  private int lastSenderId = -1;

  /** At 1, this phone may send one request although the budget is spent. */
  private double credit;

  private long creditedAtUs;

  public ContentionBudget(LocalTimer timer, Locality locality) {
    this.timer = timer;
    this.locality = locality;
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
    return !isClosed() && (credit >= 1 || !isSpent());
  }

  private boolean isSpent() {
    return getUsedCount() >= BURST_COUNT;
  }

  /**
   * Counts an overheard request. A run from one sender counts once, and a flooding sender not at
   * all, so that a few phones cannot silence the others.
   */
  public void onRequestOverheard(int senderId) {
    boolean flooding = excessRequests.isFlooding(timer.getNowUs(), senderId);
    if (flooding || isClosed() || isSpent()) {
      excessRequests.countRequest(timer.getNowUs(), senderId);
    }
    if (!flooding && senderId != lastSenderId) {
      updateCredit();
      incrementUsedCount();
      lastSenderId = senderId;
    }
  }

  private void updateCredit() {
    if (isSpent()) {
      double maxCount =
          MAX_CREDITED_FACTOR * getRequestRate() * (timer.getNowUs() - creditedAtUs) / 1e6;
      credit += Math.min(1, maxCount) / (PHONES_PER_BLOCK * locality.getNearbyBlockCount());
      creditedAtUs = timer.getNowUs();
    }
  }

  /** Counts a request of this phone, which ends the run of the previous sender. */
  public void countRequest() {
    lastSenderId = -1;
    credit = 0;
    incrementUsedCount();
  }

  private void incrementUsedCount() {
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
