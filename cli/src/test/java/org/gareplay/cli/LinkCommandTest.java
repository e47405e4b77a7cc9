package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.zxing.BinaryBitmap;
import com.google.zxing.DecodeHintType;
import com.google.zxing.client.j2se.BufferedImageLuminanceSource;
import com.google.zxing.common.HybridBinarizer;
import com.google.zxing.qrcode.QRCodeReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import javax.imageio.ImageIO;
import org.gareplay.client.JoinLink;
import org.gareplay.client.VenueProfile;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LinkCommandTest {
  @TempDir Path directory;
  private TestDeployment deployment;
  private String ticketToken;
  private Path qrCodeFile;

  @BeforeEach
  void issueTicket() throws IOException {
    deployment = new TestDeployment(directory);
    qrCodeFile = directory.resolve("link.png");
    Path tickets = directory.resolve("tickets.csv");
    deployment.runCommand("keygen", "--tickets=" + tickets);
    ticketToken = Files.readAllLines(tickets).get(1).replaceAll(".*,", "");
  }

  @Test
  void qrCodeHoldsTheProfileAndTheTicket() throws Exception {
    var result = deployment.runCommand("link", ticketToken, "--qr=" + qrCodeFile);

    assertThat(readQrCode()).isEqualTo(result.output().strip());
    JoinLink link = JoinLink.resolveLink(result.output());
    assertThat(link.ticketToken()).isEqualTo(ticketToken);
    assertThat(link.profileText()).isEqualTo(deployment.runCommand("profile").output());
    assertThat(VenueProfile.parseProfile(link.profileText()).originApis()).hasSize(1);
  }

  @Test
  void printsOneLinkPerTicketButWritesOnlyOneQrCode() {
    assertThat(deployment.runCommand("link", ticketToken, ticketToken).output()).hasLineCount(2);
    assertThat(
            deployment.runCommand("link", ticketToken, ticketToken, "--qr=" + qrCodeFile).error())
        .contains("--qr needs one TOKEN");
  }

  @Test
  void arenaFitsQrCodeOnlyWithProfileUrl() throws Exception {
    Path venueFile = directory.resolve("venue.json");
    VenueFile venue = VenueFile.readFile(venueFile);
    Random random = new Random(1);
    List<VenueFile.Block> blocks =
        Stream.generate(
                () -> new VenueFile.Block(random.nextDouble(200), random.nextDouble(200), 0))
            .limit(400)
            .toList();
    new VenueFile(1, venue.radio(), venue.tower(), venue.origins(), venue.edges(), blocks)
        .writeFile(venueFile);

    var refusal = deployment.runCommand("link", ticketToken, "--qr=" + qrCodeFile);
    assertThat(refusal.exitCode()).isEqualTo(2);
    assertThat(refusal.error()).contains("use --profile-url");

    var result =
        deployment.runCommand(
            "link", ticketToken, "--qr=" + qrCodeFile, "--profile-url=https://venue.example/p");
    assertThat(readQrCode()).isEqualTo(result.output().strip());
  }

  @Test
  void keepsAnExistingFile() throws IOException {
    Files.writeString(qrCodeFile, "another ticket");
    assertThat(deployment.runCommand("link", ticketToken, "--qr=" + qrCodeFile).error())
        .contains("already exists");
    assertThat(qrCodeFile).hasContent("another ticket");
  }

  @Test
  void refusesABlockOutsideTheVenue() {
    var result = deployment.runCommand("link", ticketToken, "1.1." + "0".repeat(32));
    assertThat(result.error()).contains("block 1");
    assertThat(result.output()).isEmpty();
  }

  @Test
  void profileIgnoresAByteOrderMarkAndRefusesAnInvalidCertificate() throws IOException {
    String expected = deployment.runCommand("profile").output();
    Path certificate = directory.resolve("keys/ca.crt");
    Files.writeString(certificate, "\uFEFF" + Files.readString(certificate));
    assertThat(deployment.runCommand("profile").output()).isEqualTo(expected);
    Files.writeString(certificate, "no certificate");
    assertThat(deployment.runCommand("profile").error()).contains("ca.crt");
  }

  private String readQrCode() throws Exception {
    var image = new BufferedImageLuminanceSource(ImageIO.read(qrCodeFile.toFile()));
    return new QRCodeReader()
        .decode(
            new BinaryBitmap(new HybridBinarizer(image)), Map.of(DecodeHintType.PURE_BARCODE, true))
        .getText();
  }
}
