package org.gareplay.emulator.simulate;

import org.gareplay.emulator.channel.Channel;

/** The receivers of all interferers, which they need for carrier sense. */
final class InterfererTask extends WindowTask {
  private final Channel channel;

  InterfererTask(Channel channel) {
    this.channel = channel;
  }

  @Override
  void runWindow(long startUs, long endUs) {
    channel.updateInterferers();
  }
}
