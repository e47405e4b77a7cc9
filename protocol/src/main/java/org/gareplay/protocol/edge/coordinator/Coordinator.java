package org.gareplay.protocol.edge.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.venue.VenueMap;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.UnknownTypeException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Lets all edges agree on one schedule. One edge, the coordinator, decides it from the others'
 * reports and repeats it through the origin. Any edge takes over from the last schedule if that
 * stops; meanwhile every edge keeps applying it, so the role is never urgent.
 */
public final class Coordinator {
  private static final long INTERVAL_US = 200_000;

  /** Longer than an election at the origin, during which no message passes. */
  private static final long TIMEOUT_US = 1_000_000;

  /** Edges take over one after another, so that usually only one of them computes a plan. */
  private static final long TAKEOVER_STEP_US = 10_000;

  private static final int REPORT_TYPE = 1;
  private static final int SCHEDULE_TYPE = 2;
  private static final int UPDATE_TYPE = 6;
  private static final int REQUEST_TYPE = 7;

  private record Reports(long receivedAtUs, List<BlockReport> blocks) {}

  private record Plan(VenuePlanner planner, int radioHash, List<ZoneSchedule> zones) {}

  private final int edgeId;
  private final EdgeHost host;
  private final VenueMap venue;
  private final RenditionRates rates;
  private final Supplier<Map<Integer, List<Demand>>> clipDemands;
  private final Map<Integer, Reports> reportsByEdgeId = new TreeMap<>();

  /** Null unless this edge has decided the schedule that is in force. */
  private @Nullable VenuePlanner planner;

  /** A plan of 1,000 blocks can take 300 ms, so it runs in the background. It reads the rates. */
  private @Nullable CompletableFuture<Plan> pendingPlan;

  private boolean planSuperseded;
  private final List<Runnable> deferredUpdates = new ArrayList<>();
  private @Nullable VenueSchedule schedule;
  private @Nullable VenueSchedule previousSchedule;
  private long takeoverAtUs = Times.FOREVER_US;
  private long dueUs = Times.NEVER_US;
  private long echoedAtUs = Times.NEVER_US;
  private long connectedSinceUs;

  /**
   * Creates the role; {@code clipDemands} returns those of pushed clips by a block of their zone.
   */
  public Coordinator(
      int edgeId,
      EdgeHost host,
      VenueMap venue,
      RenditionRates rates,
      Supplier<Map<Integer, List<Demand>>> clipDemands) {
    this.clipDemands = clipDemands;
    this.edgeId = edgeId;
    this.host = host;
    this.venue = venue;
    this.rates = rates;
  }

  /** Returns the newest schedule, or null shortly after the start. */
  public @Nullable VenueSchedule getSchedule() {
    return schedule;
  }

  /**
   * Returns the schedule that every edge held when the origin signed a record at {@code
   * signedAtUs}.
   */
  public @Nullable VenueSchedule getScheduleAt(long signedAtUs) {
    return schedule != null
            && previousSchedule != null
            && signedAtUs - schedule.decidedAtUs() < INTERVAL_US / 4
        ? previousSchedule
        : schedule;
  }

  public void onEdgeMessage(long nowUs, byte[] message) {
    WireReader reader = new WireReader(message);
    int typeCode = reader.readUint8();
    if (typeCode == REPORT_TYPE) {
      reportsByEdgeId.put(reader.readInt32(), new Reports(nowUs, readReports(reader)));
    } else if (typeCode == SCHEDULE_TYPE) {
      onSchedule(nowUs, VenueSchedule.readFrom(reader));
    } else if (typeCode == UPDATE_TYPE) {
      onUpdate(nowUs, ScheduleUpdate.readFrom(reader));
    } else if (typeCode == REQUEST_TYPE) {
      onRequest(reader.readInt32("edge", 0, Integer.MAX_VALUE));
    } else {
      throw new UnknownTypeException("edge message", typeCode);
    }
  }

  private List<BlockReport> readReports(WireReader reader) {
    List<BlockReport> reports = reader.readList(venue.blocks().size(), BlockReport::readFrom);
    reports.forEach(
        report -> WireReader.checkRange("block", report.block(), 0, venue.blocks().size() - 1));
    return reports;
  }

  private void onSchedule(long nowUs, VenueSchedule received) {
    int[] blockIds =
        received.zones().stream()
            .flatMap(zone -> zone.blocks().stream())
            .mapToInt(ZoneSchedule.Block::id)
            .sorted()
            .toArray();
    if (!Arrays.equals(blockIds, IntStream.range(0, venue.blocks().size()).toArray())) {
      throw new MalformedMessageException(
          "schedule has "
              + blockIds.length
              + " blocks, expected each of "
              + venue.blocks().size()
              + " once");
    }
    if (received.coordinatorId() == edgeId) {
      onEcho(nowUs);
    } else if (schedule == null || received.supersedes(schedule)) {
      yieldRole(nowUs);
      setSchedule(received);
    }
  }

  /** Applies {@code update}, or asks for the whole schedule if this edge lacks its base. */
  private void onUpdate(long nowUs, ScheduleUpdate update) {
    VenueSchedule changes = update.changes();
    if (changes.coordinatorId() == edgeId) {
      onEcho(nowUs);
    } else if (schedule == null || changes.supersedes(schedule)) {
      yieldRole(nowUs);
      VenueSchedule whole = update.applyTo(schedule);
      if (whole != null) {
        setSchedule(whole);
      } else {
        host.sendToEdges(
            changes.coordinatorId(),
            new WireWriter().writeInt8(REQUEST_TYPE).writeInt32(edgeId).toByteArray());
      }
    }
  }

  private void onRequest(int requesterId) {
    if (schedule != null) {
      host.sendToEdges(requesterId, encodeSchedule(schedule));
    }
  }

  private void onEcho(long nowUs) {
    connectedSinceUs = nowUs - echoedAtUs > 2 * INTERVAL_US ? nowUs : connectedSinceUs;
    echoedAtUs = nowUs;
  }

  private void yieldRole(long nowUs) {
    planner = null;
    planSuperseded = true;
    takeoverAtUs = nowUs + TIMEOUT_US + edgeId * TAKEOVER_STEP_US;
  }

  private void setSchedule(VenueSchedule update) {
    if (schedule != null && update.version() != schedule.version()) {
      previousSchedule = schedule;
    }
    schedule = update;
  }

  /** Sends this edge's reports when they are due or, as the coordinator, the next schedule. */
  public void onTimer(
      long nowUs,
      RadioProfile radio,
      Directory directory,
      Supplier<List<BlockReport>> reportSupplier) {
    if (takeoverAtUs == Times.FOREVER_US) {
      takeoverAtUs = nowUs + INTERVAL_US + (edgeId + 1) * TAKEOVER_STEP_US;
    }
    if (nowUs >= takeoverAtUs && nowUs >= dueUs) {
      dueUs = nowUs + INTERVAL_US;
      if (pendingPlan != null || !startPlan(nowUs, radio, directory, reportSupplier)) {
        repeatSchedule();
      }
    } else if (schedule != null && nowUs >= dueUs) {
      dueUs = nowUs + INTERVAL_US;
      WireWriter writer = new WireWriter().writeInt8(REPORT_TYPE).writeInt32(edgeId);
      host.sendToEdges(
          schedule.coordinatorId(),
          writer.writeList(reportSupplier.get(), BlockReport::writeTo).toByteArray());
    }
    pollPlan(nowUs);
  }

  /** Runs {@code update} of the rendition rates as soon as no plan reads them. */
  public void updateRates(Runnable update) {
    if (pendingPlan == null) {
      update.run();
    } else {
      deferredUpdates.add(update);
    }
  }

  /** Starts to plan the next schedule, and returns false if the reports do not allow that yet. */
  private boolean startPlan(
      long nowUs,
      RadioProfile radio,
      Directory directory,
      Supplier<List<BlockReport>> reportSupplier) {
    int radioHash = radio.toString().hashCode();
    VenueSchedule current = schedule != null && schedule.radioHash() == radioHash ? schedule : null;
    // Until the others have had time to answer, missing reports would look like empty blocks.
    if (current != null
        && (nowUs - echoedAtUs > 2 * INTERVAL_US || nowUs - connectedSinceUs < INTERVAL_US)) {
      return false;
    }
    List<BlockReport> reports =
        current == null ? reportSupplier.get() : collectReports(nowUs, reportSupplier.get());
    Map<Integer, List<Demand>> clips = clipDemands.get();
    VenuePlanner previousPlanner = current == null ? null : planner;
    planSuperseded = false;
    pendingPlan =
        CompletableFuture.supplyAsync(
            () -> {
              VenuePlanner used =
                  previousPlanner == null
                      ? new VenuePlanner(nowUs, venue, radio, rates, current)
                      : previousPlanner;
              return new Plan(
                  used, radioHash, used.planZones(nowUs, current, reports, clips, directory));
            },
            host::runInBackground);
    return true;
  }

  private List<BlockReport> collectReports(long nowUs, List<BlockReport> ownReports) {
    reportsByEdgeId.put(edgeId, new Reports(nowUs, ownReports));
    reportsByEdgeId.values().removeIf(reports -> nowUs - reports.receivedAtUs > TIMEOUT_US);
    return reportsByEdgeId.values().stream()
        .flatMap(edge -> edge.blocks.stream())
        .collect(Collectors.toList());
  }

  /** Sends the schedule of a finished plan. */
  private void pollPlan(long nowUs) {
    CompletableFuture<Plan> finished = pendingPlan;
    if (finished == null || !finished.isDone()) {
      return;
    }
    pendingPlan = null;
    deferredUpdates.forEach(Runnable::run);
    deferredUpdates.clear();
    Plan plan = finished.join();
    if (!planSuperseded) {
      planner = plan.planner;
      sendSchedule(
          new VenueSchedule(
              schedule == null ? 0 : schedule.version() + 1,
              edgeId,
              nowUs,
              plan.radioHash,
              plan.zones));
    }
  }

  private void repeatSchedule() {
    VenueSchedule current = schedule;
    if (current != null) {
      sendSchedule(
          new VenueSchedule(
              current.version(),
              edgeId,
              current.decidedAtUs(),
              current.radioHash(),
              current.zones()));
    }
  }

  private void sendSchedule(VenueSchedule next) {
    ScheduleUpdate update = schedule == null ? null : ScheduleUpdate.createUpdate(schedule, next);
    setSchedule(next);
    host.sendToEdges(
        EdgeHost.ALL_EDGES,
        update == null
            ? encodeSchedule(next)
            : update.writeTo(new WireWriter().writeInt8(UPDATE_TYPE)).toByteArray());
  }

  static byte[] encodeSchedule(VenueSchedule whole) {
    return whole.writeTo(new WireWriter().writeInt8(SCHEDULE_TYPE)).toByteArray();
  }
}
