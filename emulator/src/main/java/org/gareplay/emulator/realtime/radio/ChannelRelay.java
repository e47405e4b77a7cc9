package org.gareplay.emulator.realtime.radio;

import org.gareplay.emulator.channel.Channel;
import org.gareplay.emulator.channel.Frame;
import org.gareplay.emulator.channel.TransmitListener;
import org.gareplay.emulator.plugin.ProtocolPlugin;

/** Moves frames between a {@link RadioServer} and the channel model, one window at a time. */
public final class ChannelRelay {
  private final RadioServer radio;
  private final Channel channel;
  private final ProtocolPlugin plugin;
  private final long epochNs;
  private final LagCounter frameLag;

  /** Creates a relay for a channel whose time 0 is {@code epochNs} on {@link System#nanoTime}. */
  public ChannelRelay(RadioServer radio, Channel channel, ProtocolPlugin plugin, long epochNs) {
    this.radio = radio;
    this.channel = channel;
    this.plugin = plugin;
    this.epochNs = epochNs;
    frameLag = new LagCounter(0);
  }

  /** Returns by how much frames arrived after the channel had passed their time. */
  public LagCounter getFrameLag() {
    return frameLag;
  }

  public void runWindow(long endUs, TransmitListener listener) {
    for (SentFrame sent = radio.pollFrame(); sent != null; sent = radio.pollFrame()) {
      long sentAtUs = (sent.sentAtNs() - epochNs) / 1000;
      frameLag.recordLag(channel.getTimeUs() - sentAtUs - radio.getTiming().hostLatencyUs());
      byte[] payload = sent.payload();
      channel.send(
          sent.phone(),
          sentAtUs,
          new Frame(
              payload,
              payload.length,
              plugin.countControlBytes(payload),
              sent.rate(),
              sent.powerDbm(),
              sent));
    }
    channel.advanceTo(
        endUs,
        (sender, startUs, frame) -> {
          listener.onTransmit(sender, startUs, frame);
          if (frame.attachment() instanceof SentFrame sent) {
            radio.addTransmission(sent, epochNs + 1000 * startUs);
          }
        });
    for (int partition = 0; partition < channel.getPartitionCount(); partition++) {
      channel.deliverFrames(
          partition,
          (receiver, timeUs, frame, rssiDbm) ->
              radio.addReception(receiver, epochNs + 1000 * timeUs, frame.payload(), rssiDbm));
    }
    radio.flushBatches(epochNs + 1000 * endUs);
  }
}
