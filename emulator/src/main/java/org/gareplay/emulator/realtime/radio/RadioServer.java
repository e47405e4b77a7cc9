package org.gareplay.emulator.realtime.radio;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.gareplay.client.runtime.EventLoop;
import org.gareplay.client.runtime.Threads;
import org.gareplay.protocol.wire.UnknownTypeException;
import org.gareplay.protocol.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * The medium's UDP socket. It collects the frames that phones send, and sends each received frame
 * once per process, with the set of receivers. One thread calls all methods; system calls run on
 * other threads.
 */
public final class RadioServer implements Closeable {
  private static final int PEERS_PER_SEND_LOOP = 34;

  /** With many processes, wakeups dominate the CPU time, so receptions wait to share one. */
  private static final long BATCH_DELAY_NS_PER_LOOP = 1_500_000;

  private static final long MAX_BATCH_DELAY_NS = 3_000_000;

  private final DatagramChannel socket;
  private final RadioSession.Timing timing;
  private final SecureRandom random = new SecureRandom();
  private final Map<Long, RadioPeer> peersBySession = new ConcurrentHashMap<>();
  private final @Nullable RadioPeer[] peersByPhone;
  private final List<EventLoop> sendLoops = new ArrayList<>();
  private final Queue<SentFrame> sentFrames = new ConcurrentLinkedQueue<>();
  private final AtomicLong lostDatagramCount = new AtomicLong();

  public RadioServer(InetSocketAddress address, int phoneCount, RadioSession.Timing timing)
      throws IOException {
    this.timing = timing;
    peersByPhone = new RadioPeer[phoneCount];
    socket = DatagramLink.openSocket();
    try {
      socket.bind(address);
    } catch (IOException e) {
      socket.close();
      throw new IOException(
          "cannot listen on UDP port " + address.getPort() + ": " + e.getMessage(), e);
    }
    Threads.startDaemon(
        "radio-receiver", () -> DatagramLink.receiveDatagrams(socket, this::onDatagram));
  }

  RadioSession.Timing getTiming() {
    return timing;
  }

  public int getPort() {
    return socket.socket().getLocalPort();
  }

  /** Opens a session for a process. A process without phones uses it only to read the clock. */
  public RadioSession openSession(int firstPhone, int phoneCount) {
    RadioSession session = new RadioSession(random.nextLong(), firstPhone, phoneCount, timing);
    int loopIndex = firstPhone / Math.max(1, phoneCount) / PEERS_PER_SEND_LOOP;
    while (sendLoops.size() <= loopIndex) {
      sendLoops.add(new EventLoop("radio-sender-" + sendLoops.size()));
    }
    RadioPeer peer =
        new RadioPeer(
            session,
            new DatagramLink(socket::send, session.id(), lostDatagramCount, System::nanoTime),
            sendLoops.get(loopIndex));
    peersBySession.put(session.id(), peer);
    Arrays.fill(peersByPhone, firstPhone, firstPhone + phoneCount, peer);
    return session;
  }

  /** Closes a session. Call it before opening another for the same phones. */
  public void closeSession(RadioSession session) {
    peersBySession.remove(session.id());
    Arrays.fill(
        peersByPhone, session.firstPhone(), session.firstPhone() + session.phoneCount(), null);
  }

  /** Discards the queued frames and the count of lost datagrams. */
  public void discardInput() {
    sentFrames.clear();
    lostDatagramCount.set(0);
  }

  @Nullable SentFrame pollFrame() {
    return sentFrames.poll();
  }

  /** Confirms to its sender that the transmission of {@code frame} has started. */
  void addTransmission(SentFrame frame, long startNs) {
    RadioPeer peer = peersByPhone[frame.phone()];
    if (peer != null) {
      peer.addTransmission(frame.phone(), frame.sequence(), startNs);
    }
  }

  void addReception(int phone, long timeNs, byte[] frame, float rssiDbm) {
    RadioPeer peer = peersByPhone[phone];
    if (peer != null) {
      peer.addReception(phone, timeNs, frame, rssiDbm);
    }
  }

  /** Sends the transmissions and receptions that were added since the previous call. */
  void flushBatches(long channelTimeNs) {
    long delayNs = Math.min(MAX_BATCH_DELAY_NS, BATCH_DELAY_NS_PER_LOOP * (sendLoops.size() - 1));
    peersBySession.values().forEach(peer -> peer.flushBatch(channelTimeNs - delayNs));
  }

  /** Returns how many datagrams to the medium were lost since the previous call. */
  public long drainLostDatagramCount() {
    return lostDatagramCount.getAndSet(0);
  }

  @Override
  public void close() throws IOException {
    sendLoops.forEach(EventLoop::close);
    socket.close();
  }

  private void onDatagram(InetSocketAddress source, ByteBuffer datagram) {
    RadioPeer peer = peersBySession.get(DatagramLink.getSessionId(datagram));
    if (peer != null) {
      peer.link.acceptDatagram(datagram, source, batch -> onBatch(peer, source, batch));
    }
  }

  private void onBatch(RadioPeer peer, InetSocketAddress source, byte[] batch) {
    peer.address = source;
    WireReader reader = new WireReader(batch);
    int type = reader.readUint8();
    switch (type) {
      case RecordType.CLOCK_PROBE -> peer.answerProbe(batch, source);
      case RecordType.FRAME -> {
        SentFrame frame = SentFrame.readFrom(reader);
        if (peer.session.containsPhone(frame.phone())) {
          sentFrames.add(frame);
        }
      }
      default -> throw new UnknownTypeException("radio record", type);
    }
  }
}
