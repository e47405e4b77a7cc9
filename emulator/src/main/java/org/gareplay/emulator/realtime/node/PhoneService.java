package org.gareplay.emulator.realtime.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.gareplay.client.runtime.Device;
import org.gareplay.client.runtime.DiskContentStore;
import org.gareplay.client.runtime.EventLoop;
import org.gareplay.client.runtime.EventLoopGroup;
import org.gareplay.client.runtime.PhoneDriver;
import org.gareplay.client.runtime.TowerLink;
import org.gareplay.emulator.content.SharedContent;
import org.gareplay.emulator.harness.EmulatedPhone;
import org.gareplay.emulator.harness.PhoneCommand;
import org.gareplay.emulator.harness.PhoneSample;
import org.gareplay.emulator.harness.PhoneSetup;
import org.gareplay.emulator.harness.ProtocolPlugins;
import org.gareplay.emulator.plugin.ProtocolPlugin;
import org.gareplay.emulator.realtime.control.HostHealth;
import org.gareplay.emulator.realtime.control.Message;
import org.gareplay.emulator.realtime.control.NodeEvent;
import org.gareplay.protocol.phone.ContentStore;
import org.gareplay.protocol.phone.MemoryContentStore;
import org.gareplay.protocol.phone.PhoneStatus;
import org.gareplay.protocol.wire.Counters;
import org.gareplay.server.storage.Directories;
import org.jspecify.annotations.Nullable;

/**
 * Runs the phones of one process on the client library's runtime. A single phone stores its cache
 * on disk; several keep theirs on the heap, where they share the bytes that each has verified.
 */
final class PhoneService implements NodeService {
  private static final int PHONES_PER_MEMBER_THREAD = 32;
  private static final int PHONES_PER_SENDER_LOOP = 60;
  private static final long CLOCK_SAMPLE_RESOLUTION_US = 10;

  /** One phone, across its restarts. */
  private static final class Slot {
    final Counters earlierCounters = new Counters();
    @Nullable ContentStore store;
    @Nullable PhoneDriver driver;
    @Nullable PhoneSample reportedSample;
    TowerLink.Receiver downlink = (edgeId, message) -> {};
    boolean paused;
    volatile @Nullable PhoneSample sample;
    volatile Map<String, Long> counters = Map.of();
  }

  private final NodeContext context;
  private final @Nullable EmbeddedPhone embeddedPhone;
  private final int phoneCount;
  private final EventLoopGroup loops;
  private final EventLoop diskLoop = new EventLoop("disk");
  private final SharedContent content = new SharedContent();
  private final PhoneMonitor monitor = new PhoneMonitor();
  private final Map<Integer, Slot> slots = new HashMap<>();

  PhoneService(NodeContext context, @Nullable EmbeddedPhone embeddedPhone) {
    this.context = context;
    this.embeddedPhone = embeddedPhone;
    phoneCount = context.configuration.session().phoneCount();
    int coreCount = Runtime.getRuntime().availableProcessors();
    // A head loses its turn if it waits 1.5 ms for a core, so members leave a quarter of them.
    int memberThreadCount =
        Math.min(1 + phoneCount / PHONES_PER_MEMBER_THREAD, coreCount - coreCount / 4);
    int senderLoopCount = Math.min(1 + phoneCount / PHONES_PER_SENDER_LOOP, coreCount);
    loops = new EventLoopGroup(senderLoopCount, phoneCount == 1 ? 0 : memberThreadCount);
  }

  @Override
  public void onMessage(Message message) throws IOException {
    if (message instanceof Message.TowerData data) {
      getSlot(data.phone()).downlink.onMessage(data.edgeId(), data.bytes());
    } else if (message instanceof Message.ControlPhone control) {
      submitCommand(
          getSlot(control.phone()), (phone, nowUs) -> phone.applyCommand(nowUs, control.command()));
      if (embeddedPhone != null && control.command() instanceof PhoneCommand.Subscribe) {
        embeddedPhone.restoreSettings();
      }
    } else if (message instanceof Message.StartPhone start) {
      startPhone(start.setup(), start.wipe());
    } else if (message instanceof Message.CrashPhone crash) {
      crashPhone(getSlot(crash.phone()));
    } else if (message instanceof Message.PausePhone pause) {
      Slot slot = getSlot(pause.phone());
      slot.paused = pause.paused();
      if (slot.driver != null) {
        slot.driver.setPaused(pause.paused());
      }
    } else if (message instanceof Message.SetRadioProfile radio) {
      context.radio.setProfile(radio.profile());
    }
  }

  @Override
  public void onTick() {
    for (Slot slot : slots.values()) {
      if (!slot.paused) {
        submitCommand(
            slot,
            (phone, nowUs) -> {
              PhoneStatus status = phone.getStatus(nowUs);
              slot.sample =
                  new PhoneSample(
                      status.enrolled(),
                      status.head(),
                      status.block(),
                      status.protocolTimeUs() - nowUs);
              slot.counters = status.counters();
            });
      }
    }
  }

  @Override
  public Map<Integer, PhoneSample> drainSamples(boolean all) {
    Map<Integer, PhoneSample> samples = new HashMap<>();
    slots.forEach(
        (phone, slot) -> {
          PhoneSample sample = slot.sample;
          if (sample != null
              && (all || slot.reportedSample == null || hasChanged(slot.reportedSample, sample))) {
            slot.reportedSample = sample;
            samples.put(phone, sample);
          }
        });
    return samples;
  }

  @Override
  public Map<Integer, Map<String, Long>> getCounters() {
    Map<Integer, Map<String, Long>> countersByPhone = new HashMap<>();
    slots.forEach(
        (phone, slot) -> {
          Map<String, Long> sums = new HashMap<>(slot.earlierCounters.toMap());
          slot.counters.forEach((name, count) -> sums.merge(name, count, Long::sum));
          countersByPhone.put(phone, sums);
        });
    return countersByPhone;
  }

  @Override
  public HostHealth drainHealth() {
    return monitor.drainHealth(context.radio);
  }

  @Override
  public void close() {
    slots.values().forEach(this::crashPhone);
    loops.close();
    slots.values().forEach(PhoneService::closeStore);
    diskLoop.close();
  }

  private Slot getSlot(int phone) {
    return slots.computeIfAbsent(phone, key -> new Slot());
  }

  private void startPhone(PhoneSetup setup, boolean wipe) throws IOException {
    int phone = setup.config().ticket().phoneId();
    Slot slot = getSlot(phone);
    crashPhone(slot);
    if (wipe) {
      closeStore(slot);
    }
    ContentStore store = wipe || slot.store == null ? createStore(wipe) : slot.store;
    slot.store = store;
    ProtocolPlugin protocol = ProtocolPlugins.getPlugin(setup.protocol());
    ProtocolPlugin plugin = embeddedPhone == null ? protocol : embeddedPhone.copyOutput(protocol);
    Device device =
        new Device(
            context.radio.createRadio(phone),
            new Uplink(phone),
            setup::batteryLevel,
            context::toTrueUs);
    slot.driver =
        new PhoneDriver(
            loops,
            device,
            monitor,
            host ->
                new EmulatedPhone(
                    plugin,
                    setup,
                    host,
                    store,
                    content.getPayloadEngine(),
                    output -> context.addEvent(new NodeEvent.Output(output.timeUs(), output))));
    if (embeddedPhone != null) {
      embeddedPhone.setDriver(slot.driver);
      embeddedPhone.restoreClipRequests();
      embeddedPhone.restoreSettings();
    }
  }

  private ContentStore createStore(boolean wipe) throws IOException {
    if (phoneCount > 1 || embeddedPhone != null) {
      return new MemoryContentStore();
    }
    if (wipe) {
      Directories.deleteRecursively(context.options.dataDirectory());
    }
    return new DiskContentStore(context.options.dataDirectory(), diskLoop);
  }

  /** Releases the cache directory for the next store of this process, as after the warm-up. */
  private static void closeStore(Slot slot) {
    if (slot.store instanceof DiskContentStore store) {
      try {
        store.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void crashPhone(Slot slot) {
    if (slot.driver == null) {
      return;
    }
    if (embeddedPhone != null) {
      embeddedPhone.setDriver(null);
    }
    slot.driver.close();
    slot.driver = null;
    slot.paused = false;
    slot.sample = null;
    slot.reportedSample = null;
    slot.counters.forEach(slot.earlierCounters::add);
    slot.counters = Map.of();
  }

  private static void submitCommand(Slot slot, ObjLongConsumer<EmulatedPhone> command) {
    if (slot.driver != null) {
      slot.driver.submitCommand((node, nowUs) -> command.accept((EmulatedPhone) node, nowUs));
    }
  }

  private static boolean hasChanged(PhoneSample previous, PhoneSample sample) {
    return previous.enrolled() != sample.enrolled()
        || previous.head() != sample.head()
        || previous.cluster() != sample.cluster()
        || Math.abs(previous.clockOffsetUs() - sample.clockOffsetUs())
            >= CLOCK_SAMPLE_RESOLUTION_US;
  }

  /** Sends to the medium's tower model. Downlink messages arrive through {@link #onMessage}. */
  private final class Uplink implements TowerLink {
    private final int phone;

    Uplink(int phone) {
      this.phone = phone;
    }

    @Override
    public void start(Receiver receiver) {
      getSlot(phone).downlink = receiver;
    }

    @Override
    public void sendMessage(int edgeId, byte[] message) {
      context.sendMessage(new Message.TowerData(phone, edgeId, message));
    }

    @Override
    public void close() {
      start((edgeId, message) -> {});
    }
  }
}
