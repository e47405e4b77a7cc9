package org.gareplay.server.transport;

import io.netty.channel.Channel;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the unsent bytes of many channels together, which Netty's water marks limit only one by
 * one. The channels with the longest queues are closed first. Thread-safe.
 */
final class WriteBudget {
  /** The queues are summed whenever this share of the limit has been written. */
  private static final int CHECKS_PER_LIMIT = 16;

  private record Backlog(Channel channel, long byteCount) {}

  private final long limitBytes;
  private final Set<Channel> channels = ConcurrentHashMap.newKeySet();
  private final AtomicLong uncheckedBytes = new AtomicLong();

  WriteBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  void addChannel(Channel channel) {
    channels.add(channel);
    var unused = channel.closeFuture().addListener(closed -> channels.remove(channel));
  }

  void onWrite(int byteCount) {
    if (uncheckedBytes.addAndGet(byteCount) < limitBytes / CHECKS_PER_LIMIT) {
      return;
    }
    uncheckedBytes.set(0);
    List<Backlog> backlogs =
        channels.stream()
            .map(WriteBudget::measureBacklog)
            .sorted(Comparator.comparingLong(Backlog::byteCount))
            .toList();
    long totalBytes = 0;
    for (Backlog backlog : backlogs) {
      totalBytes += backlog.byteCount;
      if (totalBytes > limitBytes) {
        var unused = backlog.channel.close();
      }
    }
  }

  private static Backlog measureBacklog(Channel channel) {
    long capacityBytes = channel.config().getWriteBufferHighWaterMark();
    return new Backlog(channel, Math.max(0, capacityBytes - channel.bytesBeforeUnwritable()));
  }
}
