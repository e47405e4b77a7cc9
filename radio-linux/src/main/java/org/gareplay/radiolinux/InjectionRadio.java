package org.gareplay.radiolinux;

import java.io.IOException;
import java.net.URI;
import java.security.SecureRandom;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gareplay.client.Radio;
import org.gareplay.client.runtime.Threads;
import org.gareplay.client.runtime.TransmitQueue;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Radio} on a Linux Wi-Fi interface in monitor mode. It selects each frame's rate and
 * reads its signal strength. Linux sets the power only per interface, and cannot inject an A-MPDU,
 * so an aggregate is one long 802.11 frame.
 */
public final class InjectionRadio implements Radio {
  private static final Logger LOGGER = LoggerFactory.getLogger(InjectionRadio.class);
  private static final Pattern RADIO_URI = Pattern.compile("wifi://(\\w[\\w.-]{0,14})");

  private final String interfaceName;
  private final RadioProfile profile;
  private final PacketSocket socket;
  private final MacFraming framing = new MacFraming(new SecureRandom());
  private final TransmitQueue transmitQueue;
  private volatile boolean closed;

  private InjectionRadio(String interfaceName, RadioProfile channel) throws IOException {
    this.interfaceName = interfaceName;
    MonitorInterface monitor = MonitorInterface.readInterface(interfaceName, channel);
    profile = monitor.profile();
    socket = new PacketSocket(monitor.index());
    transmitQueue =
        new TransmitQueue(interfaceName, profile.getAggregation(), this::transmitFrames);
  }

  /**
   * Opens {@code wifi://INTERFACE}, on the channel and with the power that the interface has.
   *
   * @param channel the venue's radio, which limits the rate
   * @throws IOException if the interface is not ready or the process lacks {@code CAP_NET_RAW}; the
   *     message names the command that corrects it
   */
  public static InjectionRadio openRadio(URI uri, RadioProfile channel) throws IOException {
    Matcher matcher = RADIO_URI.matcher(uri.toString());
    if (!matcher.matches()) {
      throw new IllegalArgumentException("radio is " + uri + ", expected wifi://INTERFACE");
    }
    return new InjectionRadio(matcher.group(1), channel);
  }

  @Override
  public RadioProfile getProfile() {
    return profile;
  }

  @Override
  public void start(Receiver receiver) {
    Threads.startDaemon("injection-receiver", () -> runReceiver(receiver));
  }

  @Override
  public void sendFrame(byte[] frame, Rate rate, int powerDbm) {
    transmitQueue.addFrame(frame, profile.limitRate(rate));
  }

  @Override
  public int getQueuedFrameCount() {
    return transmitQueue.getFrameCount();
  }

  @Override
  public void close() {
    closed = true;
    transmitQueue.close();
    socket.close();
  }

  /** The driver's queue is invisible, so frames wait in ours, which the protocol can read. */
  private void transmitFrames(List<byte[]> frames, Rate rate) throws IOException {
    byte[] header = Radiotap.createHeader(20 * profile.getWidthFactor(), rate);
    socket.sendPacket(framing.createPacket(header, frames));
    int psduBytes =
        frames.stream().mapToInt(frame -> frame.length + RadioProfile.LINK_HEADER_BYTES).sum();
    TransmitQueue.awaitAirtime(profile.getAirtimeUs(rate, psduBytes));
  }

  private void runReceiver(Receiver receiver) {
    while (!closed) {
      try {
        PacketSocket.Packet packet = socket.receivePacket();
        if (packet != null) {
          deliverPacket(packet, receiver);
        }
      } catch (IOException e) { // Linux reports an interface that goes down once.
        LOGGER.warn("cannot receive on {}: {}", interfaceName, e.getMessage());
      }
    }
  }

  private void deliverPacket(PacketSocket.Packet packet, Receiver receiver) {
    Radiotap.Reception reception = Radiotap.parsePacket(packet.bytes());
    if (reception == null) {
      return;
    }
    for (byte[] payload : framing.extractPayloads(reception.frame())) {
      receiver.onFrame(payload, reception.rssiDbm(), packet.receivedAtNs());
    }
  }
}
