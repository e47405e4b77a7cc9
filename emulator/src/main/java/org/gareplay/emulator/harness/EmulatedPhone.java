package org.gareplay.emulator.harness;

import java.util.function.Consumer;
import org.gareplay.emulator.content.SharedContent;
import org.gareplay.emulator.plugin.ProtocolPlugin;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.phone.ContentStore;
import org.gareplay.protocol.phone.DutyLimits;
import org.gareplay.protocol.phone.FrameCoalescing;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.phone.PhoneNode;
import org.gareplay.protocol.phone.PhoneStatus;
import org.gareplay.protocol.phone.PlayedSegment;
import org.gareplay.protocol.phone.RenditionListener;
import org.gareplay.protocol.radio.EncodedFrame;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.tower.CutResult;
import org.gareplay.protocol.tower.FanCut;
import org.jspecify.annotations.Nullable;

/**
 * One start of one phone: the protocol under test behind an imperfect clock, with its output
 * hashed. Every time that crosses this class's interface is the true time since the start of the
 * run.
 */
public final class EmulatedPhone implements PhoneNode {
  private final PhoneConfig config;
  private final PhoneClock clock;
  private final DeviceHost host;
  private final Consumer<PhoneOutput> outputSink;
  private final PhoneNode node;
  private long trueTimeUs;
  private long localTimerUs = Long.MAX_VALUE;
  private long trueTimerUs = Long.MAX_VALUE;

  /** Creates a phone. The battery level of {@code links} is not used. */
  public EmulatedPhone(
      PhoneSetup setup,
      PhoneHost links,
      ContentStore store,
      ContentEngine engine,
      Consumer<PhoneOutput> outputSink) {
    this(ProtocolPlugins.getPlugin(setup.protocol()), setup, links, store, engine, outputSink);
  }

  /** Creates a phone that runs {@code plugin} instead of the protocol named in {@code setup}. */
  public EmulatedPhone(
      ProtocolPlugin plugin,
      PhoneSetup setup,
      PhoneHost links,
      ContentStore store,
      ContentEngine engine,
      Consumer<PhoneOutput> outputSink) {
    this.outputSink = outputSink;
    config = setup.config();
    clock = new PhoneClock(setup.clockOffsetUs(), setup.clockDriftPpm());
    host = new DeviceHost(plugin, links, setup.batteryLevel());
    node = plugin.createPhone(config, host, new HashingListener(), store, engine);
  }

  public void applyCommand(long nowUs, PhoneCommand command) {
    if (command instanceof PhoneCommand.Subscribe subscribe) {
      subscribeStream(nowUs, subscribe.stream());
    } else if (command instanceof PhoneCommand.RequestSegments request) {
      requestSegments(nowUs, request.stream(), request.first(), request.last());
    } else if (command instanceof PhoneCommand.RequestClip request) {
      requestClip(nowUs, request.clip());
    } else if (command instanceof PhoneCommand.SetBattery battery) {
      host.batteryLevel = battery.level();
    } else if (command instanceof PhoneCommand.SetClock error) {
      clock.setError(nowUs, error.offsetUs(), error.driftPpm());
      trueTimerUs = clock.toTrueUs(localTimerUs);
    } else if (command instanceof PhoneCommand.SetPollution pollution) {
      ensureAdversary().setPollution(pollution.share(), pollution.sameError());
    } else if (command instanceof PhoneCommand.SetForgery forgery) {
      ensureAdversary().setForgeryKinds(nowUs, forgery.kinds());
    } else if (command instanceof PhoneCommand.SetWithholding withholding) {
      host.isWithholding = withholding.isWithholding();
    }
  }

  public PhoneSample takeSample(long nowUs) {
    PhoneStatus status = getStatus(nowUs);
    return new PhoneSample(
        status.enrolled(), status.head(), status.block(), status.protocolTimeUs() - nowUs);
  }

  @Override
  public void start(long nowUs) {
    node.start(readClock(nowUs));
  }

  @Override
  public void onRadioFrame(long nowUs, byte[] frame, float rssiDbm) {
    onRadioFrame(nowUs, nowUs, new EncodedFrame(frame), rssiDbm);
  }

  @Override
  public void onRadioFrame(long nowUs, long receivedAtUs, EncodedFrame frame, float rssiDbm) {
    if (host.adversary != null) {
      host.adversary.onRadioFrame(frame.getBytes());
    }
    long localUs = readClock(nowUs);
    node.onRadioFrame(localUs, localUs - (nowUs - receivedAtUs), frame, rssiDbm);
  }

  @Override
  public FrameCoalescing getFrameCoalescing() {
    return node.getFrameCoalescing();
  }

  @Override
  public void onTowerMessage(long nowUs, int edgeId, byte[] message) {
    node.onTowerMessage(readClock(nowUs), edgeId, message);
  }

  @Override
  public void onTimer(long nowUs) {
    Adversary adversary = host.adversary;
    if (adversary != null && nowUs >= adversary.getNextForgeryUs()) {
      adversary.sendForgery(nowUs, getStatus(nowUs), host.links);
    }
    node.onTimer(readClock(nowUs));
  }

  @Override
  public long getNextTimerUs() {
    long localUs = node.getNextTimerUs();
    if (localUs != localTimerUs) {
      localTimerUs = localUs;
      trueTimerUs = clock.toTrueUs(localUs);
    }
    return host.adversary == null
        ? trueTimerUs
        : Math.min(trueTimerUs, host.adversary.getNextForgeryUs());
  }

  @Override
  public void subscribeStream(long nowUs, @Nullable String stream) {
    node.subscribeStream(readClock(nowUs), stream);
  }

  @Override
  public void requestSegments(long nowUs, String stream, int first, int last) {
    node.requestSegments(readClock(nowUs), stream, first, last);
  }

  @Override
  public void requestClip(long nowUs, String clip) {
    node.requestClip(readClock(nowUs), clip);
  }

  @Override
  public void cancelClip(long nowUs, String clip) {
    node.cancelClip(readClock(nowUs), clip);
  }

  @Override
  public void requestCut(long nowUs, FanCut cut, Consumer<CutResult> callback) {
    node.requestCut(readClock(nowUs), cut, callback);
  }

  @Override
  public void setDutyLimits(long nowUs, DutyLimits limits) {
    node.setDutyLimits(readClock(nowUs), limits);
  }

  @Override
  public PhoneStatus getStatus(long nowUs) {
    return node.getStatus(clock.peekLocalUs(nowUs));
  }

  private long readClock(long nowUs) {
    trueTimeUs = nowUs;
    return clock.readLocalUs(nowUs);
  }

  private Adversary ensureAdversary() {
    if (host.adversary == null) {
      host.adversary = new Adversary(config.ticket(), config.randomSeed());
    }
    return host.adversary;
  }

  private static @Nullable String hashBytes(byte[] bytes) {
    return SharedContent.isUnhashed(bytes) ? null : Hashes.hashRepeatedToHex(bytes);
  }

  private final class HashingListener implements RenditionListener {
    @Override
    public void onSegmentPlayed(PlayedSegment played) {
      boolean isSkipped = played.outcome() == Outcome.SKIPPED;
      long verifiedUs =
          isSkipped ? trueTimeUs : Math.min(trueTimeUs, clock.toTrueUs(played.verifiedAtUs()));
      outputSink.accept(
          new PhoneOutput.Played(
              trueTimeUs,
              config.ticket().phoneId(),
              played.stream(),
              played.number(),
              played.outcome(),
              played.rendition(),
              isSkipped ? null : hashBytes(played.bytes()),
              verifiedUs));
    }

    @Override
    public void onHeadReplaced(int replacedPhoneId) {
      outputSink.accept(
          new PhoneOutput.Takeover(trueTimeUs, config.ticket().phoneId(), replacedPhoneId));
    }

    @Override
    public void onSegmentFetched(String stream, int segment, byte[] bytes) {
      outputSink.accept(
          new PhoneOutput.Fetched(
              trueTimeUs, config.ticket().phoneId(), stream, segment, hashBytes(bytes)));
    }

    @Override
    public void onClipSegmentFetched(ClipEntry clip, int index, int rendition, byte[] bytes) {
      outputSink.accept(
          new PhoneOutput.ClipFetched(
              trueTimeUs,
              config.ticket().phoneId(),
              clip.name(),
              index,
              rendition,
              hashBytes(bytes)));
    }
  }
}
