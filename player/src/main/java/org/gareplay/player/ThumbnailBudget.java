package org.gareplay.player;

import java.util.concurrent.atomic.AtomicLong;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpStatus;
import org.gareplay.client.GaReplayClient;
import org.gareplay.player.http.HttpError;
import org.gareplay.player.http.Router;

/** Limits the origin's thumbnails to the mobile data that video has left. Thread-safe. */
final class ThumbnailBudget {
  private final GaReplayClient client;
  private final FanSession session;
  private final AtomicLong thumbnailBytes = new AtomicLong();

  ThumbnailBudget(GaReplayClient client, FanSession session) {
    this.client = client;
    this.session = session;
  }

  /** Returns a handler that runs {@code download} within the limit, and answers 403 beyond it. */
  Router.Handler limitHandler(Router.Handler download) {
    return exchange -> {
      long usedBytes = FanApi.awaitStatus(client).mobileBytes() + thumbnailBytes.get();
      long maxBytes = session.getDutyLimits().maxMobileBytes();
      if (usedBytes >= maxBytes) {
        throw new HttpError(
            HttpStatus.SC_FORBIDDEN,
            "the phone has used " + usedBytes + " bytes, and max_mobile_bytes is " + maxBytes);
      }
      download.handleExchange(exchange);
      HttpEntity body = exchange.getResponse().getEntity();
      thumbnailBytes.addAndGet(body == null ? 0 : body.getContentLength());
    };
  }
}
