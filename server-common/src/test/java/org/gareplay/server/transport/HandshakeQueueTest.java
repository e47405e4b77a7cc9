package org.gareplay.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.TooLongFrameException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandshakeQueueTest {
  /** Provides an event loop in virtual time. */
  private final EmbeddedChannel clock = new EmbeddedChannel();

  private final List<EmbeddedChannel> channels = new ArrayList<>();
  private final List<Integer> admittedIndexes = new ArrayList<>();
  private long inputLagUs = 100_000;
  private final HandshakeQueue queue = new HandshakeQueue(clock.eventLoop(), () -> inputLagUs);

  @BeforeEach
  void freezeTime() {
    clock.freezeTime();
  }

  @AfterEach
  void closeChannels() {
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
  }

  @ParameterizedTest
  @CsvSource({"0, 300", "20000, 100", "40000, 50", "9000000, 20"})
  void admitsMoreSlowlyTheLongerInputWaits(long lagUs, int expectedCount) {
    inputLagUs = lagUs;
    sendHellos(300);
    runMilliseconds(100);

    assertThat(admittedIndexes).hasSize(expectedCount).isSorted();
  }

  @Test
  void spendsNoTurnOnClosedOrSilentConnections() {
    openChannel();
    sendHellos(3);
    channels.get(1).finishAndReleaseAll();
    channels.get(2).finishAndReleaseAll();
    runMilliseconds(5);

    assertThat(admittedIndexes).containsExactly(3);
  }

  @Test
  void passesOnTheInputThatItHasKept() {
    EmbeddedChannel channel = openChannel();
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {1}));
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {2}));
    assertThat(channel.inboundMessages()).isEmpty();
    runMilliseconds(10);

    assertThat(ByteBufUtil.getBytes((ByteBuf) channel.inboundMessages().element()))
        .containsExactly(1, 2);
  }

  @Test
  void reportsABacklogUntilItHasDrained() {
    sendHellos(201);
    assertThat(queue.hasBacklog()).isTrue();

    runMilliseconds(10);
    assertThat(queue.hasBacklog()).isFalse();
  }

  @Test
  void refusesToKeepMoreThanAHello() {
    EmbeddedChannel channel = openChannel();

    assertThatThrownBy(() -> channel.writeInbound(Unpooled.wrappedBuffer(new byte[8193])))
        .isInstanceOf(TooLongFrameException.class);
  }

  private EmbeddedChannel openChannel() {
    int index = channels.size();
    EmbeddedChannel channel =
        new EmbeddedChannel(
            queue.createHandler(
                () -> {
                  admittedIndexes.add(index);
                  return new ChannelInboundHandlerAdapter();
                }));
    channels.add(channel);
    return channel;
  }

  private void sendHellos(int count) {
    for (int index = 0; index < count; index++) {
      openChannel().writeInbound(Unpooled.wrappedBuffer(new byte[1]));
    }
  }

  private void runMilliseconds(int count) {
    for (int index = 0; index < count; index++) {
      clock.advanceTimeBy(1, TimeUnit.MILLISECONDS);
      clock.runPendingTasks();
    }
  }
}
