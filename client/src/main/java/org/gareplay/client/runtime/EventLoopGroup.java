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
  private final List<EventLoop> receiverLoops = new ArrayList<>();
  private final List<EventLoop> senderLoops = new ArrayList<>();
  private final AtomicInteger phoneCount = new AtomicInteger();

  /** With a {@code senderLoopCount} of 0, each phone stays on its receiver loop. */
  public EventLoopGroup(int receiverLoopCount, int senderLoopCount) {
    for (int index = 0; index < receiverLoopCount; index++) {
      receiverLoops.add(new EventLoop("phone-" + index));
    }
    if (senderLoopCount > 0) {
      receiverLoops.forEach(EventLoop::lowerPriority);
    }
    for (int index = 0; index < senderLoopCount; index++) {
      senderLoops.add(new EventLoop("sender-" + index));
    }
  }

  int allocatePhoneIndex() {
    return phoneCount.getAndIncrement();
  }

  EventLoop selectLoop(int phoneIndex, boolean sender) {
    List<EventLoop> loops = sender && !senderLoops.isEmpty() ? senderLoops : receiverLoops;
    return loops.get(phoneIndex % loops.size());
  }

  @Override
  public void close() {
    receiverLoops.forEach(EventLoop::close);
    senderLoops.forEach(EventLoop::close);
  }
}
