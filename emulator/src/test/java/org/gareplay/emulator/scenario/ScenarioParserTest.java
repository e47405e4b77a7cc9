package org.gareplay.emulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.gareplay.emulator.channel.ChannelSettings;
import org.gareplay.protocol.radio.Rate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScenarioParserTest {
  static final String MINIMAL_JSON =
      "{\"layout\": [{\"shape\": \"disc\", \"radius_m\": 10, \"phones\": 100}]}";

  @TempDir Path directory;

  /** In {@code assignments}, single quotes stand for double quotes. */
  static Scenario parseScenario(String... assignments) {
    return ScenarioParser.parseJson(
        MINIMAL_JSON,
        Path.of(""),
        Stream.of(assignments).map(text -> text.replace('\'', '"')).toList());
  }

  static Stream<String> readBundledScenarios() throws IOException {
    List<String> documents = new ArrayList<>();
    try (Stream<Path> files = Files.list(Path.of("../scenarios"))) {
      for (Path file : files.filter(path -> path.toString().endsWith(".json")).sorted().toList()) {
        documents.add(ScenarioParser.readFile(file, List.of()).json());
      }
    }
    return documents.stream();
  }

  @Test
  void bundledScenariosAreValid() throws IOException {
    assertThat(readBundledScenarios()).hasSizeGreaterThanOrEqualTo(12);
  }

  @Test
  void omittedKeysHaveTheDocumentedDefaults() {
    Scenario scenario = parseScenario();

    assertThat(scenario)
        .extracting(
            Scenario::seed,
            Scenario::durationS,
            Scenario::warmupS,
            Scenario::protocol,
            Scenario::playoutDelayMs)
        .containsExactly(1L, 60.0, 6.0, ProtocolKind.GAREPLAY, 2000);
    assertThat(scenario.origin()).isEqualTo(new OriginSettings(3, 5));
    assertThat(scenario.radio())
        .isEqualTo(
            new ChannelSettings(
                20, Rate.MBPS_54, 15, 3, 4, 6.0, 50, -82, 10.0, 0, 0, 0, true, true, true, true));
    assertThat(scenario.tower())
        .isEqualTo(new TowerSettings(1, 2, 100, null, new Range(20, 40), OutageSettings.NONE));
    assertThat(scenario.phones())
        .isEqualTo(
            new PhoneSettings(
                new Range(0.1, 0.3),
                Range.of(10),
                Range.of(8),
                Range.of(0.5),
                new Range(-500, 500),
                new Range(-50, 50),
                new Range(0.3, 1),
                Range.of(200),
                Range.of(0),
                Range.of(0),
                Range.of(0),
                Range.of(0),
                OutageSettings.NONE));
    assertThat(scenario.streams())
        .containsExactly(
            new StreamSettings(
                "live",
                4,
                new Range(0.9, 1.1),
                Range.of(0.15),
                StreamSettings.Ingest.PROGRESSIVE,
                1,
                0,
                0,
                null,
                Encoding.DEFAULT));
    assertThat(scenario.getSegmentCount(scenario.streams().get(0))).isEqualTo(28);
  }

  @Test
  void overridesCreateSectionsAppendToListsAndAcceptBareStrings() {
    Scenario scenario =
        parseScenario(
            "streams.0.mbps=2",
            "streams.0.mbps=8",
            "streams.1.name=goal",
            "streams.1.audience=0",
            "protocol=per-cluster",
            "radio.capture_db=null",
            "phones.loss=[0, 0.5]");

    assertThat(scenario.streams()).extracting(StreamSettings::mbps).containsExactly(8.0, 4.0);
    assertThat(scenario.protocol()).isEqualTo(ProtocolKind.PER_CLUSTER);
    assertThat(scenario.radio().captureDb()).isNull();
    assertThat(scenario.phones().loss()).isEqualTo(new Range(0, 0.5));
    assertThat(ScenarioParser.parseJson(scenario.json(), scenario.directory(), List.of()))
        .isEqualTo(scenario);
  }

  @Test
  void labelKeepsTheKindOfNodeOfAnEarlierEvent() {
    Scenario scenario =
        parseScenario(
            "events.0={'at_s': 9, 'action': 'pause', 'target': {'label': 'old'}}",
            "events.1={'at_s': 3, 'action': 'cut', 'links': ['replicas'], 'label': 'old', 'target': {'role': 'origin_leader'}}");

    assertThat(scenario.events().get(0).target().role()).isEqualTo(Target.Role.ORIGIN);
    assertThat(scenario.events().get(1).action())
        .isEqualTo(new Action.Cut(Set.of(Action.Link.REPLICAS), false));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      durations_s=5                  | durations_s: unknown key
      radio.widht_mhz=40             | radio.widht_mhz: unknown key
      radio.width_mhz=30             | radio.width_mhz: expected one of [20, 40, 80], got 30
      radio=5                        | radio: expected an object
      radio.busy_dbm=null            | radio.busy_dbm: expected a number
      seed=1.5                       | seed: expected an integer
      duration_s=1e999               | duration_s: expected a number
      duration_s='60'                | duration_s: expected a number
      warmup_s=61                    | warmup_s: expected at most duration_s
      protocol=norm                  | protocol: expected one of
      origin.replicas=2              | origin.replicas: expected one of
      phones.loss=[0.3, 0.1]         | phones.loss: expected [min, max] with min <= max
      phones.loss=[0.1, 30]          | phones.loss.1: expected a number from 0 to 1
      phones.loss=[0.1,              | phones.loss: invalid JSON
      tower.sectors=2                | tower.sectors: expected at most
      layout=[]                      | layout: expected a list
      layout.0.rows=2                | layout.0.rows: unknown key
      layout.0={'shap': 'disc'}      | layout.0.shap: unknown key
      layout.0.phones=2000000000     | layout.0.phones: expected an integer from 1 to 1000
      layout.2.phones=1              | layout.2.phones: expected a list index from 0 to 1
      layout.0.phones.x=1            | layout.0.phones.x: the parent
      seed                           | expected PATH=VALUE
      streams.0.segment_ms=300       | streams.0.gop_ms: expected a multiple of segment_ms 300
      streams.0.segment_ms=50        | streams.0.segment_ms: expected an integer from 100 to 2000
      streams.0.renditions_mbps=[4]  | streams.0.renditions_mbps: expected descending rates
      streams.0.renditions_mbps=[1,2] | streams.0.renditions_mbps: expected descending rates
      streams.0={'name':'a','mbps':20,'gop_ms':60000} | streams.0: a key-frame segment exceeds 8 MiB
      tower.stall_gap_s=0            | tower.stall_gap_s: expected a number from 0.01
      declared.map_error=3           | declared.map_error: unknown key
      radio.rssi=1                   | radio.rssi: expected true or false
      events=[{'at_s':1,'action':'clock_step','offset_ms':5}] | events.0.target.role: action clock_step applies only to servers
      events=[{'at_s':1,'action':'crash','disk_age_s':5}] | events.0.disk_age_s: requires the role origin
      events=[{'at_s':1,'action':'cut','links':['origin']}] | events.0.links: expected a link that the target has
      events=[{'at_s':1,'action':'cut','links':['tower'],'leader_only':true}] | events.0.leader_only: requires the link origin
      events=[{'at_s':1,'action':'set','values':{'streams.0.gop_ms':4000}}] | events.0.values.streams.0.gop_ms: cannot change
      streams.0.mbps=32              | streams.0.mbps: mbps times size_factor
      streams.0.name=<b>             | streams.0.name: expected at most 48 characters
      streams.0.file=absent.mp4      | streams.0.file: expected the path of an existing
      streams.1.name=live            | streams.1.name: duplicate name
      streams.1.name=goal            | streams.1.audience: the audiences
      layout.0={'shape': 'grid', 'columns': 4096, 'rows': 4096, 'width_m': 1, 'height_m': 1, 'phones': 1} | layout: 16777216 clusters
      layout.0={'shape': 'grid', 'columns': 64, 'rows': 64, 'width_m': 1, 'height_m': 1, 'phones': 100} | layout: expected 1 to 100000 phones
      clips.0={'name': 'a', 'at_s': 5, 'audience': 1} | clips.0: expected exactly one of
      clips.0={'name': 'a', 'at_s': 5, 'audience': 1, 'from': {'stream': 'live', 'first': 0, 'last': 2}} | clips.0.from.last: the capture
      clips.0={'name': 'a', 'at_s': 59, 'audience': 1, 'from': {'stream': 'live', 'first': 27, 'last': 28}} | clips.0.from.last: the feed stops
      events.0={'action': 'crash'}   | events.0.at_s: missing
      events.0={'at_s': 1, 'action': 'pause', 'wipe': true} | events.0.wipe: unknown key
      events.0={'at_s': 1, 'action': 'cut', 'links': ['replicas']} | events.0.links: expected a link
      events.0={'at_s': 1, 'action': 'subscribe', 'stream': 'x'} | events.0.stream: expected one of [live]
      events.0={'at_s': 1, 'action': 'pollute', 'target': {'role': 'edge'}} | events.0.target.role: action pollute
      events.0={'at_s': 1, 'action': 'crash', 'target': {'label': 'x'}} | events.0.target.label: expected the label
      events.0={'at_s': 1, 'action': 'crash', 'target': {'clusters': [1]}} | events.0.target.clusters.0: expected an integer
      events.0={'at_s': 1, 'action': 'set', 'values': {'seed': 2}} | events.0.values.seed: expected a path
      events.0={'at_s': 1, 'action': 'set', 'values': {'tower.sectors': 1}} | events.0.values.tower.sectors: cannot change
      events.0={'at_s': 1, 'action': 'set', 'values': {'phones.los': 1}} | events.0.values.phones.los: unknown key
      """)
  void errorNamesTheField(String assignment, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseScenario(assignment))
        .withMessageStartingWith(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {"seed": 1, "seed": 2}      | Duplicate field 'seed'
      {"seed": 1,}                | line 1, column 12
      {} {}                       | unexpected content after the JSON value
      {}                          | layout: missing
      []                          | expected a scenario object
      ''                          | empty input
      [[[[[[[[[[[[[[[[[[[[        | nesting depth
      """)
  void malformedDocumentIsRefused(String json, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ScenarioParser.parseJson(json, directory, List.of()))
        .withMessageContaining(expectedMessage);
  }

  @Test
  void oversizedFileIsRefused() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("large.json"), MINIMAL_JSON + " ".repeat(Limits.MAX_FILE_BYTES));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> ScenarioParser.readFile(file, List.of()))
        .withMessageContaining("larger than the limit");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void fileWithByteOrderMarkIsRead(String charset) throws IOException {
    Path file =
        Files.write(
            directory.resolve("bom.json"), ("\uFEFF" + MINIMAL_JSON + "\r\n").getBytes(charset));

    assertThat(ScenarioParser.readFile(file, List.of()).json()).isEqualTo(parseScenario().json());
  }

  @MethodSource("readBundledScenarios")
  @FuzzTest(maxDuration = "90s")
  void acceptedDocumentCanBeDrawnAndParsedAgain(@NotNull String json) {
    Scenario scenario;
    try {
      scenario = ScenarioParser.parseJson(json, Path.of(""), List.of());
    } catch (IllegalArgumentException e) {
      assertThat(e).isExactlyInstanceOf(IllegalArgumentException.class);
      return;
    }
    assertThat(scenario.drawVenue().phones()).hasSize(scenario.drawInitialStreams().length);
    assertThat(scenario.withValues(Map.of())).isEqualTo(scenario);
  }
}
