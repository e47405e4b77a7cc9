package org.gareplay.android;

import android.app.Notification;
import android.app.NotificationChannel;
import android.app.NotificationManager;
import android.app.PendingIntent;
import android.app.Service;
import android.content.Intent;
import android.content.SharedPreferences;
import android.os.Bundle;
import android.os.Handler;
import android.os.HandlerThread;
import android.os.IBinder;
import android.os.ResultReceiver;
import java.io.IOException;
import java.util.Objects;
import org.gareplay.client.JoinLink;
import org.gareplay.client.NewerProfileException;
import org.gareplay.player.Branding;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link VenueSession} running, also while the fan page is closed; apps control it through
 * {@link GaReplay}. A start intent may carry a join link; without one, as when Android restarts the
 * service, it uses the saved link.
 */
public final class FanService extends Service {
  static final String EXTRA_LINK = "link";

  /** A {@link ResultReceiver}, which gets the result of the start and every later one. */
  static final String EXTRA_RECEIVER = "receiver";

  /** The page's URL for {@link #RESULT_JOINED}, and otherwise a message for the fan. */
  static final String RESULT_TEXT = "text";

  static final int RESULT_JOINED = 0;
  static final int RESULT_FAILED = 1;
  static final int RESULT_OUTDATED = 2;
  static final int RESULT_LEFT = 3;

  private static final Logger LOGGER = LoggerFactory.getLogger(FanService.class);
  private static final String ACTION_LEAVE = "org.gareplay.LEAVE";

  /** The web view stores the fan's settings per port. */
  private static final String SAVED_PORT = "port";

  private static final String CHANNEL_ID = "gareplay";

  /** Unlikely to be one of the app's own ids. */
  private static final int NOTIFICATION_ID = "gareplay".hashCode();

  /** Shared by all instances, so that a session closes its cache before the next one opens it. */
  private static final Handler HANDLER = startHandler();

  private volatile @Nullable AppBranding texts;
  private volatile VenueSession.@Nullable Status status;
  private volatile boolean destroyed;
  private @Nullable VenueSession session;
  private @Nullable ResultReceiver receiver;

  @Override
  public void onCreate() {
    texts = AppBranding.loadBranding(this);
    getSystemService(NotificationManager.class)
        .createNotificationChannel(
            new NotificationChannel(
                CHANNEL_ID, translate("In a venue"), NotificationManager.IMPORTANCE_LOW));
  }

  @Override
  public int onStartCommand(@Nullable Intent intent, int flags, int startId) {
    if (intent != null && ACTION_LEAVE.equals(intent.getAction())) {
      stopSelf();
      return START_NOT_STICKY;
    }
    startForeground(NOTIFICATION_ID, createNotification());
    String link = intent == null ? null : intent.getStringExtra(EXTRA_LINK);
    ResultReceiver newReceiver = intent == null ? null : intent.getParcelableExtra(EXTRA_RECEIVER);
    HANDLER.post(
        () -> {
          receiver = newReceiver;
          handleStart(link, startId);
        });
    return START_STICKY;
  }

  @Override
  public void onDestroy() {
    destroyed = true;
    HANDLER.post(
        () -> {
          if (session != null) {
            sendResult(RESULT_LEFT, "");
          }
          closeSession();
          getSystemService(NotificationManager.class).cancel(NOTIFICATION_ID);
        });
  }

  @Override
  public @Nullable IBinder onBind(Intent intent) {
    return null;
  }

  private static Handler startHandler() {
    HandlerThread thread = new HandlerThread("gareplay-service");
    thread.start();
    return new Handler(thread.getLooper());
  }

  private void handleStart(@Nullable String newLink, int startId) {
    String link = newLink == null ? new StoredTicket(this).readLink() : newLink;
    try {
      if (newLink == null && session != null) {
        reportSession(session);
      } else if (link == null) {
        sendResult(RESULT_FAILED, translate("Open your ticket’s link, or scan its QR code."));
      } else {
        reportSession(replaceSession(link, /* confirmedNow= */ newLink != null));
      }
    } catch (NewerProfileException e) {
      sendResult(RESULT_OUTDATED, describeStatus(VenueSession.Status.OUTDATED));
    } catch (IOException | IllegalArgumentException e) {
      LOGGER.warn("cannot join the venue: {}", e.getMessage());
      sendResult(
          RESULT_FAILED,
          translate("Cannot join: {reason}").replace("{reason}", String.valueOf(e.getMessage())));
    }
    if (session == null) {
      stopSelf(startId);
    }
  }

  /** An invalid link leaves the running session and the saved link as they are. */
  private VenueSession replaceSession(String linkText, boolean confirmedNow) throws IOException {
    SharedPreferences preferences = getSharedPreferences(GaReplay.PREFERENCES_NAME, MODE_PRIVATE);
    JoinLink link = JoinLink.resolveLink(linkText);
    VenueSession newSession = new VenueSession(this, HANDLER, link, this::showStatus);
    closeSession();
    try {
      newSession.startSession(preferences.getInt(SAVED_PORT, 0), getBranding(), this::stopSelf);
      if (confirmedNow) {
        new StoredTicket(this).saveLink(linkText, link);
      }
    } catch (IOException | IllegalArgumentException e) {
      newSession.close();
      throw e;
    }
    session = newSession;
    preferences.edit().putInt(SAVED_PORT, newSession.getPort()).apply();
    return newSession;
  }

  private void closeSession() {
    if (session != null) {
      session.close();
      session = null;
    }
  }

  private void reportSession(VenueSession current) {
    sendResult(RESULT_JOINED, current.getPageUrl());
    if (current.getStatus() == VenueSession.Status.OUTDATED) {
      sendResult(RESULT_OUTDATED, describeStatus(current.getStatus()));
    }
  }

  private void sendResult(int resultCode, String text) {
    if (receiver != null) {
      Bundle result = new Bundle();
      result.putString(RESULT_TEXT, text);
      receiver.send(resultCode, result);
    }
  }

  private void showStatus(VenueSession.Status newStatus) {
    boolean wasOutdated = status == VenueSession.Status.OUTDATED;
    status = newStatus;
    if (session != null && wasOutdated != (newStatus == VenueSession.Status.OUTDATED)) {
      reportSession(session);
    }
    if (!destroyed) {
      getSystemService(NotificationManager.class).notify(NOTIFICATION_ID, createNotification());
    }
  }

  private String describeStatus(VenueSession.Status described) {
    return switch (described) {
      case OUTDATED -> translate("Please update this app. Its version does not match the venue’s.");
      case NO_CELLULAR -> translate("Turn on mobile data to get video.");
      case NO_WIFI -> translate("Join the venue’s Wi-Fi to get video from nearby phones.");
      case SHARING -> translate("Sharing video with nearby phones.");
    };
  }

  private Notification createNotification() {
    Intent open = FanPageActivity.createIntent(this, /* link= */ null);
    Intent leave = new Intent(this, FanService.class).setAction(ACTION_LEAVE);
    PendingIntent leaveIntent =
        PendingIntent.getService(this, 0, leave, PendingIntent.FLAG_IMMUTABLE);
    VenueSession.Status current = status;
    return new Notification.Builder(this, CHANNEL_ID)
        .setSmallIcon(android.R.drawable.ic_media_play)
        .setContentTitle(getBranding().getName())
        .setContentText(current == null ? translate("Joining…") : describeStatus(current))
        .setContentIntent(PendingIntent.getActivity(this, 0, open, PendingIntent.FLAG_IMMUTABLE))
        .addAction(new Notification.Action.Builder(null, translate("Leave"), leaveIntent).build())
        .setOngoing(true)
        .build();
  }

  private Branding getBranding() {
    return Objects.requireNonNull(texts).branding();
  }

  private String translate(String text) {
    return Objects.requireNonNull(texts).translate(text);
  }
}
