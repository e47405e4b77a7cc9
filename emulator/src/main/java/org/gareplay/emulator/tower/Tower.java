package org.gareplay.emulator.tower;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.gareplay.emulator.scenario.TowerSettings;
import org.gareplay.emulator.scenario.Venue;
import org.jspecify.annotations.Nullable;

/**
 * The cellular network between phones and edges, without I/O. Only one thread may call it.
 *
 * <p>A message is first transferred, at the lower of the phone's rate and its fair share of the
 * phone's sector, and then delayed. Each phone's messages arrive in order. They are lost silently,
 * in flight too, while the phone is disconnected or its sector is collapsed.
 *
 * <p>Every method with a time parameter advances the model to that time. A time in the past is
 * treated as the present.
 *
 * <p>The minimum delay is a lookahead: the {@link TransferModel} runs the calls in batches on an
 * executor, up to that delay behind the caller. Only the loss of a link acts sooner, so the caller
 * runs the model itself when one is cut or a sector may collapse. Results do not depend on the
 * batches.
 */
public final class Tower {
  private static final int BATCHES_PER_LOOKAHEAD = 4;

  /** The messages that a batch found to be all that arrive before {@code horizonUs}, in order. */
  private record BatchResult(List<TowerMessage> messages, long horizonUs) {}

  private final TransferModel model;
  private final Executor executor;
  private final DownloaderBound downloaders;
  private final BitSet stalledPhones = new BitSet();

  /** By phone, the time before which its link holds all messages. */
  private final long[] stalledUntilUs;

  private final long[] lastDownlinkUs;

  /** The results of finished batches, in order of arrival. */
  private final Queue<TowerMessage> sortedMessages = new ArrayDeque<>();

  /** The messages that left {@link #sortedMessages}, because of a stall or a new delay. */
  private final Queue<TowerMessage> heldMessages = new PriorityQueue<>();

  private List<Consumer<TransferModel>> commands = new ArrayList<>();
  private @Nullable FutureTask<BatchResult> runningBatch;
  private long lookaheadUs;
  private long timeUs;

  /** The model's time after the latest finished batch. */
  private long modelTimeUs;

  /** The model holds no message that arrives before this time. */
  private long horizonUs;

  /** Creates a tower at time 0 that runs on the calling thread. */
  public Tower(TowerSettings settings, int[] phoneSectors, long seed) {
    this(settings, phoneSectors, seed, Runnable::run);
  }

  /** Creates a tower at time 0. Phones have no coverage until {@link #setPhoneRates}. */
  public Tower(TowerSettings settings, int[] phoneSectors, long seed, Executor executor) {
    int[] sectors = phoneSectors.clone();
    this.executor = executor;
    model = new TransferModel(settings, sectors, seed);
    downloaders = new DownloaderBound(settings, sectors);
    lookaheadUs = getMinDelayUs(settings);
    stalledUntilUs = new long[sectors.length];
    lastDownlinkUs = new long[sectors.length];
    Arrays.fill(lastDownlinkUs, Long.MIN_VALUE);
  }

  /** Applies a {@link SampleFilter} if any cluster of {@code venue} has more seats than phones. */
  public void setVenue(Venue venue) {
    synchronizeModel().setVenue(venue);
  }

  public void sendDownlink(long nowUs, int edgeId, int phone, byte[] message, boolean isVideo) {
    addCommand(
        nowUs, new TowerMessage(nowUs, phone, edgeId, message, /* isDownlink= */ true, isVideo));
    if (isVideo) {
      downloaders.onVideoSent(timeUs, phone);
    }
  }

  /** Sends a message to any edge, through the phone's own sector. */
  public void sendUplink(long nowUs, int phone, int edgeId, byte[] message) {
    addCommand(
        nowUs,
        new TowerMessage(
            nowUs, phone, edgeId, message, /* isDownlink= */ false, /* isVideo= */ false));
  }

  /** Completes the transfers that end at or before {@code nowUs}. */
  public void advanceTo(long nowUs) {
    addCommand(nowUs, transfers -> transfers.advanceTo(nowUs));
  }

  /**
   * Delivers the transferred messages that arrive before {@code endUs}. It does not advance the
   * model, so a driver may look ahead by up to the minimum delay.
   */
  public void deliverMessages(long endUs, TowerListener listener) {
    collectArrivals(endUs);
    for (TowerMessage message = pollArrival(endUs); message != null; message = pollArrival(endUs)) {
      int phone = message.phone;
      if (message.epoch != model.getEpoch(phone) || !model.isEdgeConnected(message.edgeId)) {
        continue;
      }
      if (message.timeUs < stalledUntilUs[phone]) {
        message.timeUs = stalledUntilUs[phone];
        heldMessages.add(message);
      } else if (message.isDownlink) {
        lastDownlinkUs[phone] = message.timeUs;
        listener.onDownlinkMessage(message.timeUs, message.edgeId, phone, message.bytes);
      } else {
        listener.onUplinkMessage(message.timeUs, phone, message.edgeId, message.bytes);
      }
    }
  }

  public void setSettings(long nowUs, TowerSettings newSettings) {
    changeModel(
        nowUs, /* mayDefer= */ false, transfers -> transfers.setSettings(nowUs, newSettings));
    // With a shorter delay, later messages arrive before the sorted ones.
    heldMessages.addAll(sortedMessages);
    sortedMessages.clear();
    lookaheadUs = getMinDelayUs(newSettings);
    horizonUs = modelTimeUs;
  }

  /** Sets a phone's rate limits. If either is 0, the phone has no coverage in both directions. */
  public void setPhoneRates(long nowUs, int phone, double downlinkMbps, double uplinkMbps) {
    changeModel(
        nowUs,
        downlinkMbps > 0 && uplinkMbps > 0 && isReachable(phone),
        transfers -> transfers.setPhoneRates(nowUs, phone, downlinkMbps, uplinkMbps));
  }

  /** Disconnects or reconnects a phone, without notifying either end. */
  public void setConnected(long nowUs, int phone, boolean isConnected) {
    changeModel(
        nowUs,
        isConnected && isReachable(phone),
        transfers -> transfers.setConnected(nowUs, phone, isConnected));
  }

  /**
   * Holds a phone's messages in both directions, those in flight too. The caller calls {@link
   * #endStall} at {@code endUs}.
   */
  public void startStall(long nowUs, int phone, long endUs) {
    setStalled(nowUs, phone, true);
    stalledUntilUs[phone] = endUs;
  }

  public void endStall(long nowUs, int phone) {
    setStalled(nowUs, phone, false);
  }

  public boolean isStalled(int phone) {
    return stalledPhones.get(phone);
  }

  /** Disconnects an edge from all phones, or reconnects it. */
  public void setEdgeConnected(int edgeId, boolean isConnected) {
    synchronizeModel().setEdgeConnected(edgeId, isConnected);
  }

  /** Returns whether the phone is connected, has coverage, and its sector is not collapsed. */
  public boolean isReachable(int phone) {
    if (downloaders.mayCollapse() || modelTimeUs < model.getCollapseEndUs(phone)) {
      return synchronizeModel().isReachable(phone);
    }
    return model.hasLink(phone);
  }

  /** Returns for how long the phone's downlink has been transferring. */
  public long getDownloadUs(int phone) {
    return synchronizeModel().getDownlink(phone).activeUs;
  }

  /** Returns when a message last reached the phone, or {@link Long#MIN_VALUE}. */
  public long getLastDownlinkUs(int phone) {
    return lastDownlinkUs[phone];
  }

  public long getDownlinkBytes(int phone) {
    return synchronizeModel().getDownlink(phone).transferredBytes;
  }

  /** Returns each sector's mean downlink rate during one second of the run. */
  public double[] getDownlinkMbps(int second) {
    return synchronizeModel().getMbps(second, /* isDownlink= */ true);
  }

  /** Returns each sector's mean uplink rate during one second of the run. */
  public double[] getUplinkMbps(int second) {
    return synchronizeModel().getMbps(second, /* isDownlink= */ false);
  }

  public TowerTotals getTotals() {
    return synchronizeModel().getTotals();
  }

  private static long getMinDelayUs(TowerSettings settings) {
    return (long) (1000 * settings.delayMs().min());
  }

  private void setStalled(long nowUs, int phone, boolean isStalled) {
    stalledPhones.set(phone, isStalled);
    addCommand(nowUs, transfers -> transfers.setStalled(nowUs, phone, isStalled));
  }

  private void addCommand(long nowUs, Consumer<TransferModel> command) {
    timeUs = Math.max(timeUs, nowUs);
    commands.add(command);
  }

  /** {@code mayDefer} must be false if {@code command} can change what is delivered. */
  private void changeModel(long nowUs, boolean mayDefer, Consumer<TransferModel> command) {
    addCommand(nowUs, command);
    if (!mayDefer) {
      synchronizeModel();
    }
  }

  /** Takes the arrivals before {@code endUs} from the model, and starts a batch if one is due. */
  private void collectArrivals(long endUs) {
    if (runningBatch != null && (runningBatch.isDone() || horizonUs < endUs)) {
      awaitBatch();
    }
    if (horizonUs < endUs || downloaders.mayCollapse()) {
      sortedMessages.addAll(synchronizeModel().arrivals.removeBefore(endUs));
    } else if (runningBatch == null
        && timeUs - modelTimeUs >= lookaheadUs / BATCHES_PER_LOOKAHEAD) {
      List<Consumer<TransferModel>> batch = takeCommands();
      runningBatch = new FutureTask<>(() -> runBatch(batch));
      executor.execute(runningBatch);
    }
  }

  /** Runs all commands, and returns the model, which no other thread then uses. */
  private TransferModel synchronizeModel() {
    awaitBatch();
    if (!commands.isEmpty()) {
      finishBatch(runBatch(takeCommands()));
    }
    return model;
  }

  private List<Consumer<TransferModel>> takeCommands() {
    List<Consumer<TransferModel>> batch = commands;
    commands = new ArrayList<>(batch.size());
    return batch;
  }

  private BatchResult runBatch(List<Consumer<TransferModel>> batch) {
    batch.forEach(command -> command.accept(model));
    long newHorizonUs = model.getTimeUs() + lookaheadUs;
    return new BatchResult(model.arrivals.removeBefore(newHorizonUs), newHorizonUs);
  }

  private void awaitBatch() {
    if (runningBatch == null) {
      return;
    }
    runningBatch.run(); // No effect if the executor has started it.
    try {
      finishBatch(runningBatch.get());
    } catch (ExecutionException e) {
      throw new IllegalStateException("the tower's model failed", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for the tower's model", e);
    }
    runningBatch = null;
  }

  private void finishBatch(BatchResult result) {
    sortedMessages.addAll(result.messages());
    horizonUs = result.horizonUs();
    modelTimeUs = model.getTimeUs();
    downloaders.removeExpired(model);
  }

  private @Nullable TowerMessage pollArrival(long endUs) {
    Queue<TowerMessage> queue = getEarlierQueue();
    return queue.isEmpty() || queue.element().timeUs >= endUs ? null : queue.remove();
  }

  private Queue<TowerMessage> getEarlierQueue() {
    return heldMessages.isEmpty()
            || (!sortedMessages.isEmpty()
                && sortedMessages.element().compareTo(heldMessages.element()) < 0)
        ? sortedMessages
        : heldMessages;
  }
}
