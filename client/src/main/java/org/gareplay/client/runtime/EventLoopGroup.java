package org.gareplay.client.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The event loops that the phones of one process share. All phones complete a generation at nearly
 * the same time, so a phone that is transmitting moves to a sender loop, where its turns do not
 * wait for the decoding of a hundred others.
 */
public final class EventLoopGroup implements AutoCloseable {
  final EventLoop memberLoop;

  /** Handles the tower messages of members, ahead of their frames. */
  final EventLoop towerLoop;

  private final List<EventLoop> senderLoops = new ArrayList<>();
  private final AtomicInteger selectionCount = new AtomicInteger();

  /** With a {@code memberThreadCount} of 0, members run on the first sender loop. */
  public EventLoopGroup(int senderLoopCount, int memberThreadCount) {
    while (senderLoops.size() < senderLoopCount) {
      senderLoops.add(new EventLoop("sender"));
    }
    if (memberThreadCount == 0) {
      memberLoop = senderLoops.get(0);
      towerLoop = memberLoop;
    } else {
      memberLoop = new EventLoop("member", memberThreadCount, Thread.MIN_PRIORITY);
      towerLoop = new EventLoop("tower");
    }
  }

  EventLoop selectSenderLoop() {
    return senderLoops.get(Math.floorMod(selectionCount.getAndIncrement(), senderLoops.size()));
  }

  @Override
  public void close() {
    senderLoops.forEach(EventLoop::close);
    memberLoop.close();
    towerLoop.close();
  }
}
