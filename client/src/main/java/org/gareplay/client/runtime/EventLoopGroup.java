package org.gareplay.client.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The event loops that the phones of one process share. A phone stays on one member loop, so that
 * its state stays in one core's cache. All phones complete a generation at nearly the same time, so
 * a phone that is transmitting moves to a sender loop, where its turns do not wait for the decoding
 * of a hundred others.
 */
public final class EventLoopGroup implements AutoCloseable {
  private static final class Pool {
    final List<EventLoop> loops = new ArrayList<>();
    final AtomicInteger selectionCount = new AtomicInteger();

    Pool(String name, int loopCount, int priority) {
      while (loops.size() < loopCount) {
        loops.add(new EventLoop(name, priority));
      }
    }

    EventLoop selectLoop() {
      return loops.get(Math.floorMod(selectionCount.getAndIncrement(), loops.size()));
    }
  }

  private final Pool senderPool;
  private final Pool memberPool;
  private final Pool towerPool;

  /** With a {@code memberLoopCount} of 0, everything runs on the sender loops. */
  public EventLoopGroup(int senderLoopCount, int memberLoopCount) {
    senderPool = new Pool("sender", senderLoopCount, Thread.NORM_PRIORITY);
    boolean shared = memberLoopCount == 0;
    memberPool = shared ? senderPool : new Pool("member", memberLoopCount, Thread.MIN_PRIORITY);
    towerPool = shared ? senderPool : new Pool("member-tower", 1, Thread.NORM_PRIORITY);
  }

  EventLoop selectSenderLoop() {
    return senderPool.selectLoop();
  }

  EventLoop selectMemberLoop() {
    return memberPool.selectLoop();
  }

  /** Returns the loop for the tower messages of members. */
  EventLoop selectTowerLoop() {
    return towerPool.selectLoop();
  }

  @Override
  public void close() {
    for (Pool pool : new Pool[] {senderPool, memberPool, towerPool}) {
      pool.loops.forEach(EventLoop::close);
    }
  }
}
