package org.gareplay.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MessageBatcherTest {
  private final EmbeddedChannel loopOwner = new EmbeddedChannel();
  private final EmbeddedChannel firstChannel = new EmbeddedChannel(new FrameEncoder());
  private final EmbeddedChannel secondChannel = new EmbeddedChannel(new FrameEncoder());
  private final Connection first = new Connection(1, firstChannel, null);
  private final Connection second = new Connection(2, secondChannel, null);
  private final MessageBatcher batcher = new MessageBatcher(loopOwner.eventLoop());

  @Test
  void writesInterleavedMessagesOfOneConnectionAsOneBuffer() {
    addMessage(first, 1);
    addMessage(first, 2);
    addMessage(second, 3);
    addMessage(first, 4);
    loopOwner.runPendingTasks();

    assertThat(readBuffers(firstChannel)).containsExactly("000000010100000001020000000104");
    assertThat(readBuffers(secondChannel)).containsExactly("0000000103");
  }

  @Test
  void flushesEachLoneMessageWithoutFurtherInput() {
    for (int value = 1; value <= 2; value++) {
      addMessage(first, value);
      loopOwner.runPendingTasks();

      assertThat(readBuffers(firstChannel)).containsExactly("000000010" + value);
    }
  }

  @Test
  void boundsTheMessageCountOfABuffer() {
    for (int value = 0; value < 17; value++) {
      addMessage(first, value);
    }
    loopOwner.runPendingTasks();

    assertThat(readBuffers(firstChannel)).hasSize(2).endsWith("0000000110");
  }

  @Test
  void addsLaterMessagesToWriteThatStillWaitsForIoThread() {
    for (int value = 1; value <= 2; value++) {
      addMessage(first, value);
      loopOwner.runPendingTasks();
    }

    assertThat(readBuffers(firstChannel)).containsExactly("00000001010000000102");
  }

  @Test
  void startsWritingBeforeLongBurstEnds() {
    addMessage(first, 1);
    for (int id = 3; id < 100; id++) {
      addMessage(new Connection(id, secondChannel, null), id);
    }

    assertThat(readBuffers(firstChannel)).containsExactly("0000000101");
  }

  private void addMessage(Connection connection, int value) {
    batcher.addMessage(connection, new OutboundMessage(1, output -> output.put((byte) value)));
  }

  private static List<String> readBuffers(EmbeddedChannel channel) {
    channel.runPendingTasks();
    List<String> buffers = new ArrayList<>();
    for (ByteBuf buffer = channel.readOutbound(); buffer != null; buffer = channel.readOutbound()) {
      buffers.add(ByteBufUtil.hexDump(buffer));
      buffer.release();
    }
    return buffers;
  }
}
