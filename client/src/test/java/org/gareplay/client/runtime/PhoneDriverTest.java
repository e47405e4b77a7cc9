package org.gareplay.client.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.gareplay.client.Radio;
import org.gareplay.protocol.phone.FrameCoalescing;
import org.gareplay.protocol.phone.PhoneNode;
import org.gareplay.protocol.radio.EncodedFrame;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The driver's batches. The test moves the phone's clock. */
@Timeout(30)
class PhoneDriverTest {
  private static final FrameBody BEACON = new FrameBody.Beacon(true, 1, 1);

  private final AtomicLong clockUs = new AtomicLong();
  private final BlockingQueue<Integer> senderIds = new LinkedBlockingQueue<>();
  private final CompletableFuture<Radio.Receiver> receiver = new CompletableFuture<>();
  private final EventLoopGroup loops = new EventLoopGroup(1, 0);
  private final PhoneDriver driver =
      new PhoneDriver(
          loops,
          new Device(
              createProxy(
                  Radio.class,
                  (proxy, method, arguments) ->
                      method.getName().equals("start")
                          && receiver.complete((Radio.Receiver) arguments[0])),
              createProxy(TowerLink.class, (proxy, method, arguments) -> true),
              () -> 1,
              timeNs -> clockUs.get()),
          new PhoneDriver.Monitor() {},
          host ->
              createProxy(
                  PhoneNode.class,
                  (proxy, method, arguments) ->
                      switch (method.getName()) {
                        case "getNextTimerUs" -> Long.MAX_VALUE;
                        case "getFrameCoalescing" -> FrameCoalescing.CONTENT;
                        case "onRadioFrame" ->
                            senderIds.add(((EncodedFrame) arguments[2]).parseFrame().senderId());
                        default -> true;
                      }));

  @AfterEach
  void closeDriver() {
    driver.close();
    loops.close();
  }

  @Test
  void heldFrames_arriveInOrderWithoutFurtherInput() throws InterruptedException {
    for (int senderId = 0; senderId < 30; senderId += 3) {
      receiveFrame(senderId);
      receiveFrame(senderId + 1);
      receiveFrame(senderId + 2);
      assertThat(List.of(senderIds.take(), senderIds.take(), senderIds.take()))
          .containsExactly(senderId, senderId + 1, senderId + 2);
      clockUs.addAndGet(senderId % 2 * FrameCoalescing.INTERVAL_US);
    }
  }

  @Test
  void consecutiveFrames_wakeTheNodeOncePerInterval() throws InterruptedException {
    int frameCount = 20;
    long startNs = System.nanoTime();
    for (int senderId = 1; senderId <= frameCount; senderId++) {
      synchronized (driver) { // The previous batch has ended.
        receiveFrame(senderId);
      }
      assertThat(senderIds.take()).isEqualTo(senderId);
    }
    assertThat(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNs))
        .isGreaterThan((frameCount - 2) * FrameCoalescing.INTERVAL_US);
  }

  private void receiveFrame(int senderId) {
    receiver.join().onFrame(new Frame(senderId, 0, true, 0, 0, BEACON).toBytes(), -60, 0);
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
