package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.microsoft.playwright.Page;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gareplay.client.MulticastRadio;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.gareplay.emulator.scenario.Venue;
import org.gareplay.player.TestBrowser;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlanCommandTest {
  private static final String STAND = "</script><b>Süd";

  @TempDir private Path directory;
  private final StringWriter output = new StringWriter();

  @Test
  void twoTiers_getBlocksTicketsAndSimulatedBitrates() throws IOException {
    assertThat(runCommand(createSeats(), "--widths=40,20", "--duration=20", "--sample=10"))
        .isZero();
    Path plan = directory.resolve("plan");
    VenueFile venue = VenueFile.readFile(plan.resolve("venue.json"));
    assertThat(venue.radio().widthMhz()).isEqualTo(20);
    assertThat(venue.blocks())
        .containsExactly(
            new VenueFile.Block(2.25, 2, 0, STAND + ", from 0 m"),
            new VenueFile.Block(2.25, 2, 8, 0, STAND + ", from 8 m"));

    Scenario scenario = ScenarioParser.readFile(plan.resolve("scenario.json"), List.of());
    assertThat(scenario.drawVenue().phones())
        .hasSize(20)
        .extracting(Venue.Seat::zM)
        .containsOnly(0.0, 8.0);
    assertThat(output.toString())
        .contains(
            "20 MHz is the narrowest",
            "A sample can misjudge",
            "Tower: 100 Mbit/s per sector meets the target at 20 MHz. A smaller capacity may",
            "40 MHz was not simulated, because a narrower channel meets the target",
            ", 0 violations",
            "Simulated 20 phones for 100 seats at 20 MHz, for 20 s. Blocks: 2");
    assertMeanMatchesReport(20, 20);
    assertThat(Files.readString(plan.resolve("plan.html")))
        .contains("\\u003c/script>\\u003cb>Süd, from 8 m")
        .doesNotContain(STAND);

    byte[] secret = new KeyDirectory(plan.resolve("keys")).readTicketSecret();
    List<String> tickets = Files.readAllLines(plan.resolve("tickets.csv"));
    assertThat(tickets.get(0)).isEqualTo("Stand;X_m;y_m;z_m;venue_block;venue_seat;token");
    assertThat(tickets.stream().skip(1).map(line -> line.split(";", -1)[6]))
        .hasSize(100)
        .doesNotHaveDuplicates();
    assertThat(tickets.get(51))
        .isEqualTo(STAND + ";0,0;0;8;1;0;" + Ticket.issueTicket(secret, 1000, 1).toToken());
    assertThat(venue.origins()).allMatch(origin -> origin.fanPort() > 0);

    Path reissued = directory.resolve("reissued.csv");
    Main.createCommandLine()
        .setOut(new PrintWriter(output))
        .execute(
            "keygen",
            "--venue=" + plan.resolve("venue.json"),
            "--keys=" + plan.resolve("keys"),
            "--seats=" + plan.resolve("tickets.csv"),
            "--tickets=" + reissued);
    assertThat(reissued).hasSameTextualContentAs(plan.resolve("tickets.csv"));
  }

  @Test
  void smallGround_hasFiguresForEveryWidth() throws IOException {
    String seats = createSmallGround();
    assertThat(runCommand(seats, "--widths=40,20", "--duration=20")).isZero();
    assertMeanMatchesReport(20, 12);
    assertMeanMatchesReport(40, 12);
  }

  @Test
  void androidApp_hasItsOwnLabelledFigures() throws IOException {
    assertThat(
            runCommand(
                createSeats(),
                "--widths=40",
                "--duration=20",
                "--sample=10",
                "--no-aggregation",
                "--multicast-mbps=6"))
        .isZero();

    assertThat(VenueFile.readFile(directory.resolve("plan/venue.json")).radio())
        .isEqualTo(new VenueFile.Radio(40, 54, 15, false, true, true, false));
    assertThat(readSimulatedRadio("android"))
        .isEqualTo(MulticastRadio.createProfile(new RadioProfile(20, Rate.MBPS_6, 15)));
    assertThat(output.toString())
        .containsSubsequence(
            "Linux radio, 100 Mbit/s per sector:\n40 MHz, 20 phones: mean",
            "Android app, 100 Mbit/s per sector:\n20 MHz, 20 phones: mean",
            "without aggregation",
            "multicast at a fixed 6 Mbit/s");
    try (TestBrowser browser = new TestBrowser()) {
      Page page = browser.openPage();
      page.navigate(directory.resolve("plan/plan.html").toUri().toString());
      assertThat(page.innerText("#stands"))
          .containsSubsequence("Linux radio\tAndroid app", "sector, Mbit/s\t\t100\t100");
      assertThat(page.innerText("#assumptions")).contains("multicast at a fixed 6 Mbit/s");
    }
  }

  @Test
  void planForTheAndroidApp_declaresItsRadioAtOneWidth() throws IOException {
    assertThat(
            runCommand(
                createSeats(),
                "--duration=20",
                "--sample=10",
                "--radio=android",
                "--target-mbps=1"))
        .isZero();

    RadioProfile expected = MulticastRadio.createProfile(new RadioProfile(20, Rate.MBPS_12, 15));
    assertThat(VenueFile.readFile(directory.resolve("plan/venue.json")).toCapacity().radio())
        .isEqualTo(expected);
    assertThat(readSimulatedRadio("20mhz")).isEqualTo(expected);
    assertThat(output.toString()).containsOnlyOnce("phones: mean").doesNotContain("40 MHz");
  }

  @Test
  void sampleOfMostSeats_givesNoTowerFigures() throws IOException {
    String seats = createSmallGround();
    assertThat(runCommand(seats, "--widths=20", "--duration=20", "--sample=10")).isZero();
    assertThat(output.toString())
        .contains("10 phones: mean", "100 Mbit/s per sector meets the target at 20 MHz. A smaller")
        .doesNotContain("tower peak");
  }

  @Test
  void insufficientTower_exitsWithCode1AndKeepsThePlan() throws IOException {
    String seats = createSmallGround();
    assertThat(runCommand(seats, "--widths=20", "--sector-mbps=1", "--duration=20")).isEqualTo(1);
    assertThat(output.toString())
        .contains(
            "no simulated width",
            "Below the target at 20 MHz: " + STAND + ", from 0 m (",
            "The tower is the limit, not the channel",
            "Simulated 12 phones for 12 seats");
    try (TestBrowser browser = new TestBrowser()) {
      Page page = browser.openPage();
      page.navigate(directory.resolve("plan/plan.html").toUri().toString());
      assertThat(page.innerText("tr:has(.missed) >> nth=1")).contains(STAND, "✕");
    }
  }

  @Test
  void topRendition_meetsItsNominalBitrateOnEverySeed() throws IOException {
    assertThat(runCommand(createSmallGround(), "--widths=20", "--duration=20", "--target-mbps=4"))
        .isZero();

    assertThat(output.toString()).contains("on 5 seeds");
    assertThat(directory.resolve("plan/20mhz-seed-5/report.json")).exists();
  }

  @Test
  void smallSampleNearTheTarget_decidesNothing() throws IOException {
    assertThat(
            runCommand(
                createSeats(), "--widths=20,40", "--duration=20", "--sample=10", "--target-mbps=3"))
        .isEqualTo(1);

    assertThat(VenueFile.readFile(directory.resolve("plan/venue.json")).radio().widthMhz())
        .isEqualTo(40);
    assertThat(output.toString())
        .contains("the sample cannot decide")
        .doesNotContain("Below the target", "misses the target");
    try (TestBrowser browser = new TestBrowser()) {
      Page page = browser.openPage();
      page.navigate(directory.resolve("plan/plan.html").toUri().toString());
      assertThat(page.innerText("#stands")).contains("?").doesNotContain("✕");
    }
  }

  @Test
  void screenedWidth_hasNoFigures() throws IOException {
    assertThat(runCommand(createSeats(), "--sample=10", "--sector-mbps=1", "--duration=20"))
        .isEqualTo(1);
    assertThat(output.toString())
        .contains(
            "20 MHz was not simulated, because a wider channel misses",
            "MHz misses the target in a sample of 20 phones")
        .doesNotContain("tower peak");
    assertThat(output.toString().split("Android app, ", 2)[0]).containsOnlyOnce("phones: mean");
    try (TestBrowser browser = new TestBrowser()) {
      Page page = browser.openPage();
      page.navigate(directory.resolve("plan/plan.html").toUri().toString());
      assertThat(page.locator("#width option:has-text('Linux')").count()).isEqualTo(1);
      assertThat(page.innerText("#stands")).contains("sample too small");
    }
  }

  @Test
  void nonEmptyOutputDirectory_isKept() throws IOException {
    Path tickets = Files.createDirectory(directory.resolve("plan")).resolve("tickets.csv");
    Files.writeString(tickets, "issued");
    assertThat(runCommand(createSeats())).isEqualTo(2);
    assertThat(tickets).hasContent("issued");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          x_m,y_m/0,0 | --sample=10 | row 1: expected the columns
          x_m,y_m,z_m,token/0,0,0,a | --sample=10 | row 1: a column token exists
          x_m,y_m,z_m | --sample=10 | the file has no seats
          x_m,y_m,z_m/0,0,0//1,NaN,0 | --sample=10 | row 4: y_m must be a number
          x_m,y_m,z_m/0,0 | --sample=10 | row 2: z_m must be a number
          x_m,y_m,z_m/0,5,1,0 | --sample=10 | row 2: 4 cells
          x_m,y_m,z_m/0,0,0/-0,0.0,0 | --sample=10 | row 3: the same position as row 2
          x_m,y_m,z_m/0,0,0/5000,0,0 | --sample=10 | row 3: more than 2000 m
          x_m,y_m,z_m/-30,0,0/-31,0,0/50,0,0/51,0,0/40,0,0 | --sample=10 | row 6: the coordinates are the sums
          x_m,y_m,z_m/40,0,0/-30,0,0/-31,0,0/50,0,0/51,0,0 | --sample=10 | row 2: the coordinates are the sums
          x_m,y_m,z_m/-40,0,1/-41,0,1/40,0,1/41,0,1/0,0,1 | --sample=10 | row 6: the coordinates are the means
          x_m,y_m,z_m/0,0,0 | --sample=9 | --sample must be
          x_m,y_m,z_m/0,0,0 | --duration=19 | --duration must be
          x_m,y_m,z_m/0,0,0 | --widths=30 | --widths must be
          x_m,y_m,z_m/0,0,0 | --multicast-mbps=11 | --multicast-mbps must be
          x_m,y_m,z_m/0,0,0 | --target-mbps=NaN | --target-mbps must be
          """)
  void badInput_exitsWithCode2AndWritesNothing(String rows, String option, String expectedMessage)
      throws IOException {
    assertThat(runCommand(rows.replace('/', '\n'), option)).isEqualTo(2);
    assertThat(output.toString()).contains(expectedMessage);
    assertThat(directory.resolve("plan")).doesNotExist();
  }

  private void assertMeanMatchesReport(int widthMhz, int phoneCount) throws IOException {
    Matcher mean =
        Pattern.compile(widthMhz + " MHz, " + phoneCount + " phones: mean ([0-9.]+)")
            .matcher(output.toString());
    assertThat(mean.find()).isTrue();
    Report report = Report.readFile(directory.resolve("plan/" + widthMhz + "mhz"));
    assertThat(Double.parseDouble(mean.group(1)))
        .isCloseTo(report.getNumber("played_mbps"), within(0.05));
  }

  private RadioProfile readSimulatedRadio(String runName) throws IOException {
    Path plan = directory.resolve("plan");
    String scenario = Report.readFile(plan.resolve(runName)).json().at("/run/scenario").toString();
    return ScenarioParser.parseJson(scenario, plan, List.of()).radio().getRadioProfile();
  }

  private static String createSmallGround() {
    return createSeats().lines().limit(13).collect(Collectors.joining("\n"));
  }

  /** Returns 50 seats at each of two heights, with decimal commas. */
  private static String createSeats() {
    StringBuilder csv = new StringBuilder("Stand;X_m;y_m;z_m\n");
    for (int index = 0; index < 100; index++) {
      csv.append(
          String.format(
              Locale.GERMANY,
              "%s;%.1f;%d;%d\n",
              STAND,
              index % 10 * 0.5,
              index / 10 % 5,
              index / 50 * 8));
    }
    return csv.toString();
  }

  private int runCommand(String seats, String... options) throws IOException {
    Path seatFile = Files.writeString(directory.resolve("seats.csv"), seats);
    Stream<String> arguments =
        Stream.of("plan", seatFile.toString(), "--out=" + directory.resolve("plan"), "--threads=2");
    PrintWriter writer = new PrintWriter(output, true);
    return Main.createCommandLine()
        .setOut(writer)
        .setErr(writer)
        .execute(Stream.concat(arguments, Stream.of(options)).toArray(String[]::new));
  }
}
