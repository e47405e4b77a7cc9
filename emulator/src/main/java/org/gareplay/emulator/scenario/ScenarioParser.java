package org.gareplay.emulator.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gareplay.emulator.json.Json;
import org.gareplay.emulator.json.JsonField;
import org.gareplay.media.StreamFormat;

/**
 * Reads and validates scenarios. Invalid input causes an {@link IllegalArgumentException} whose
 * message names the field by its dotted path. Each of the {@code assignments} has the form {@code
 * PATH=VALUE}.
 */
public final class ScenarioParser {
  private ScenarioParser() {}

  public static Scenario readFile(Path file, List<String> assignments) throws IOException {
    JsonNode document = Json.readFile(file, Limits.MAX_FILE_BYTES);
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    return readDocument(document, directory, Overrides.parseAssignments(assignments));
  }

  /** Parses a document whose relative file names are resolved against {@code directory}. */
  public static Scenario parseJson(String json, Path directory, List<String> assignments) {
    return readDocument(
        Json.parseDocument(json.getBytes(StandardCharsets.UTF_8)),
        directory,
        Overrides.parseAssignments(assignments));
  }

  /** Parses a generated {@code document}, which names no file, without modifying it. */
  public static Scenario parseDocument(JsonNode document) {
    return parseJson(document.toString(), Path.of(""), List.of());
  }

  static Scenario applyValues(Scenario scenario, Map<String, String> values) {
    return readDocument(
        Json.parseDocument(scenario.json().getBytes(StandardCharsets.UTF_8)),
        scenario.directory(),
        values);
  }

  private static Scenario readDocument(
      JsonNode document, Path directory, Map<String, String> values) {
    JsonField root = new JsonField("", document);
    if (!(document instanceof ObjectNode object)) {
      throw root.createTypeError("a scenario object");
    }
    if (!object.has("streams")) {
      object.putArray("streams").addObject().put("name", "live");
    }
    values.forEach((path, value) -> Overrides.setValue(document, path, value));
    root.rejectUnknownKeys(
        "seed duration_s warmup_s protocol playout_delay_ms origin layout walls declared streams clips radio tower phones events");
    List<Area> layout = LayoutParser.readLayout(root.getMember("layout"), directory);
    if (layout.get(0) instanceof Area.Blocks blocks) {
      VenueAreaParser.addDefaults(root, blocks);
    }
    List<StreamSettings> streams = ContentParser.readStreams(root.getMember("streams"), directory);
    int clusterCount = layout.stream().mapToInt(Area::getCellCount).sum();
    EventParser eventParser = new EventParser(root, directory, streams, clusterCount);
    Scenario scenario =
        new Scenario(
            root.getMember("seed", 1).getLong(Long.MIN_VALUE, Long.MAX_VALUE),
            root.getMember("duration_s", 60)
                .getDouble(
                    StreamFormat.MAX_SEGMENT_MS / 1e3 + Scenario.FEED_STOP_MARGIN_S,
                    Limits.MAX_DURATION_S),
            Fields.readTimeS(root.getMember("warmup_s", 6)),
            root.getMember("protocol", "gareplay")
                .getChoice(List.of(ProtocolKind.values()), ProtocolKind::getJsonName),
            root.getMember("playout_delay_ms", 2000).getInt(1, 60_000),
            SettingsParser.readOrigin(root.getMember("origin")),
            layout,
            root.getMember("walls", List.of())
                .getList(0, Limits.MAX_WALL_COUNT, LayoutParser::readWall),
            SettingsParser.readDeclared(root.getMember("declared")),
            streams,
            ContentParser.readClips(root.getMember("clips", List.of()), streams),
            SettingsParser.readRadio(root.getMember("radio")),
            SettingsParser.readTower(root.getMember("tower")),
            SettingsParser.readPhones(root.getMember("phones")),
            eventParser.readEvents(),
            document.toString(),
            directory);
    validateAcrossSections(scenario, root);
    SetEventValidator.validateOverlaps(scenario, eventParser::validateValues);
    return scenario;
  }

  private static void validateAcrossSections(Scenario scenario, JsonField root) {
    if (scenario.warmupS() > scenario.durationS()) {
      throw root.getMember("warmup_s")
          .createTypeError("at most duration_s " + JsonField.formatNumber(scenario.durationS()));
    }
    if (scenario.tower().sectorCount() > scenario.getClusterCount()) {
      throw root.getMember("tower")
          .getMember("sectors")
          .createTypeError("at most the layout's cluster count " + scenario.getClusterCount());
    }
    for (int index = 0; index < scenario.clips().size(); index++) {
      ClipSettings clip = scenario.clips().get(index);
      ClipSettings.Source source = clip.from();
      if (source != null
          && clip.atS() < scenario.durationS()
          && scenario.streams().stream()
              .anyMatch(
                  stream ->
                      stream.name().equals(source.stream())
                          && source.last() >= scenario.getSegmentCount(stream))) {
        throw new IllegalArgumentException(
            "clips."
                + index
                + ".from.last: the feed stops before segment "
                + source.last()
                + "; increase duration_s");
      }
    }
  }
}
