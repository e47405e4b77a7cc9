package org.gareplay.benchmarks.window;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import org.gareplay.codec.Decoder;
import org.gareplay.codec.Encoder;
import org.gareplay.codec.SymbolFormat;
import org.gareplay.emulator.harness.ProtocolPlugins;
import org.gareplay.emulator.plugin.ProtocolPlugin;
import org.gareplay.emulator.scenario.ProtocolKind;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.gareplay.emulator.simulate.Simulation;
import org.gareplay.emulator.simulate.SimulationOptions;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.content.GenerationBuffer;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.EdgeNode;
import org.gareplay.protocol.phone.ContentStore;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.PhoneNode;
import org.gareplay.protocol.phone.PlayedSegment;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.DownlinkMessage;

/** Simulates a scenario with 200 ms segments, and writes the {@link Trace} of its members. */
public final class TraceRecorder implements ProtocolPlugin {
  /** What a phone's clock without offset and drift reads at the start. */
  private static final long BOOT_TIME_US = 1_000_000_000_000L;

  private final ProtocolPlugin delegate = ProtocolPlugins.getPlugin(ProtocolKind.GAREPLAY);
  private final Map<Long, GenerationInfo> generations = new ConcurrentHashMap<>();
  private final Map<Long, Encoder> encoders = new ConcurrentHashMap<>();
  private final Map<Integer, PhoneObserver> observers = new ConcurrentSkipListMap<>();
  private final LongAdder quotaAirBytes = new LongAdder();
  private final LongAdder repairAirBytes = new LongAdder();
  private final int phoneIdStride;
  private final boolean polluted;

  private TraceRecorder(int phoneIdStride, boolean polluted) {
    this.phoneIdStride = phoneIdStride;
    this.polluted = polluted;
  }

  /** Arguments: the output directory, the scenario, every how many phones, PATH=VALUE overrides. */
  public static void main(String[] arguments) throws IOException {
    List<String> overrides =
        new ArrayList<>(
            List.of(
                "streams.0.segment_ms=200",
                "phones.clock_offset_ms=0",
                "phones.clock_drift_ppm=0"));
    overrides.addAll(List.of(arguments).subList(3, arguments.length));
    TraceRecorder recorder =
        new TraceRecorder(Integer.parseInt(arguments[2]), overrides.toString().contains("pollute"));
    Path directory = Path.of(arguments[0]);
    Simulation.runSimulation(
        ScenarioParser.readFile(Path.of(arguments[1]), overrides),
        SimulationOptions.createDefault(directory, 2),
        recorder);
    recorder.createTrace().writeFile(directory.resolve("members.trace"));
  }

  private Trace createTrace() {
    Map<Integer, Map<Integer, Integer>> lengths = new TreeMap<>();
    for (GenerationInfo info : generations.values()) {
      lengths
          .computeIfAbsent(info.segment().number(), number -> new TreeMap<>())
          .put(info.index(), info.length());
    }
    return new Trace(
        lengths.values().stream().map(segment -> List.copyOf(segment.values())).toList(),
        observers.values().stream()
            .filter(phone -> !phone.head)
            .map(phone -> phone.member)
            .toList(),
        quotaAirBytes.sum(),
        repairAirBytes.sum());
  }

  @Override
  public PhoneNode createPhone(
      PhoneConfig config,
      PhoneHost host,
      PhoneListener listener,
      ContentStore store,
      ContentEngine engine) {
    PhoneHost observedHost = observeCalls(PhoneHost.class, host, this::onHostCall);
    if (config.ticket().phoneId() % phoneIdStride != 0) {
      return delegate.createPhone(config, observedHost, listener, store, engine);
    }
    PhoneObserver observer = new PhoneObserver();
    observers.put(config.ticket().phoneId(), observer);
    PhoneListener observedListener = observeCalls(PhoneListener.class, listener, observer::onCall);
    return observeCalls(
        PhoneNode.class,
        delegate.createPhone(config, observedHost, observedListener, store, engine),
        observer::onCall);
  }

  @Override
  public EdgeNode createEdge(EdgeConfig config, EdgeHost host, ContentEngine engine) {
    return observeCalls(
        EdgeNode.class, delegate.createEdge(config, host, engine), this::onEdgeCall);
  }

  private void onEdgeCall(String method, Object[] arguments) {
    if (method.equals("onGeneration")) {
      GenerationInfo info =
          ((GenerationAnnouncement) ((SignedRecord) arguments[1]).getBody()).generation();
      encoders.put(
          info.id(), new Encoder(RlncContentEngine.createFormat(info), (byte[]) arguments[2]));
      generations.put(info.id(), info);
    }
  }

  private void onHostCall(String method, Object[] arguments) {
    if (method.equals("sendFrame")
        && arguments[0] instanceof byte[] frame
        && Frame.parseFrame(frame).body() instanceof FrameBody.Data data) {
      (data.proactive() ? quotaAirBytes : repairAirBytes)
          .add(frame.length + RadioProfile.LINK_HEADER_BYTES);
    }
  }

  private static <T> T observeCalls(
      Class<T> type, T target, BiConsumer<String, Object[]> observer) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              observer.accept(method.getName(), arguments);
              return method.invoke(target, arguments);
            }));
  }

  private final class PhoneObserver {
    private final Trace.Member member =
        new Trace.Member(new ArrayList<>(), new HashMap<>(), new HashMap<>());
    private final Map<Long, Decoder> decoders = new HashMap<>();
    private final Map<Long, Integer> deficits = new HashMap<>();
    private boolean head;

    void onCall(String method, Object[] arguments) {
      if (head) {
        return;
      }
      if (method.equals("onRadioFrame")) {
        onFrame(
            toTraceUs(arguments[0]), Frame.parseFrame((byte[]) arguments[arguments.length - 2]));
      } else if (method.equals("onTowerMessage")) {
        onTowerMessage(
            toTraceUs(arguments[0]), DownlinkMessage.parseMessage((byte[]) arguments[2]));
      } else if (method.equals("onSegmentPlayed")
          && arguments[0] instanceof PlayedSegment played
          && played.outcome() == Outcome.FULL) {
        member.playedUs().put(played.number(), toTraceUs(played.verifiedAtUs()));
      }
    }

    private static int toTraceUs(Object localUs) {
      return Math.toIntExact((Long) localUs - BOOT_TIME_US);
    }

    private void onFrame(int timeUs, Frame frame) {
      if (frame.body() instanceof FrameBody.Data data) {
        byte[] symbol =
            Arrays.copyOfRange(data.bytes(), data.offset(), data.offset() + data.length());
        onSymbol(timeUs, data.generationId(), symbol, frame.senderId(), data.proactive());
      } else if (frame.body() instanceof FrameBody.RecordCopy copy) {
        onRecord(timeUs, copy.record());
      }
    }

    private void onTowerMessage(int timeUs, DownlinkMessage message) {
      if (message instanceof DownlinkMessage.HeadAssignment) {
        head = true;
      } else if (message instanceof DownlinkMessage.RecordDelivery delivery) {
        onRecord(timeUs, delivery.record());
      } else if (message instanceof DownlinkMessage.Stripe stripe) {
        for (byte[] symbol : stripe.symbols()) {
          onSymbol(timeUs, stripe.generationId(), symbol, GenerationBuffer.TRUSTED_SENDER, false);
        }
      }
    }

    private void onRecord(int timeUs, SignedRecord record) {
      if (record.getBody() instanceof Manifest manifest) {
        member.manifestUs().putIfAbsent(manifest.segment().number(), timeUs);
      }
    }

    private void onSymbol(
        int timeUs, long generationId, byte[] symbol, int senderId, boolean proactive) {
      GenerationInfo info = generations.get(generationId);
      Encoder encoder = encoders.get(generationId);
      if (info == null || encoder == null) {
        throw new IllegalStateException("no edge has received generation " + generationId);
      }
      boolean wrong = polluted && !encoder.verifySymbol(symbol);
      member
          .receptions()
          .add(
              new Trace.Reception(
                  timeUs,
                  info.segment().number(),
                  info.index(),
                  SymbolFormat.readSymbolId(symbol, 0),
                  senderId,
                  symbol.length,
                  proactive,
                  !wrong && isDependent(info, symbol),
                  wrong));
    }

    /** Adds {@code symbol} and returns whether its generation was incomplete and gained nothing. */
    private boolean isDependent(GenerationInfo info, byte[] symbol) {
      int previousDeficit = deficits.getOrDefault(info.id(), info.getSymbolCount());
      if (previousDeficit == 0) {
        decoders.remove(info.id());
        return false;
      }
      Decoder decoder =
          decoders.computeIfAbsent(
              info.id(), id -> new Decoder(RlncContentEngine.createFormat(info)));
      decoder.addSymbol(symbol, 0, symbol.length);
      int deficit = info.getSymbolCount() - decoder.computeRank();
      deficits.put(info.id(), deficit);
      if (deficit == previousDeficit) {
        decoder.removeSymbol(decoder.getHeldCount() - 1); // Else they would fill its capacity.
      }
      return deficit == previousDeficit;
    }
  }
}
