package org.gareplay.client.runtime;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.gareplay.protocol.phone.ConnectionState;
import org.gareplay.protocol.phone.FrameCoalescing;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.phone.PhoneNode;
import org.gareplay.protocol.radio.EncodedFrame;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.time.Times;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link PhoneNode} in real time. Input from any thread passes through a bounded inbox, and
 * the driver's monitor serialises the event loops that drain it. Frames wake the node as its {@link
 * FrameCoalescing} allows. Those of a {@link PolledRadio}, which batches them itself, bypass the
 * inbox.
 */
public final class PhoneDriver implements AutoCloseable {
  /** A call on the node, made on an event loop. */
  public interface Command {
    void applyTo(PhoneNode node, long nowUs);
  }

  /** Observes overload and defects. Called on any thread. */
  public interface Monitor {
    /** Reports how long after its due time a transmitting phone's timer ran. */
    default void onSenderTimer(long latenessUs) {}

    /** Reports how long after its reception the node handles a frame. */
    default void onFrame(long ageUs) {}

    /** Reports a frame or tower message that was dropped because the inbox was full. */
    default void onInboxOverflow() {}

    /** Reports an exception from the node, which the driver has logged. */
    default void onNodeException() {}
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(PhoneDriver.class);
  private static final int MAX_INBOX_BYTES = 4 << 20;
  private static final int INPUT_OVERHEAD_BYTES = 64;
  private static final int MAX_BATCH_SIZE = 4096;
  private static final long MAX_TIMER_DELAY_US = 1_000_000;
  private static final long EXCEPTION_BACKOFF_US = 50_000;

  /** Each send adds this much time on a sender loop, up to {@link #MAX_SENDER_CREDIT_US}. */
  private static final long SENDER_CREDIT_US = 100_000;

  private static final long MAX_SENDER_CREDIT_US = 1_000_000;

  private record Reception(EncodedFrame frame, float rssiDbm, long receivedAtNs) {}

  private final EventLoopGroup loops;

  private final Device device;
  private final @Nullable PolledRadio polledRadio;
  private final boolean pollsPeriodically;
  private final Monitor monitor;
  private final PhoneNode node;
  private final Queue<Command> inbox = new ConcurrentLinkedQueue<>();
  private final Queue<Command> urgentInbox = new ConcurrentLinkedQueue<>();
  private final Queue<Reception> receptions = new ConcurrentLinkedQueue<>();
  private final AtomicInteger inboxBytes = new AtomicInteger();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final Runnable drainTask = this::onDrainDue;
  private volatile EventLoop loop;
  private volatile boolean paused;
  private volatile boolean closed;
  private volatile FrameCoalescing coalescing = FrameCoalescing.NONE;

  /** When the latest batch began. The node wakes one interval later, to look for held frames. */
  private volatile long batchAtUs = Times.NEVER_US;

  private boolean head;
  private long nowUs = Long.MIN_VALUE;
  private long senderUntilUs = Long.MIN_VALUE;
  private long timerBlockedUntilUs = Long.MIN_VALUE;
  private long scheduledTimerUs = Long.MAX_VALUE;
  private @Nullable Wakeup wakeup;

  /** Creates and starts the node. The driver owns the device's radio and tower link. */
  public PhoneDriver(
      EventLoopGroup loops,
      Device device,
      Monitor monitor,
      Function<PhoneHost, PhoneNode> nodeFactory) {
    this.loops = loops;
    this.device = device;
    this.monitor = monitor;

    polledRadio = device.radio() instanceof PolledRadio radio ? radio : null;
    loop = loops.memberLoop;
    node = nodeFactory.apply(new Host());
    synchronized (this) {
      pollsPeriodically = polledRadio != null && !polledRadio.setFrameListener(this::runNode);
      inbox.add(PhoneNode::start);
      scheduleDrain();
      device.tower().start(this::onTowerMessage);
      device.radio().start(polledRadio == null ? this::enqueueFrame : this::onPolledFrame);
    }
  }

  public void submitCommand(Command command) {
    if (!closed) {
      inbox.add(command);
      if (!pollsPeriodically) { // Otherwise the next poll runs the command.
        scheduleDrain();
      }
    }
  }

  /** Freezes or resumes the node. A frozen node loses radio frames and keeps tower messages. */
  public synchronized void setPaused(boolean paused) {
    if (this.paused && polledRadio != null) {
      polledRadio.discardFrames();
    }
    this.paused = paused;
    scheduleDrain();
  }

  /** Stops the node. It is not called again after this method returns. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    device.radio().close();
    device.tower().close();
  }

  private void enqueueFrame(byte[] frame, float rssiDbm, long receivedAtNs) {
    if (closed || paused || !reserveInboxBytes(frame)) {
      return;
    }
    EncodedFrame encoded = new EncodedFrame(frame);
    receptions.add(new Reception(encoded, rssiDbm, receivedAtNs));
    // Read after the insertion: a wakeup that has missed the frame is then in the past.
    long timeUs = device.clock().applyAsLong(System.nanoTime());
    if (coalescing.getDueUs(timeUs, batchAtUs, encoded) <= timeUs) {
      scheduleDrain();
    }
  }

  private void deliverBatch() {
    if (!receptions.isEmpty()) {
      batchAtUs = readClockUs();
    }
    for (int count = 0; count < MAX_BATCH_SIZE && !receptions.isEmpty(); count++) {
      Reception reception = receptions.remove();
      releaseInboxBytes(reception.frame.getBytes());
      handleFrame(reception.frame, reception.rssiDbm, reception.receivedAtNs);
    }
  }

  private void onPolledFrame(byte[] frame, float rssiDbm, long receivedAtNs) {
    handleFrame(new EncodedFrame(frame), rssiDbm, receivedAtNs);
  }

  private void handleFrame(EncodedFrame frame, float rssiDbm, long receivedAtNs) {
    long receivedAtUs = Math.min(readClockUs(), device.clock().applyAsLong(receivedAtNs));
    monitor.onFrame(nowUs - receivedAtUs);
    node.onRadioFrame(nowUs, receivedAtUs, frame, rssiDbm);
  }

  /** Tower messages overtake frames: they time round trips and appoint heads. */
  private void onTowerMessage(int edgeId, byte[] message) {
    if (reserveInboxBytes(message)) {
      urgentInbox.add(
          (target, timeUs) -> {
            releaseInboxBytes(message);
            target.onTowerMessage(timeUs, edgeId, message);
          });
      EventLoop currentLoop = loop;
      (currentLoop == loops.memberLoop ? loops.towerLoop : currentLoop)
          .execute(this::onTowerMessageDue);
    }
  }

  private boolean reserveInboxBytes(byte[] input) {
    if (inboxBytes.get() >= MAX_INBOX_BYTES) {
      monitor.onInboxOverflow();
      return false;
    }
    inboxBytes.addAndGet(input.length + INPUT_OVERHEAD_BYTES);
    return true;
  }

  private void releaseInboxBytes(byte[] input) {
    inboxBytes.addAndGet(-input.length - INPUT_OVERHEAD_BYTES);
  }

  private void scheduleDrain() {
    if (!drainScheduled.get() && drainScheduled.compareAndSet(false, true)) {
      loop.execute(drainTask);
    }
  }

  /** Leaves a member's frames to its own loop, which keeps the tower loop free. */
  private synchronized void onTowerMessageDue() {
    if (closed || paused) {
      return;
    }
    try {
      drainUrgentInbox();
    } catch (RuntimeException e) {
      onNodeException(e);
    }
    if (isSender()) {
      runNode();
    } else {
      scheduleDrain();
    }
  }

  private void drainUrgentInbox() {
    while (!urgentInbox.isEmpty()) {
      urgentInbox.remove().applyTo(node, readClockUs());
      head = node.getStatus(nowUs).head();
    }
  }

  /** A single frame, such as feedback, does not make a phone a sender. */
  private boolean isSender() {
    return head || nowUs + SENDER_CREDIT_US < senderUntilUs;
  }

  private void onNodeException(RuntimeException exception) {
    LOGGER.error("phone state machine threw an exception", exception);
    monitor.onNodeException();
    timerBlockedUntilUs = nowUs + EXCEPTION_BACKOFF_US;
  }

  private void onDrainDue() {
    drainScheduled.set(false);
    if (loop.isCurrentThread()) {
      runNode();
    } else {
      scheduleDrain();
    }
  }

  /** Handles input before the timer, so that an overheard frame can suppress a due transmission. */
  private synchronized void runNode() {
    if (closed || paused) {
      return;
    }
    if (isSender() && scheduledTimerUs <= readClockUs()) {
      monitor.onSenderTimer(nowUs - scheduledTimerUs);
    }
    try {
      drainUrgentInbox();
      for (int count = 0; count < MAX_BATCH_SIZE && !inbox.isEmpty(); count++) {
        inbox.remove().applyTo(node, readClockUs());
      }
      if (polledRadio != null) {
        polledRadio.pollFrames();
      } else {
        deliverBatch();
      }
      if (getTimerDueUs() <= readClockUs()) {
        node.onTimer(nowUs);
      }
    } catch (RuntimeException e) {
      onNodeException(e);
    }
    coalescing = node.getFrameCoalescing();
    readClockUs();
    EventLoop selectedLoop = selectLoop();
    if (selectedLoop != loop) {
      loop = selectedLoop;
      drainScheduled.set(false);
      wakeup = null;
    }
    scheduleWakeup();
    if (!inbox.isEmpty() || (!receptions.isEmpty() && !isBatchPending())) {
      scheduleDrain();
    }
  }

  private EventLoop selectLoop() {
    if (!isSender()) {
      return loops.memberLoop;
    }
    return loop == loops.memberLoop ? loops.selectSenderLoop() : loop;
  }

  /** Keeps a wakeup that is early, which is cheaper than moving it after each frame. */
  private void scheduleWakeup() {
    long nowNs = System.nanoTime();
    long dueUs = Math.max(nowUs, Math.min(getTimerDueUs(), nowUs + MAX_TIMER_DELAY_US));
    long wakeupUs =
        isBatchPending() ? Math.min(dueUs, batchAtUs + FrameCoalescing.INTERVAL_US) : dueUs;
    long dueNs = nowNs + 1000 * (wakeupUs - device.clock().applyAsLong(nowNs));
    if (pollsPeriodically) {
      dueNs = nowNs + Math.min(dueNs - nowNs, loop.getTickDelayNs(nowNs));
    }
    scheduledTimerUs = dueUs;
    if (wakeup == null || dueNs - wakeup.dueNs < 0) {
      wakeup = new Wakeup(dueNs);
      loop.scheduleTask(dueNs, wakeup);
    }
  }

  private boolean isBatchPending() {
    return batchAtUs + FrameCoalescing.INTERVAL_US > nowUs;
  }

  private void addSenderCredit() {
    senderUntilUs =
        Math.min(Math.max(senderUntilUs, nowUs) + SENDER_CREDIT_US, nowUs + MAX_SENDER_CREDIT_US);
  }

  private long getTimerDueUs() {
    return Math.max(node.getNextTimerUs(), timerBlockedUntilUs);
  }

  private long readClockUs() {
    nowUs = Math.max(nowUs, device.clock().applyAsLong(System.nanoTime()));
    return nowUs;
  }

  private final class Wakeup implements Runnable {
    final long dueNs;

    Wakeup(long dueNs) {
      this.dueNs = dueNs;
    }

    @Override
    public void run() {
      synchronized (PhoneDriver.this) {
        if (wakeup != this) {
          return;
        }
        wakeup = null;
        runNode();
      }
    }
  }

  private final class Host implements PhoneHost {
    @Override
    public RadioProfile getRadioProfile() {
      return device.radio().getProfile();
    }

    @Override
    public void sendFrame(byte[] frame, Rate rate, int powerDbm) {
      addSenderCredit();
      device.radio().sendFrame(frame, rate, powerDbm);
    }

    @Override
    public int getQueuedFrameCount() {
      return device.radio().getQueuedFrameCount();
    }

    @Override
    public void sendToEdge(int edgeId, byte[] message) {
      device.tower().sendMessage(edgeId, message);
    }

    @Override
    public ConnectionState getConnectionState(int edgeId) {
      return device.tower().getConnectionState(edgeId);
    }

    @Override
    public void cancelConnection(int edgeId) {
      device.tower().cancelConnection(edgeId);
    }

    @Override
    public long getWallClockMs() {
      return System.currentTimeMillis();
    }

    @Override
    public double getBatteryLevel() {
      return device.batteryLevel().getAsDouble();
    }
  }
}
