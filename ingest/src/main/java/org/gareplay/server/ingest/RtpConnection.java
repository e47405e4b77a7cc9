package org.gareplay.server.ingest;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Receives MPEG-TS in RTP (RFC 2250). If the first packet has another payload type, the bytes end
 * at once, and ffmpeg has to receive the stream.
 */
final class RtpConnection implements ByteConnection {
  private static final int HEADER_BYTES = 12;
  private static final int MPEG_TS_PAYLOAD_TYPE = 33;
  private static final int MAX_DATAGRAM_BYTES = 1 << 16;
  private static final int SOCKET_BUFFER_BYTES = 4 << 20;

  /** Three seconds at 28 Mbit/s, during which a decoder can start. */
  private static final int QUEUE_LENGTH = 8192;

  /** Releases the payloads behind a gap if no further packet arrives. */
  private static final long IDLE_TIMEOUT_NS = 1_000_000_000;

  private record Datagram(ByteBuffer bytes, long arrivalNs) {}

  private final InputUrl url;
  private final Channel<Datagram> packets = new Channel<>(QUEUE_LENGTH);
  private final RtpReorderQueue queue = new RtpReorderQueue();
  private final List<DatagramChannel> sockets = new ArrayList<>();
  private ByteBuffer payload = ByteBuffer.allocate(0);
  private boolean bound;
  private boolean accepted;
  private boolean closed;

  RtpConnection(Input input) {
    url = Objects.requireNonNull(InputUrl.parseUrl(input.url()));
  }

  /** Returns whether {@code input} is RTP without an option that only ffmpeg implements. */
  static boolean supportsInput(Input input) {
    InputUrl url = input.url().startsWith("rtp://") ? InputUrl.parseUrl(input.url()) : null;
    return url != null
        && input.findFormat() == null
        && url.getPort(0) > 0
        && url.getPort(0) < 0xffff
        && List.of("localport", "localrtpport", "localrtcpport", "block").stream()
            .allMatch(name -> url.getParameter(name) == null)
        && (url.isMulticast() || url.getParameter("sources") == null);
  }

  @Override
  public int readBytes(byte[] buffer, int offset, int length) throws IOException {
    bindSockets();
    while (!payload.hasRemaining()) {
      ByteBuffer next = queue.pollPayload();
      if (next != null) {
        payload = next;
      } else if (!receivePacket()) {
        close();
        return -1;
      }
    }
    int count = Math.min(length, payload.remaining());
    payload.get(buffer, offset, count);
    return count;
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    packets.close();
    for (DatagramChannel socket : sockets) {
      socket.close();
    }
  }

  /** A failure is one of the source, so that the camera tries again. */
  private synchronized void bindSockets() throws InvalidVideoException {
    if (bound || closed) {
      return;
    }
    bound = true;
    try {
      DatagramChannel media = bindSocket(url.getPort(0));
      if (url.isMulticast()) {
        joinGroup(media);
      } else {
        // A sender with a connected socket would fail if its RTCP met a closed port.
        bindSocket(url.getPort(0) + 1);
      }
      media.setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BUFFER_BYTES);
      ByteBuffer datagram = ByteBuffer.allocate(MAX_DATAGRAM_BYTES);
      packets.startProducer(
          "rtp-receiver",
          () -> {
            media.receive(datagram.clear());
            return new Datagram(
                ByteBuffer.wrap(Arrays.copyOf(datagram.array(), datagram.position())),
                System.nanoTime());
          });
    } catch (IOException e) {
      throw new InvalidVideoException("cannot bind " + url.getName() + ": " + e.getMessage());
    }
  }

  private DatagramChannel bindSocket(int port) throws IOException {
    InetAddress address = InetAddress.getByName(url.getHost());
    DatagramChannel socket =
        address instanceof Inet4Address
            ? DatagramChannel.open(StandardProtocolFamily.INET)
            : DatagramChannel.open();
    sockets.add(socket);
    if (address.isMulticastAddress()) {
      socket.setOption(StandardSocketOptions.SO_REUSEADDR, true);
    }
    return socket.bind(new InetSocketAddress(address, port));
  }

  /** Applies the parameters {@code localaddr} and {@code sources} as ffmpeg does. */
  private void joinGroup(DatagramChannel socket) throws IOException {
    InetAddress group = InetAddress.getByName(url.getHost());
    String sources = url.getParameter("sources");
    if (sources == null) {
      // Without an interface, the system takes that of the group's route.
      socket
          .socket()
          .joinGroup(
              new InetSocketAddress(group, 0),
              url.getParameter("localaddr") == null ? null : findInterface(group));
      return;
    }
    for (String source : sources.split(",", -1)) {
      InetAddress sender = InetAddress.getByName(source);
      if (sender.getClass() != group.getClass()
          || sender.isMulticastAddress()
          || sender.isAnyLocalAddress()) {
        throw new IOException("sources has " + source + ", which cannot send to this group");
      }
      socket.join(group, findInterface(group), sender);
    }
  }

  private NetworkInterface findInterface(InetAddress group) throws IOException {
    String localAddress = url.getParameter("localaddr");
    try (DatagramSocket route = new DatagramSocket()) {
      if (localAddress == null) {
        // This looks up the route, and sends nothing.
        route.connect(new InetSocketAddress(group, url.getPort(0)));
      }
      NetworkInterface found =
          NetworkInterface.getByInetAddress(
              localAddress == null ? route.getLocalAddress() : InetAddress.getByName(localAddress));
      if (found == null) {
        throw new IOException("set localaddr to the address of an interface");
      }
      return found;
    }
  }

  /** Queues a packet or skips a gap. Returns false at the end of the bytes. */
  private boolean receivePacket() throws IOException {
    Datagram datagram;
    try {
      datagram = queue.hasGap() ? packets.takeItem(IDLE_TIMEOUT_NS) : packets.takeItem();
    } catch (TimeoutException lost) {
      queue.skipGaps();
      return true;
    }
    if (datagram == null) {
      return false;
    }
    ByteBuffer packet = datagram.bytes();
    ByteBuffer content = findPayload(packet);
    if (content == null) {
      return true;
    }
    if ((packet.get(1) & 0x7f) != MPEG_TS_PAYLOAD_TYPE) {
      return accepted;
    }
    accepted = true;
    queue.addPayload(packet.getInt(8), packet.getChar(2), content, datagram.arrivalNs());
    return true;
  }

  /** Returns null for RTCP (RFC 5761, section 4) and for a malformed packet. */
  private static @Nullable ByteBuffer findPayload(ByteBuffer packet) {
    if (packet.limit() < HEADER_BYTES
        || (packet.get(0) & 0xc0) != 0x80
        || (packet.get(1) & 0xe0) == 0xc0) {
      return null;
    }
    int flags = packet.get(0);
    int start = HEADER_BYTES + Integer.BYTES * (flags & 0x0f);
    if ((flags & 0x10) != 0) {
      start += Integer.BYTES;
      start += start <= packet.limit() ? Integer.BYTES * packet.getChar(start - 2) : 0;
    }
    int end = packet.limit() - ((flags & 0x20) == 0 ? 0 : packet.get(packet.limit() - 1) & 0xff);
    return start <= end ? packet.slice(start, end - start) : null;
  }
}
