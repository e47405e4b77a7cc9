package org.gareplay.client;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.MulticastSocket;
import java.net.NetworkInterface;
import java.net.URI;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.gareplay.client.runtime.Threads;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Radio} on a LAN: one UDP multicast datagram per frame, with a TTL of 1. A socket cannot
 * select a modulation or measure a signal, so the rate only paces transmission, the power is
 * ignored, and frames arrive without a signal strength.
 */
public final class MulticastRadio implements Radio {
  private static final Logger LOGGER = LoggerFactory.getLogger(MulticastRadio.class);
  private static final RadioProfile PROFILE =
      new RadioProfile(20, Rate.MBPS_54, 15, /* powerControl= */ false, /* rssi= */ false);
  private static final String INTERFACE_PARAMETER = "interface=";
  private static final int RECEIVE_BUFFER_BYTES = 1 << 20;

  private record QueuedFrame(DatagramPacket packet, int airtimeUs) {}

  private final InetSocketAddress group;
  private final MulticastSocket receiveSocket;

  /** Has its own port, which distinguishes this radio's frames from others of the same host. */
  private final MulticastSocket sendSocket;

  private final BlockingQueue<QueuedFrame> transmitQueue =
      new ArrayBlockingQueue<>(MAX_QUEUED_FRAME_COUNT);
  private final Thread senderThread;

  private MulticastRadio(InetSocketAddress group, @Nullable NetworkInterface networkInterface)
      throws IOException {
    this.group = group;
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
    senderThread = Threads.startDaemon("multicast-sender", this::runSender);
  }

  /** Joins {@code multicast://GROUP:PORT}, optionally followed by {@code ?interface=NAME}. */
  public static MulticastRadio openRadio(URI uri) throws IOException {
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
    return new MulticastRadio(new InetSocketAddress(address, uri.getPort()), networkInterface);
  }

  @Override
  public RadioProfile getProfile() {
    return PROFILE;
  }

  @Override
  public void start(Receiver receiver) {
    Threads.startDaemon("multicast-receiver", () -> runReceiver(receiver));
  }

  @Override
  public void sendFrame(byte[] frame, Rate rate, int powerDbm) {
    Radio.checkFrameLength(frame);
    int airtimeUs = PROFILE.getAirtimeUs(rate, frame.length + RadioProfile.LINK_HEADER_BYTES);
    transmitQueue.offer(new QueuedFrame(new DatagramPacket(frame, frame.length, group), airtimeUs));
  }

  @Override
  public int getQueuedFrameCount() {
    return transmitQueue.size();
  }

  @Override
  public void close() {
    receiveSocket.close();
    sendSocket.close();
    senderThread.interrupt();
  }

  private void runSender() {
    boolean lastSendFailed = false;
    while (!sendSocket.isClosed()) {
      try {
        QueuedFrame frame = transmitQueue.take();
        // Receivers expect a frame at the end of its airtime.
        long endNs = System.nanoTime() + 1000L * frame.airtimeUs;
        while (endNs - System.nanoTime() > 0) {
          LockSupport.parkNanos(endNs - System.nanoTime());
        }
        sendSocket.send(frame.packet);
        lastSendFailed = false;
      } catch (IOException e) {
        if (!lastSendFailed && !sendSocket.isClosed()) {
          LOGGER.warn("cannot send to multicast group {}: {}", group, e.toString());
        }
        lastSendFailed = true;
      } catch (InterruptedException e) {
        return;
      }
    }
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
