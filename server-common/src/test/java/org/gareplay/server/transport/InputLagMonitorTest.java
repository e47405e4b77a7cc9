package org.gareplay.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class InputLagMonitorTest {
  private final EventLoop consumer = EventLoops.createEventLoop("consumer");
  private final EventLoopGroup workers = EventLoops.createGroup("worker", 2);
  private final InputLagMonitor monitor = new InputLagMonitor(consumer, workers);
  private final Semaphore workerPermit = new Semaphore(0);

  @AfterEach
  void stopThreads() {
    workerPermit.release();
    EventLoops.stopEventLoop(workers);
    EventLoops.stopEventLoop(consumer);
  }

  @Test
  void reportsLagWhileOneWorkerIsBlocked() throws Exception {
    workers.execute(workerPermit::acquireUninterruptibly);
    while (!workerPermit.hasQueuedThreads()) {
      Thread.sleep(5);
    }
    Thread.sleep(300);
    assertThat(readLagUs()).isGreaterThan(250_000);

    workerPermit.release();
    while (readLagUs() > 0) {
      Thread.sleep(5);
    }
  }

  private long readLagUs() throws Exception {
    return consumer.submit(monitor::getLagUs).get();
  }
}
