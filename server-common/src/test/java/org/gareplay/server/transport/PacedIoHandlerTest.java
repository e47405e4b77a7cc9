package org.gareplay.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacedIoHandlerTest {
  /** An event loop that always has tasks. */
  private static final IoHandlerContext BUSY_LOOP =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return false;
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
          return 0;
        }

        @Override
        public long deadlineNanos() {
          return -1;
        }
      };

  private final List<Long> pollTimesNs = new ArrayList<>();

  @Test
  void pollsBusySocketsAtMostOncePerMillisecond() {
    IoHandler handler = createHandler(1);
    while (pollTimesNs.size() < 11) {
      handler.run(BUSY_LOOP);
    }

    assertThat(pollTimesNs.get(10) - pollTimesNs.get(0)).isGreaterThanOrEqualTo(10_000_000);
  }

  @Test
  void pollsIdleSocketsInEveryRun() {
    IoHandler handler = createHandler(0);
    for (int run = 0; run < 100; run++) {
      handler.run(BUSY_LOOP);
    }

    assertThat(pollTimesNs).hasSize(100);
  }

  private IoHandler createHandler(int readyCount) {
    return new PacedIoHandler(
        new IoHandler() {
          @Override
          public int run(IoHandlerContext context) {
            pollTimesNs.add(System.nanoTime());
            return readyCount;
          }

          @Override
          public IoRegistration register(IoHandle handle) {
            throw new UnsupportedOperationException("the test has no channels");
          }

          @Override
          public void wakeup() {}

          @Override
          public boolean isCompatible(Class<? extends IoHandle> handleType) {
            return false;
          }
        });
  }
}
