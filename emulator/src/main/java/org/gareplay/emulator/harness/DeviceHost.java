package org.gareplay.emulator.harness;

import org.gareplay.emulator.plugin.ProtocolPlugin;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.jspecify.annotations.Nullable;

/**
 * The device as the protocol sees it: the driver's links, the battery and any {@link Adversary}.
 */
final class DeviceHost implements PhoneHost {
  final PhoneHost links;
  double batteryLevel;
  @Nullable Adversary adversary;
  boolean isWithholding;

  private final ProtocolPlugin plugin;

  DeviceHost(ProtocolPlugin plugin, PhoneHost links, double batteryLevel) {
    this.plugin = plugin;
    this.links = links;
    this.batteryLevel = batteryLevel;
  }

  @Override
  public RadioProfile getRadioProfile() {
    return links.getRadioProfile();
  }

  @Override
  public void sendFrame(byte[] frame, Rate rate, int powerDbm) {
    if (isWithholding && plugin.countControlBytes(frame) < frame.length) {
      return;
    }
    byte[] sent = adversary == null ? frame : adversary.tamperFrame(frame);
    if (sent != null) {
      links.sendFrame(sent, rate, powerDbm);
    }
  }

  @Override
  public int getQueuedFrameCount() {
    return links.getQueuedFrameCount();
  }

  @Override
  public void sendToEdge(int edgeId, byte[] message) {
    links.sendToEdge(edgeId, adversary == null ? message : adversary.tamperUplink(message));
  }

  @Override
  public double getBatteryLevel() {
    return batteryLevel;
  }
}
