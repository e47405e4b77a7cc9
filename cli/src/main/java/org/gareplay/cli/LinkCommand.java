package org.gareplay.cli;

import com.google.zxing.BarcodeFormat;
import com.google.zxing.WriterException;
import com.google.zxing.client.j2se.MatrixToImageWriter;
import com.google.zxing.common.BitMatrix;
import com.google.zxing.qrcode.QRCodeWriter;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.gareplay.client.JoinLink;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.storage.StagedPath;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "link",
    description = "Print, for each ticket, the link with which the Android app joins.")
final class LinkCommand implements Callable<Integer> {
  private static final int MAX_QR_CODE_BYTES = 2953;
  private static final int QR_CODE_PIXELS = 1024;

  @Spec private CommandSpec spec;
  @Mixin private DeploymentOptions deployment;

  @Parameters(arity = "1..*", paramLabel = "TOKEN", description = "Ticket tokens.")
  private List<String> ticketTokens = List.of();

  @Option(
      names = "--radio",
      paramLabel = "URI",
      description = "Multicast group on the venue's Wi-Fi (default: ${DEFAULT-VALUE}).")
  private URI radioUri = URI.create("multicast://239.255.42.1:7300");

  @Option(
      names = "--profile-url",
      paramLabel = "URL",
      description = "Shorten the link: the app downloads the output of 'profile' from this URL.")
  private @Nullable URI profileUrl;

  @Option(
      names = "--qr",
      paramLabel = "FILE",
      description = "Also write a QR code to this new PNG file.")
  private @Nullable Path qrCodeFile;

  @Override
  public Integer call() throws IOException {
    if (qrCodeFile != null && ticketTokens.size() > 1) {
      throw new IllegalArgumentException("--qr needs one TOKEN, got " + ticketTokens.size());
    }
    int blockCount = deployment.readVenue().blocks().size();
    for (String ticketToken : ticketTokens) {
      Ticket ticket = Ticket.parseToken(ticketToken);
      if (ticket.block() >= blockCount) {
        throw new IllegalArgumentException(
            "the ticket of phone %d names block %d, expected 0 to %d"
                .formatted(ticket.phoneId(), ticket.block(), blockCount - 1));
      }
    }
    String profileText = ProfileCommand.readProfile(deployment).formatProfile();
    for (String ticketToken : ticketTokens) {
      JoinLink link = new JoinLink(profileText, ticketToken, radioUri);
      String text = profileUrl == null ? link.formatLink() : link.formatShortLink(profileUrl);
      if (qrCodeFile != null) {
        BitMatrix qrCode = encodeQrCode(text);
        try (StagedPath staged = new StagedPath(qrCodeFile)) {
          MatrixToImageWriter.writeToPath(qrCode, "png", staged.getPath());
          staged.commitContent();
        }
      }
      spec.commandLine().getOut().println(text);
    }
    return 0;
  }

  private static BitMatrix encodeQrCode(String text) {
    try {
      return new QRCodeWriter().encode(text, BarcodeFormat.QR_CODE, QR_CODE_PIXELS, QR_CODE_PIXELS);
    } catch (WriterException e) {
      throw new IllegalArgumentException(
          "the link has %d bytes and a QR code holds %d; use --profile-url"
              .formatted(text.length(), MAX_QR_CODE_BYTES),
          e);
    }
  }
}
