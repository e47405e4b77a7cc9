package org.gareplay.protocol.phone.link;

import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.radio.SpareAirtime;
import org.gareplay.protocol.time.Times;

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

  /** Honest phones exceed the budget only by what they do not hear, and far less often. */
  private static final int MAX_EXCESS_RATE = 20;

  /**
   * Beside flooding senders, a phone's requests are this far apart. At a quarter of {@link
   * #MAX_EXCESS_RATE}, its neighbours keep counting them.
   */
  private static final long FLOODED_INTERVAL_US = 4 * 1_000_000 / MAX_EXCESS_RATE;

  /** A count of requests that drains at the granted rate. */
  private final class RequestCounter {
    private double usedCount;
    private long updatedAtUs;

    boolean hasRoom() {
      return getUsedCount() < BURST_COUNT;
    }

    void addRequest() {
      usedCount = Math.min(2 * BURST_COUNT, getUsedCount() + 1);
      updatedAtUs = timer.getNowUs();
    }

    private double getUsedCount() {
      return Math.max(0, usedCount - getRequestRate() * (timer.getNowUs() - updatedAtUs) / 1e6);
    }
  }

  private final LocalTimer timer;
  private final RequestCounter allRequests = new RequestCounter();
  private final RequestCounter requestsWithoutFloods = new RequestCounter();
  private final FloodDetector excessRequests = new FloodDetector(MAX_EXCESS_RATE);
  private SpareAirtime granted = SpareAirtime.UNLIMITED;
  private double minShare;
  private long requestedAtUs = Times.NEVER_US;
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
    return !isClosed()
        && (allRequests.hasRoom()
            || (requestsWithoutFloods.hasRoom()
                && timer.getNowUs() - requestedAtUs >= FLOODED_INTERVAL_US));
  }

  /**
   * Counts an overheard request. A run from one sender counts once, and a flooding sender only
   * slows this phone's requests, so that a few phones cannot silence the others.
   */
  public void onRequestOverheard(int senderId) {
    boolean flooding = excessRequests.isFlooding(timer.getNowUs(), senderId);
    if (flooding || isClosed() || !allRequests.hasRoom()) {
      excessRequests.countRequest(timer.getNowUs(), senderId);
    }
    if (senderId != lastSenderId) {
      lastSenderId = senderId;
      allRequests.addRequest();
      if (!flooding) {
        requestsWithoutFloods.addRequest();
      }
    }
  }

  /** Counts a request of this phone, which ends the run of the previous sender. */
  public void countRequest() {
    lastSenderId = -1;
    requestedAtUs = timer.getNowUs();
    allRequests.addRequest();
    requestsWithoutFloods.addRequest();
  }

  private double getRequestRate() {
    return MAX_REQUEST_RATE * Math.max(getSpareShare(), minShare);
  }
}
