package org.gareplay.emulator.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gareplay.emulator.channel.Interferer;
import org.gareplay.emulator.json.Json;
import org.gareplay.emulator.json.JsonField;
import org.gareplay.emulator.scenario.Target.Role;
import org.gareplay.protocol.venue.VenueMap;

/** Reads the section {@code events}. */
final class EventParser {
  private static final String COMMON_KEYS = "at_s action target duration_s label";

  /** Ten years. */
  private static final double MAX_CLOCK_STEP_MS = 3.2e11;

  private static final Pattern SETTABLE_PATH =
      Pattern.compile("(radio|tower|phones|streams\\.\\d+)\\..+|origin\\.fsync_ms");
  private static final Pattern FIXED_PATH =
      Pattern.compile(
          "tower\\.(sectors|edges_per_sector|downloader_limit)|streams\\.\\d+\\.(name|audience|rank|offset_s|file|segment_ms|gop_ms|renditions_mbps.*)");

  private enum Kind {
    CRASH("wipe recover disk_age_s"),
    PAUSE("recover"),
    CUT("links recover leader_only"),
    CLOCK_STEP("offset_ms"),
    WALK("path_m speed_mps spread_m"),
    SUBSCRIBE("stream"),
    INTERFERE("x_m y_m power_dbm on_ms period_ms carrier_sense"),
    POLLUTE("share same_error"),
    FORGE("kinds"),
    WITHHOLD(""),
    SET("values");

    private final String keys;

    Kind(String keys) {
      this.keys = keys;
    }
  }

  private final JsonField root;
  private final Path directory;
  private final List<StreamSettings> streams;
  private final int clusterCount;
  private final Map<String, Role> nodeKindByLabel = new HashMap<>();

  EventParser(JsonField root, Path directory, List<StreamSettings> streams, int clusterCount) {
    this.root = root;
    this.directory = directory;
    this.streams = streams;
    this.clusterCount = clusterCount;
  }

  List<ScenarioEvent> readEvents() {
    List<JsonField> fields =
        root.getMember("events", List.of()).getList(0, Limits.MAX_EVENT_COUNT, field -> field);
    List<Kind> kinds = fields.stream().map(EventParser::readKind).toList();
    List<Range> times =
        fields.stream().map(event -> readTimeRange(event.getMember("at_s"))).toList();
    ScenarioEvent[] events = new ScenarioEvent[fields.size()];
    // Reads in firing order, because a label must be saved before it is used.
    IntStream.range(0, events.length)
        .boxed()
        .sorted(Comparator.comparingDouble(index -> times.get(index).min()))
        .forEachOrdered(
            index ->
                events[index] = readEvent(fields.get(index), kinds.get(index), times.get(index)));
    return List.of(events);
  }

  private static Kind readKind(JsonField event) {
    if (!event.getMember("action").isPresent()) {
      // Names a misspelling of "action" rather than its absence.
      event.rejectUnknownKeys(
          Stream.of(Kind.values())
              .map(kind -> kind.keys)
              .filter(keys -> !keys.isEmpty())
              .collect(Collectors.joining(" ", COMMON_KEYS + " ", "")));
    }
    Kind kind = event.getMember("action").getEnum(Kind.class);
    event.rejectUnknownKeys((COMMON_KEYS + " " + kind.keys).trim());
    return kind;
  }

  private static Range readTimeRange(JsonField field) {
    return Fields.readRange(field, 0, Limits.MAX_DURATION_S);
  }

  private ScenarioEvent readEvent(JsonField event, Kind kind, Range atS) {
    Target target = readTarget(event.getMember("target"));
    if (!target.role().isPhone()
        && EnumSet.of(Kind.WALK, Kind.SUBSCRIBE, Kind.POLLUTE, Kind.FORGE, Kind.WITHHOLD)
            .contains(kind)) {
      throw event
          .getMember("target")
          .getMember("role")
          .createError(
              "action " + event.getMember("action").getString() + " applies only to phones");
    }
    if (target.role().isPhone() && kind == Kind.CLOCK_STEP) {
      throw event
          .getMember("target")
          .getMember("role")
          .createError(
              "action clock_step applies only to servers; set phones.clock_offset_ms instead");
    }
    String label = event.getMember("label").readOptional(JsonField::getString);
    if (label != null) {
      nodeKindByLabel.put(label, target.role().getNodeKind());
    }
    return new ScenarioEvent(
        atS,
        readAction(event, kind, target.role()),
        target,
        event.getMember("duration_s").readOptional(EventParser::readTimeRange),
        label);
  }

  private Action readAction(JsonField event, Kind kind, Role role) {
    boolean recover = event.getMember("recover", false).getBoolean();
    return switch (kind) {
      case CRASH -> readCrash(event, role, recover);
      case PAUSE -> new Action.Pause(recover);
      case CUT -> readCut(event, role, recover);
      case CLOCK_STEP ->
          new Action.ClockStep(
              event.getMember("offset_ms").getDouble(-MAX_CLOCK_STEP_MS, MAX_CLOCK_STEP_MS));
      case WALK ->
          new Action.Walk(
              event.getMember("path_m").getList(1, Limits.MAX_PATH_POINT_COUNT, Fields::readPoint),
              Fields.readRange(event.getMember("speed_mps", 1.4), 0.01, 1000),
              event.getMember("spread_m", 0).getDouble(0, Limits.MAX_DISTANCE_M));
      case SUBSCRIBE ->
          new Action.Subscribe(
              event.getMember("stream").getChoice(streams, StreamSettings::name).name());
      case INTERFERE -> new Action.Interfere(readInterferer(event));
      case POLLUTE ->
          new Action.Pollute(
              Fields.readShare(event.getMember("share", 1)),
              event.getMember("same_error", false).getBoolean());
      case FORGE -> new Action.Forge(readEnumSet(event.getMember("kinds"), Action.ForgeKind.class));
      case WITHHOLD -> new Action.Withhold();
      case SET -> new Action.SetValues(readValues(event.getMember("values"), role));
    };
  }

  private static Action.Crash readCrash(JsonField event, Role role, boolean recover) {
    boolean wipe = event.getMember("wipe", false).getBoolean();
    if (wipe && role == Role.CAMERA) {
      throw event.getMember("wipe").createError("a camera keeps its spool");
    }
    JsonField diskAge = event.getMember("disk_age_s", 0);
    double diskAgeS = Fields.readTimeS(diskAge);
    if (diskAgeS > 0 && (wipe || role.getNodeKind() != Role.ORIGIN)) {
      throw diskAge.createError("requires the role origin or origin_leader, and no wipe");
    }
    return new Action.Crash(wipe, recover, diskAgeS);
  }

  private static Action.Cut readCut(JsonField event, Role role, boolean recover) {
    Set<Action.Link> links = readLinks(event.getMember("links"), role);
    boolean leaderOnly = event.getMember("leader_only", false).getBoolean();
    if (leaderOnly && !links.contains(Action.Link.ORIGIN)) {
      throw event.getMember("leader_only").createError("requires the link origin");
    }
    return new Action.Cut(links, recover, leaderOnly);
  }

  private Target readTarget(JsonField target) {
    target.rejectUnknownKeys("role label clusters area_m count share");
    String label = target.getMember("label").readOptional(JsonField::getString);
    Role defaultRole = label == null ? Role.PHONE : nodeKindByLabel.get(label);
    if (defaultRole == null) {
      throw target.getMember("label").createTypeError("the label of an earlier event");
    }
    String defaultRoleName = defaultRole.name().toLowerCase(Locale.ROOT);
    Role role = target.getMember("role", defaultRoleName).getEnum(Role.class);
    if (label != null && role.getNodeKind() != defaultRole) {
      throw target
          .getMember("role")
          .createTypeError("a role of the label's " + defaultRoleName + " nodes");
    }
    if (target.getMember("count").isPresent() && target.getMember("share").isPresent()) {
      throw target.createError("expected at most one of count and share");
    }
    return new Target(
        role,
        label,
        target
            .getMember("clusters")
            .readOptional(
                clusters ->
                    clusters.getList(
                        1,
                        VenueMap.MAX_BLOCK_COUNT,
                        cluster -> cluster.getInt(0, clusterCount - 1))),
        target.getMember("area_m").readOptional(EventParser::readRectangle),
        target.getMember("count").readOptional(count -> count.getInt(0, Limits.MAX_PHONE_COUNT)),
        target.getMember("share").readOptional(Fields::readShare));
  }

  private static Target.Rectangle readRectangle(JsonField field) {
    List<Double> corners = field.getList(4, 4, Fields::readCoordinateM);
    if (corners.get(0) > corners.get(2) || corners.get(1) > corners.get(3)) {
      throw field.createTypeError("[x0, y0, x1, y1] with x0 <= x1 and y0 <= y1");
    }
    return new Target.Rectangle(corners.get(0), corners.get(1), corners.get(2), corners.get(3));
  }

  private static Set<Action.Link> readLinks(JsonField field, Role role) {
    Set<Action.Link> links = readEnumSet(field, Action.Link.class);
    Set<Action.Link> targetLinks =
        switch (role) {
          case PHONE, HEAD, MEMBER ->
              EnumSet.of(Action.Link.RADIO_TX, Action.Link.RADIO_RX, Action.Link.TOWER);
          case EDGE -> EnumSet.of(Action.Link.TOWER, Action.Link.ORIGIN);
          case ORIGIN, ORIGIN_LEADER -> EnumSet.of(Action.Link.REPLICAS);
          case CAMERA -> EnumSet.of(Action.Link.ORIGIN);
        };
    if (Collections.disjoint(links, targetLinks)) {
      throw field.createTypeError(
          "a link that the target has, one of " + targetLinks.toString().toLowerCase(Locale.ROOT));
    }
    return links;
  }

  private static <T extends Enum<T>> Set<T> readEnumSet(JsonField field, Class<T> type) {
    return Collections.unmodifiableSet(
        EnumSet.copyOf(
            field.<T>getList(1, type.getEnumConstants().length, element -> element.getEnum(type))));
  }

  private static Interferer readInterferer(JsonField event) {
    Point position = Fields.readPosition(event);
    double periodMs =
        event.getMember("period_ms", 100).getDouble(0.01, 1000.0 * Limits.MAX_DURATION_S);
    double onMs = event.getMember("on_ms", periodMs).getDouble(0, periodMs);
    return new Interferer(
        position.xM(),
        position.yM(),
        event.getMember("power_dbm").getDouble(-100, 100),
        Math.round(1000 * onMs),
        Math.round(1000 * periodMs),
        event.getMember("carrier_sense", false).getBoolean());
  }

  private Map<String, String> readValues(JsonField field, Role role) {
    if (!field.node().isObject() || field.node().isEmpty()) {
      throw field.createTypeError("an object that maps paths to values");
    }
    Map<String, String> values = new LinkedHashMap<>();
    for (Map.Entry<String, JsonNode> member : field.node().properties()) {
      String path = member.getKey();
      if (!SETTABLE_PATH.matcher(path).matches()) {
        throw field
            .getMember(path)
            .createError(
                "expected a path in radio.*, tower.*, streams.INDEX.*, phones.* or origin.fsync_ms");
      }
      if (FIXED_PATH.matcher(path).matches()) {
        throw field.getMember(path).createError("cannot change during a run");
      }
      if (path.startsWith("phones.") && !role.isPhone()) {
        throw field.getMember(path).createError("requires a target that selects phones");
      }
      values.put(path, member.getValue().toString());
    }
    try {
      validateValues(values);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(field.path() + "." + e.getMessage(), e);
    }
    return Collections.unmodifiableMap(values);
  }

  void validateValues(Map<String, String> values) {
    ObjectNode sections = Json.MAPPER.createObjectNode().setAll((ObjectNode) root.node());
    JsonField copy =
        new JsonField(
            "", sections.retain("radio", "tower", "phones", "origin", "streams").deepCopy());
    values.forEach((path, value) -> Overrides.setValue(copy.node(), path, value));
    SettingsParser.readRadio(copy.getMember("radio"));
    SettingsParser.readTower(copy.getMember("tower"));
    SettingsParser.readPhones(copy.getMember("phones"));
    SettingsParser.readOrigin(copy.getMember("origin"));
    ContentParser.readStreams(copy.getMember("streams"), directory);
  }
}
