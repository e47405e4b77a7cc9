package org.gareplay.client;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.MulticastSocket;
import java.net.NetworkInterface;
import java.net.URI;
import java.util.Arrays;
import org.gareplay.client.runtime.Threads;
import org.gareplay.client.runtime.TransmitQueue;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Radio} on a LAN: one UDP multicast datagram per frame, with a TTL of 1. A socket cannot
 * set or read a channel's width, rate or power, so the radio takes them from the venue. It paces
 * frames at that rate, which the width does not multiply, and they arrive without a signal
 * strength.
 */
public final class MulticastRadio implements Radio {
  private static final Logger LOGGER = LoggerFactory.getLogger(MulticastRadio.class);
  private static final RadioProfile DEFAULT_CHANNEL = new RadioProfile(20, Rate.MBPS_54, 15);
  private static final String INTERFACE_PARAMETER = "interface=";
  private static final int RECEIVE_BUFFER_BYTES = 1 << 20;

  private final RadioProfile profile;
  private final InetSocketAddress group;
  private final MulticastSocket receiveSocket;

  /** Has its own port, which distinguishes this radio's frames from others of the same host. */
  private final MulticastSocket sendSocket;

  private final TransmitQueue transmitQueue;

  private MulticastRadio(
      InetSocketAddress group, @Nullable NetworkInterface networkInterface, RadioProfile channel)
      throws IOException {
    this.group = group;
    profile = createProfile(channel);
    receiveSocket = new MulticastSocket(null);
    sendSocket = new MulticastSocket(null);
    try {
      receiveSocket.setReceiveBufferSize(RECEIVE_BUFFER_BYTES);
      receiveSocket.bind(group);
      receiveSocket.joinGroup(group, networkInterface);
      sendSocket.setReuseAddress(false);
      sendSocket.bind(null);
      sendSocket.setTimeToLive(1);
      if (networkInterface != null) {
        sendSocket.setNetworkInterface(networkInterface);
      }
    } catch (IOException e) {
      receiveSocket.close();
      sendSocket.close();
      throw new IOException(
          "cannot join multicast group "
              + group.getHostString()
              + ":"
              + group.getPort()
              + ": "
              + e.getMessage(),
          e);
    }
    transmitQueue =
        new TransmitQueue(
            "multicast group " + group, 1, (frames, rate) -> transmitFrame(frames.get(0), rate));
  }

  /** Returns the profile that a radio on {@code channel} has. */
  public static RadioProfile createProfile(RadioProfile channel) {
    return new RadioProfile(
        channel.widthMhz(),
        channel.maxRate(),
        channel.maxPowerDbm(),
        /* powerControl= */ false,
        /* rssi= */ false,
        /* rateControl= */ false,
        /* aggregates= */ false);
  }

  /** Opens a radio for a channel of 20 MHz, 54 Mbit/s and 15 dBm. */
  public static MulticastRadio openRadio(URI uri) throws IOException {
    return openRadio(uri, DEFAULT_CHANNEL);
  }

  /**
   * Joins {@code multicast://GROUP:PORT}, optionally followed by {@code ?interface=NAME}.
   *
   * @param channel {@link VenueProfile#radio}
   */
  public static MulticastRadio openRadio(URI uri, RadioProfile channel) throws IOException {
    String query = uri.getQuery();
    if (!"multicast".equals(uri.getScheme())
        || uri.getHost() == null
        || uri.getPort() <= 0
        || (query != null && !query.startsWith(INTERFACE_PARAMETER))) {
      throw new IllegalArgumentException(
          "radio is " + uri + ", expected multicast://GROUP:PORT[?interface=NAME]");
    }
    InetAddress address = InetAddress.getByName(uri.getHost());
    if (!address.isMulticastAddress()) {
      throw new IllegalArgumentException(
          "radio group " + uri.getHost() + " is not a multicast address");
    }
    NetworkInterface networkInterface = null;
    if (query != null) {
      String name = query.substring(INTERFACE_PARAMETER.length());
      networkInterface = NetworkInterface.getByName(name);
      if (networkInterface == null) {
        throw new IllegalArgumentException(
            "radio interface " + name + " does not exist or has no address");
      }
    }
    return new MulticastRadio(
        new InetSocketAddress(address, uri.getPort()), networkInterface, channel);
  }

  @Override
  public RadioProfile getProfile() {
    return profile;
  }

  @Override
  public void start(Receiver receiver) {
    Threads.startDaemon("multicast-receiver", () -> runReceiver(receiver));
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
    transmitQueue.close();
    receiveSocket.close();
    sendSocket.close();
  }

  private void transmitFrame(byte[] frame, Rate rate) throws IOException {
    // Receivers expect a frame at the end of its airtime.
    TransmitQueue.awaitAirtime(
        profile.getAirtimeUs(rate, frame.length + RadioProfile.LINK_HEADER_BYTES));
    sendSocket.send(new DatagramPacket(frame, frame.length, group));
  }

  private void runReceiver(Receiver receiver) {
    byte[] buffer = new byte[RadioProfile.MAX_FRAME_BYTES + 1];
    DatagramPacket packet = new DatagramPacket(buffer, buffer.length);
    while (!receiveSocket.isClosed()) {
      try {
        packet.setLength(buffer.length);
        receiveSocket.receive(packet);
        if (packet.getLength() <= RadioProfile.MAX_FRAME_BYTES && !isOwnPacket(packet)) {
          receiver.onFrame(
              Arrays.copyOf(buffer, packet.getLength()), RadioProfile.NO_RSSI, System.nanoTime());
        }
      } catch (IOException e) {
        LOGGER.debug("multicast receive failed: {}", e.toString());
      }
    }
  }

  private boolean isOwnPacket(DatagramPacket packet) throws IOException {
    return packet.getPort() == sendSocket.getLocalPort()
        && NetworkInterface.getByInetAddress(packet.getAddress()) != null;
  }
}
