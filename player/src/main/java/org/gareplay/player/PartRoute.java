package org.gareplay.player;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.apache.hc.core5.http.HttpStatus;
import org.gareplay.media.Segment;
import org.gareplay.player.http.Exchange;
import org.gareplay.player.http.HttpError;
import org.gareplay.player.http.Router;
import org.jspecify.annotations.Nullable;

/**
 * Hands the fan page one part per long poll, ready for Media Source Extensions. The query has the
 * part's {@code number} and the {@code period} of the page's init segment; the response header
 * {@code GaReplay-Part} describes the part. Status 204 is a timeout, or with that header the end.
 */
final class PartRoute implements Router.Handler {
  private static final String HEADER = "GaReplay-Part";

  private final PlaylistSource playlists;
  private final boolean live;

  /** If {@code live}, a request for no retained part gets the latest one with a key frame. */
  PartRoute(PlaylistSource playlists, boolean live) {
    this.playlists = playlists;
    this.live = live;
  }

  @Override
  public void handleExchange(Exchange exchange) throws InterruptedException {
    String stream = exchange.getQueryText("stream");
    long number = exchange.getQueryNumber("number", 1);
    long period = exchange.getQueryNumber("period", 0);
    PlaylistSnapshot snapshot =
        playlists
            .findPlaylist(exchange)
            .awaitSnapshot(current -> selectPart(current.keepStream(stream), number) != null);
    if (snapshot == null || (snapshot.hasCompleteSegment() && number == snapshot.nextNumber())) {
      if (snapshot != null) {
        exchange.getResponse().setHeader(HEADER, "{\"ended\":true}");
      }
      exchange.setStatus(HttpStatus.SC_NO_CONTENT);
      return;
    }
    Part part = HttpError.requireFound(selectPart(snapshot.keepStream(stream), number), "part");
    Segment media = part.media();
    Part.Delivery delivery = part.delivery();
    String description =
        Exchange.createObject()
            .put("number", part.number())
            .put("period", part.period())
            .put("codecs", media.getCodecs())
            .put("start_ms", media.getStartMs())
            .put("duration_ms", media.getDurationMs())
            .put("key_frame", media.startsWithKeyFrame())
            .put("outcome", delivery.formatOutcome())
            .put("resumed", delivery.resumed() || part.number() != number)
            .put("age_ms", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - delivery.arrivalNs()))
            .toString();
    exchange.getResponse().setHeader(HEADER, description);
    byte[] init = part.period() == period ? new byte[0] : media.getInitBytes();
    exchange.sendBytes(
        HlsRoutes.MP4_TYPE, HlsRoutes.concatenateBytes(Arrays.asList(init, media.getMediaBytes())));
  }

  private @Nullable Part selectPart(PlaylistSnapshot snapshot, long number) {
    Part part = snapshot.findPart(number);
    return part == null && live && number != snapshot.nextNumber()
        ? snapshot.findLastPart(other -> other.media().startsWithKeyFrame())
        : part;
  }
}
