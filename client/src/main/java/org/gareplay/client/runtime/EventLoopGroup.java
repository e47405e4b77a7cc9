package org.gareplay.client.runtime;

/**
 * The event loops that the phones of one process share. All phones complete a generation at nearly
 * the same time, so a phone that is transmitting moves to the sender loop, where its turns do not
 * wait for the decoding of a hundred others.
 */
public final class EventLoopGroup implements AutoCloseable {
  private final EventLoop senderLoop;
  private final EventLoop receiverLoop;

  /** With a {@code receiverThreadCount} of 0, all phones stay on the sender loop. */
  public EventLoopGroup(int senderThreadCount, int receiverThreadCount) {
    senderLoop = new EventLoop("sender", senderThreadCount, Thread.NORM_PRIORITY);
    receiverLoop =
        receiverThreadCount == 0
            ? senderLoop
            : new EventLoop("member", receiverThreadCount, Thread.MIN_PRIORITY);
  }

  EventLoop selectLoop(boolean sender) {
    return sender ? senderLoop : receiverLoop;
  }

  @Override
  public void close() {
    senderLoop.close();
    receiverLoop.close();
  }
}
