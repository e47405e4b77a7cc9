package org.gareplay.benchmarks.crowd;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gareplay.benchmarks.crowd.Event.Kind;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.server.transport.ServerClock;
import org.gareplay.server.transport.VenueFile;

/**
 * Runs the cameras of a crowd, samples its servers' CPU time and leader, and finally downloads each
 * acknowledged segment.
 */
final class CameraWorker {
  static final int CAMERA_COUNT = 4;
  private static final int SAMPLE_INTERVAL_S = 5;
  private static final long LEADER_TIMEOUT_US = 60_000_000;
  private static final Pattern CPU_METRIC = Pattern.compile("(?m)^process_cpu_seconds_total (.+)$");

  private final CrowdVenue venue;
  private final RunOptions run;
  private final Queue<Event> events = new ConcurrentLinkedQueue<>();

  CameraWorker(CrowdVenue venue, RunOptions run) {
    this.venue = venue;
    this.run = run;
  }

  private interface Sampler {
    void takeSample() throws IOException, InterruptedException;
  }

  void runCameras(Path spoolDirectory) throws IOException, InterruptedException {
    try (HistoryFile history = run.createHistory("cameras")) {
      // A server that does not answer must not delay the samples of another.
      ScheduledExecutorService samplers =
          Executors.newScheduledThreadPool(venue.file.edges().size() + CrowdVenue.ORIGIN_COUNT + 1);
      sampleCpuTimes(samplers, Kind.ORIGIN_CPU_TIME, venue.file.origins());
      sampleCpuTimes(samplers, Kind.EDGE_CPU_TIME, venue.file.edges());
      scheduleSampler(
          samplers,
          () ->
              venue
                  .findLeader()
                  .ifPresent(id -> events.add(Event.createEvent(Kind.LEADER, id, 0, 0))));
      int failureCount;
      Cameras cameras = new Cameras(venue, spoolDirectory, CAMERA_COUNT, events::add);
      try (cameras) {
        // The phones' last stripes must not fall into the cameras' end, whatever the hosts' clocks.
        TimeUnit.MICROSECONDS.sleep(run.getEndUs() + 1_000_000 - ServerClock.getNowUs());
        failureCount = (int) cameras.countFailures();
      } finally {
        samplers.shutdownNow();
      }
      downloadSegments(cameras.getNamesByStreamId());
      events.forEach(history::writeEvent);
      history.writeEvent(Event.createEvent(Kind.CAMERAS_ENDED, 0, failureCount, 0));
    }
  }

  private void sampleCpuTimes(
      ScheduledExecutorService samplers, Kind kind, List<VenueFile.Node> nodes) {
    for (int index = 0; index < nodes.size(); index++) {
      int id = index;
      scheduleSampler(
          samplers,
          () -> {
            byte[] body = venue.fetchResource(nodes.get(id), "/metrics");
            Matcher metric =
                CPU_METRIC.matcher(body == null ? "" : new String(body, StandardCharsets.UTF_8));
            if (metric.find()) {
              long cpuTimeUs = (long) (1e6 * Double.parseDouble(metric.group(1)));
              events.add(Event.createEvent(kind, id, 0, cpuTimeUs));
            }
          });
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure ends the process.
  private void scheduleSampler(ScheduledExecutorService samplers, Sampler sampler) {
    samplers.scheduleAtFixedRate(
        () -> {
          try {
            sampler.takeSample();
          } catch (InterruptedException expected) {
            // The run has ended.
          } catch (IOException | RuntimeException e) {
            CrowdWorker.abortProcess(e);
          }
        },
        run.getStartUs() - ServerClock.getNowUs(),
        TimeUnit.SECONDS.toMicros(SAMPLE_INTERVAL_S),
        TimeUnit.MICROSECONDS);
  }

  /** Without a leader, the history shows all segments as lost. */
  private void downloadSegments(Map<Integer, String> namesByStreamId)
      throws IOException, InterruptedException {
    long deadlineUs = ServerClock.getNowUs() + LEADER_TIMEOUT_US;
    OptionalInt leaderId = venue.findLeader();
    for (; leaderId.isEmpty(); leaderId = venue.findLeader()) {
      if (ServerClock.getNowUs() > deadlineUs) {
        return;
      }
      Thread.sleep(100);
    }
    VenueFile.Node leader = venue.file.origins().get(leaderId.getAsInt());
    for (Event event : events.stream().filter(e -> e.kind() == Kind.ACKNOWLEDGED).toList()) {
      String stream = namesByStreamId.get(event.subjectId());
      byte[] segment =
          venue.fetchResource(leader, "/api/v1/streams/" + stream + "/segments/" + event.number());
      if (segment != null) {
        long hash = Sha256.hashBytes(segment).word0();
        events.add(Event.createEvent(Kind.DOWNLOADED, event.subjectId(), event.number(), hash));
      }
    }
  }
}
