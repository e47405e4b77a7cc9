import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.gareplay.client.ClientBuilder;
import org.gareplay.client.GaReplayClient;
import org.gareplay.client.MulticastRadio;
import org.gareplay.client.Radio;
import org.gareplay.client.VenueProfile;
import org.gareplay.protocol.phone.PlayedSegment;
import org.gareplay.protocol.phone.RenditionListener;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.record.ClipEntry;

/**
 * An application on the public client API that prints each callback as a JSON line. Arguments:
 * PROFILE_FILE TICKET RADIO_URI CACHE_DIRECTORY STREAM. Input lines: "stream NAME", "clip NAME",
 * "segment STREAM NUMBER", "fan-cut STREAM LAST", or "cut DURATION_MS", which discards the frames
 * that the phone sends. Each segment of an upload is also written to uploaded/SHA256.
 */
final class PhoneProbe implements RenditionListener {
  private final GaReplayClient client;

  private PhoneProbe(GaReplayClient client) {
    this.client = client;
  }

  public static void main(String[] arguments) throws IOException {
    VenueProfile venue = VenueProfile.parseProfile(Files.readString(Path.of(arguments[0])));
    LossyRadio radio = new LossyRadio(MulticastRadio.openRadio(URI.create(arguments[2])));
    Thread stallMonitor = new Thread(PhoneProbe::monitorStalls);
    stallMonitor.setDaemon(true);
    stallMonitor.start();
    try (GaReplayClient client =
        new ClientBuilder(venue, arguments[1], Path.of(arguments[3])).startClient(radio)) {
      client.addListener(new PhoneProbe(client));
      executeCommand(client, radio, "stream", arguments[4]);
      new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
          .lines()
          .forEach(line -> executeCommand(client, radio, line.split(" ")));
    }
  }

  private static void executeCommand(GaReplayClient client, LossyRadio radio, String... words) {
    switch (words[0]) {
      case "stream" -> {
        client.subscribeStream(words[1]);
        printEvent("subscribed", "\"stream\":\"%s\"", words[1]);
      }
      case "clip" -> client.requestClip(words[1]);
      case "cut" -> radio.cutUntilMs = System.currentTimeMillis() + Long.parseLong(words[1]);
      case "fan-cut" -> requestCut(client, words[1], Integer.parseInt(words[2]));
      default -> {
        int segment = Integer.parseInt(words[2]);
        client.requestSegments(words[1], segment, segment);
      }
    }
  }

  private static void requestCut(GaReplayClient client, String stream, int last) {
    String format = "\"camera\":\"%s\",\"last\":%d,\"result\":\"%s\",\"text\":\"%s\"";
    client
        .requestCut(stream, last)
        .thenAccept(
            cut -> {
              String text = cut.text().replace('"', '\'');
              printEvent("fan_cut", format, stream, last, cut.status(), text);
            });
  }

  private static String formatNumbers(ClipEntry clip) {
    return IntStream.range(0, clip.getSegmentCount())
        .mapToObj(index -> clip.getSegment(index).number())
        .toList()
        .toString();
  }

  /** Reports the intervals in which the operating system did not run this process. */
  private static void monitorStalls() {
    for (long previousMs = System.currentTimeMillis(); ; ) {
      LockSupport.parkNanos(10_000_000);
      long nowMs = System.currentTimeMillis();
      if (nowMs - previousMs > 50) {
        printEvent("stalled", "\"duration_ms\":%d", nowMs - previousMs);
      }
      previousMs = nowMs;
    }
  }

  /** Takes the timestamp, then replaces each byte array in {@code values} by its SHA-256. */
  private static void printEvent(String event, String format, Object... values) {
    long nowMs = System.currentTimeMillis();
    for (int index = 0; index < values.length; index++) {
      if (values[index] instanceof byte[] bytes) {
        values[index] = hashBytes(bytes);
      }
    }
    String fields = String.format(Locale.ROOT, format, values);
    System.out.println("{\"event\":\"" + event + "\",\"t_ms\":" + nowMs + "," + fields + "}");
  }

  private static String hashBytes(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public void onSegmentPlayed(PlayedSegment played) {
    printEvent(
        "played",
        "\"stream\":\"%s\",\"segment\":%d,\"outcome\":\"%s\",\"rendition\":%d,\"sha256\":\"%s\"",
        played.stream(),
        played.number(),
        played.outcome().name().toLowerCase(Locale.ROOT),
        played.rendition(),
        played.bytes());
  }

  @Override
  public void onSegmentUnused(String stream, int segment) {
    printEvent("unused", "\"stream\":\"%s\",\"segment\":%d", stream, segment);
  }

  @Override
  public void onSegmentFetched(String stream, int segment, byte[] bytes) {
    String format = "\"stream\":\"%s\",\"segment\":%d,\"sha256\":\"%s\"";
    printEvent("fetched", format, stream, segment, bytes);
  }

  @Override
  public void onClipSegmentFetched(ClipEntry clip, int index, int rendition, byte[] bytes) {
    printEvent(
        "fetched",
        "\"clip\":\"%s\",\"segment\":%d,\"rendition\":%d,\"sha256\":\"%s\","
            + "\"stream_id\":%d,\"number\":%d,\"segment_count\":%d",
        clip.name(),
        index,
        rendition,
        bytes,
        clip.streamId(),
        clip.getSegment(index).number(),
        clip.getSegmentCount());
    if (clip.title().startsWith("Upload")) {
      try {
        Files.write(Path.of("uploaded", hashBytes(bytes)), bytes);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** A restore ends pending requests, and the repeated request must still be served. */
  @Override
  public void onClipFailed(String clip, RequestFailure failure) {
    printEvent("request_failed", "\"clip\":\"%s\",\"cause\":\"%s\"", clip, failure);
    if (failure == RequestFailure.MATCH_CHANGED) {
      client.requestClip(clip);
    }
  }

  @Override
  public void onCatalogueChanged(ClipEntry clip) {
    printEvent(
        "catalogue",
        "\"clip\":\"%s\",\"withdrawn\":%b,\"title\":\"%s\",\"rank\":\"%s\",\"in_ms\":%d,\"out_ms\":%d",
        clip.name(),
        clip.withdrawn(),
        clip.title(),
        clip.rank().name().toLowerCase(Locale.ROOT),
        clip.inMs(),
        clip.outMs());
    for (ClipEntry angle : clip.listAngles()) {
      String format = "\"clip\":\"%s\",\"stream_id\":%d,\"numbers\":%s";
      printEvent("angle", format, angle.name(), angle.streamId(), formatNumbers(angle));
    }
  }

  @Override
  public void onFailure(Failure failure) {
    printEvent("failed", "\"cause\":\"%s\"", failure);
  }

  /** Drops 20 % of the received frames, and reports the video that the phone sends as a head. */
  private static final class LossyRadio implements Radio {
    /** The values of a frame's second byte that have the head flag and a type of video data. */
    private static final Set<Integer> HEAD_VIDEO_TYPES = Set.of(0x81, 0xc0, 0xc1, 0xc2);

    private final Radio radio;
    private long reportedAtMs;
    private long headByteCount;
    volatile long cutUntilMs;

    LossyRadio(Radio radio) {
      this.radio = radio;
    }

    @Override
    public void start(Receiver receiver) {
      radio.start(
          (frame, rssiDbm, receivedAtNs) -> {
            if (ThreadLocalRandom.current().nextDouble() >= 0.2) {
              receiver.onFrame(frame, rssiDbm, receivedAtNs);
            }
          });
    }

    @Override
    public void sendFrame(byte[] frame, Rate rate, int powerDbm) {
      long nowMs = System.currentTimeMillis();
      if (nowMs < cutUntilMs) {
        return;
      }
      radio.sendFrame(frame, rate, powerDbm);
      if (!HEAD_VIDEO_TYPES.contains(frame[1] & 0xff)) {
        return;
      }
      headByteCount += frame.length;
      if (nowMs - reportedAtMs >= 100) {
        reportedAtMs = nowMs;
        printEvent("transmitted", "\"total_bytes\":%d", headByteCount);
      }
    }

    @Override
    public RadioProfile getProfile() {
      return radio.getProfile();
    }

    @Override
    public int getQueuedFrameCount() {
      return radio.getQueuedFrameCount();
    }

    @Override
    public void close() {
      radio.close();
    }
  }
}
