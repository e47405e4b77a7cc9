package org.gareplay.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteBudgetTest {
  @Test
  void shouldCloseTheChannelsWithTheLongestQueuesUntilTheRestFit() {
    WriteBudget budget = new WriteBudget(50_000);
    List<Channel> channels = new ArrayList<>();
    for (int byteCount : List.of(30_000, 1000, 15_000, 25_000, 5000)) {
      Channel channel = new EmbeddedChannel();
      channels.add(channel);
      budget.addChannel(channel);
      var unused = channel.write(Unpooled.wrappedBuffer(new byte[byteCount]));
      budget.onWrite(byteCount);
    }

    assertThat(channels).map(Channel::isOpen).containsExactly(false, true, true, true, true);
  }
}
