package org.gareplay.emulator.simulate;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.gareplay.emulator.channel.Channel;
import org.gareplay.emulator.channel.Frame;
import org.gareplay.emulator.harness.EmulatedPhone;
import org.gareplay.emulator.harness.PhoneSample;
import org.gareplay.emulator.harness.PhoneSetup;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.phone.ContentStore;
import org.gareplay.protocol.phone.MemoryContentStore;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.radio.EncodedFrame;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/** One device in virtual time. Its content store and counters outlast restarts. */
final class VirtualPhone implements PhoneHost {
  private final SimulationContext context;
  private final PhonePartition partition;
  private final Channel channel;
  private final FrameBatches batches;
  private final int index;
  private final int offset;
  private final ContentEngine engine;
  private final Counters earlierCounters = new Counters();

  /** The inputs that arrived during a pause. */
  private final List<PhoneInput> deferredInputs = new ArrayList<>(0);

  private ContentStore store = new MemoryContentStore();
  private @Nullable EmulatedPhone process;
  private boolean isPaused;
  private long nowUs;

  /** A call into the phone's process. */
  interface PhoneInput {
    void applyTo(EmulatedPhone process, long nowUs);
  }

  VirtualPhone(
      SimulationContext context, PhonePartition partition, int index, ContentEngine engine) {
    this.context = context;
    this.partition = partition;
    this.index = index;
    offset = partition.getOffset(index);
    batches = partition.batches;
    this.engine = engine;
    channel = context.harness().getChannel();
  }

  void startProcess(long timeUs, PhoneSetup setup, boolean wipe) {
    if (wipe) {
      store = new MemoryContentStore();
    }
    process =
        new EmulatedPhone(
            context.plugin(),
            setup,
            this,
            store,
            engine,
            output ->
                partition.addEffect(nowUs, index, () -> context.harness().onPhoneOutput(output)));
    handleInput(timeUs, EmulatedPhone::start);
  }

  void crashProcess(long timeUs) {
    if (process != null) {
      process.getStatus(timeUs).counters().forEach(earlierCounters::add);
    }
    process = null;
    isPaused = false;
    deferredInputs.clear();
    batches.stopReception(offset);
    setTimer(Long.MAX_VALUE);
  }

  void setPaused(long timeUs, boolean paused) {
    isPaused = paused;
    if (paused) {
      batches.stopReception(offset);
    } else if (process != null) {
      batches.setCoalescing(offset, process.getFrameCoalescing());
    }
    setTimer(paused ? Long.MAX_VALUE : timeUs);
    if (!paused) {
      deferredInputs.forEach(input -> handleInput(timeUs, input));
      deferredInputs.clear();
    }
  }

  @Nullable PhoneSample takeSample(long timeUs) {
    return process == null ? null : process.takeSample(timeUs);
  }

  Map<String, Long> getCounters(long timeUs) {
    Map<String, Long> sums = earlierCounters.toMap();
    if (process != null) {
      process
          .getStatus(timeUs)
          .counters()
          .forEach((name, count) -> sums.merge(name, count, Long::sum));
    }
    return sums;
  }

  void handleInput(long timeUs, PhoneInput input) {
    if (isPaused) {
      deferredInputs.add(input);
    } else if (process != null) {
      runTimers(timeUs);
      nowUs = timeUs;
      if (!batches.isEmpty(offset)) {
        batches.deliverFrames(offset, timeUs, process);
      }
      input.applyTo(process, timeUs);
      finishCall(process, timeUs);
    }
  }

  /** Delivers the batches and fires the timers that are due at or before {@code timeUs}. */
  void runTimers(long timeUs) {
    while (partition.getTimerUs(offset) <= timeUs && process != null) {
      nowUs = partition.getTimerUs(offset);
      if (batches.isEmpty(offset)) {
        process.onTimer(nowUs);
        finishCall(process, nowUs + WindowTask.MIN_TIMER_INTERVAL_US);
      } else {
        batches.deliverFrames(offset, nowUs, process);
        finishCall(process, nowUs);
      }
    }
  }

  private void finishCall(EmulatedPhone running, long minTimerUs) {
    batches.setCoalescing(offset, running.getFrameCoalescing());
    setTimer(Math.max(minTimerUs, running.getNextTimerUs()));
  }

  @Override
  public RadioProfile getRadioProfile() {
    return channel.getRadioProfile();
  }

  @Override
  public void sendFrame(byte[] frame, Rate rate, int powerDbm) {
    int controlBytes = context.plugin().countControlBytes(frame);
    channel.send(
        index,
        nowUs,
        new Frame(
            frame,
            frame.length,
            controlBytes,
            rate,
            powerDbm,
            new FrameAttachment(new EncodedFrame(frame), context.trace().createEntry(nowUs))));
  }

  @Override
  public int getQueuedFrameCount() {
    return channel.getQueuedFrameCount(index, nowUs);
  }

  @Override
  public void sendToEdge(int edgeId, byte[] message) {
    long sentAtUs = nowUs;
    partition.addEffect(
        sentAtUs,
        index,
        () -> context.harness().getTower().sendUplink(sentAtUs, index, edgeId, message));
  }

  @Override
  public double getBatteryLevel() {
    throw new UnsupportedOperationException("EmulatedPhone holds the battery level");
  }

  private void setTimer(long timeUs) {
    partition.setTimer(offset, timeUs);
  }
}
