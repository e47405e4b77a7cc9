package org.gareplay.examples;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.gareplay.client.ClientBuilder;
import org.gareplay.client.GaReplayClient;
import org.gareplay.client.MulticastRadio;
import org.gareplay.client.Radio;
import org.gareplay.client.VenueProfile;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.phone.PhoneListener;

/** Joins a venue as a phone, and saves each full segment of the stream "live" as an MP4 file. */
public final class SaveStream implements PhoneListener {
  private final Path outputDirectory;
  private final CompletableFuture<String> error = new CompletableFuture<>();

  private SaveStream(Path outputDirectory) {
    this.outputDirectory = outputDirectory;
  }

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 4) {
      System.err.println("usage: SaveStream PROFILE_FILE TICKET multicast://GROUP:PORT OUTPUT_DIR");
      System.exit(2);
    }
    VenueProfile venue = VenueProfile.parseProfile(Files.readString(Path.of(arguments[0])));
    SaveStream listener = new SaveStream(Files.createDirectories(Path.of(arguments[3])));
    Path cacheDirectory = listener.outputDirectory.resolve("cache");
    try (Radio radio = MulticastRadio.openRadio(URI.create(arguments[2]), venue.radio());
        GaReplayClient client =
            new ClientBuilder(venue, arguments[1], cacheDirectory).startClient(radio)) {
      client.addListener(listener);
      client.subscribeStream("live");
      System.err.println(listener.error.join());
    }
    System.exit(1);
  }

  @Override
  public void onSegmentPlayed(
      String stream, int segment, Outcome outcome, byte[] bytes, long verifiedAtUs) {
    try {
      if (outcome == Outcome.FULL) {
        Files.write(outputDirectory.resolve(segment + ".mp4"), bytes);
      }
      System.out.println("segment " + segment + ": " + outcome);
    } catch (IOException e) {
      error.complete(e.toString());
    }
  }

  @Override
  public void onFailure(Failure failure) {
    error.complete(failure.name());
  }
}
