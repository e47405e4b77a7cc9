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
import org.gareplay.client.JoinLink;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link VenueSession} running while the fan page is in the browser. A start intent may
 * carry a join link; without one, as when Android restarts the service, it uses the saved link.
 */
public final class FanService extends Service {
  static final String ACTION_LEAVE = "org.gareplay.LEAVE";
  static final String EXTRA_LINK = "link";

  /** A {@link ResultReceiver}, which gets {@link #RESULT_PAGE_URL} or {@link #RESULT_ERROR}. */
  static final String EXTRA_RECEIVER = "receiver";

  static final String RESULT_PAGE_URL = "page_url";
  static final String RESULT_ERROR = "error";

  private static final Logger LOGGER = LoggerFactory.getLogger(FanService.class);
  private static final String SAVED_LINK = "link";

  /** The browser stores the fan's settings per port. */
  private static final String SAVED_PORT = "port";

  private static final String CHANNEL_ID = "session";
  private static final int NOTIFICATION_ID = 1;

  /** Shared by all instances, so that a session closes its cache before the next one opens it. */
  private static final Handler HANDLER = startHandler();

  private volatile String status = "Starting.";
  private volatile boolean destroyed;
  private @Nullable VenueSession session;

  @Override
  public void onCreate() {
    getSystemService(NotificationManager.class)
        .createNotificationChannel(
            new NotificationChannel(CHANNEL_ID, "In a venue", NotificationManager.IMPORTANCE_LOW));
  }

  @Override
  public int onStartCommand(@Nullable Intent intent, int flags, int startId) {
    if (intent != null && ACTION_LEAVE.equals(intent.getAction())) {
      stopSelf();
      return START_NOT_STICKY;
    }
    startForeground(NOTIFICATION_ID, createNotification());
    String link = intent == null ? null : intent.getStringExtra(EXTRA_LINK);
    ResultReceiver receiver = intent == null ? null : intent.getParcelableExtra(EXTRA_RECEIVER);
    HANDLER.post(() -> handleStart(link, receiver, startId));
    return START_STICKY;
  }

  @Override
  public void onDestroy() {
    destroyed = true;
    HANDLER.post(
        () -> {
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

  private void handleStart(@Nullable String link, @Nullable ResultReceiver receiver, int startId) {
    Bundle result = new Bundle();
    try {
      VenueSession current = link == null && session != null ? session : replaceSession(link);
      result.putString(RESULT_PAGE_URL, current.getPageUrl());
    } catch (IOException | IllegalArgumentException e) {
      LOGGER.warn("cannot join the venue: {}", e.getMessage());
      result.putString(RESULT_ERROR, e.getMessage());
      if (session == null) {
        stopSelf(startId);
      }
    }
    if (receiver != null) {
      receiver.send(0, result);
    }
  }

  /** An invalid link leaves the running session and the saved link as they are. */
  private VenueSession replaceSession(@Nullable String newLink) throws IOException {
    SharedPreferences preferences = getSharedPreferences("session", MODE_PRIVATE);
    String text = newLink == null ? preferences.getString(SAVED_LINK, null) : newLink;
    if (text == null) {
      throw new IllegalArgumentException("Open your ticket's link, or scan its QR code.");
    }
    JoinLink link = JoinLink.resolveLink(text);
    VenueSession newSession = new VenueSession(this, HANDLER, link, this::showStatus);
    closeSession();
    try {
      newSession.startSession(preferences.getInt(SAVED_PORT, 0));
    } catch (IOException | IllegalArgumentException e) {
      newSession.close();
      throw e;
    }
    session = newSession;
    preferences
        .edit()
        .putString(SAVED_LINK, link.formatLink())
        .putInt(SAVED_PORT, newSession.getPort())
        .apply();
    return newSession;
  }

  private void closeSession() {
    if (session != null) {
      session.close();
      session = null;
    }
  }

  private void showStatus(String newStatus) {
    status = newStatus;
    if (!destroyed) {
      getSystemService(NotificationManager.class).notify(NOTIFICATION_ID, createNotification());
    }
  }

  private Notification createNotification() {
    Intent open = new Intent(this, JoinActivity.class);
    Intent leave = new Intent(this, FanService.class).setAction(ACTION_LEAVE);
    PendingIntent leaveIntent =
        PendingIntent.getService(this, 0, leave, PendingIntent.FLAG_IMMUTABLE);
    return new Notification.Builder(this, CHANNEL_ID)
        .setSmallIcon(android.R.drawable.ic_media_play)
        .setContentTitle("GaReplay")
        .setContentText(status)
        .setContentIntent(PendingIntent.getActivity(this, 0, open, PendingIntent.FLAG_IMMUTABLE))
        .addAction(new Notification.Action.Builder(null, "Leave", leaveIntent).build())
        .setOngoing(true)
        .build();
  }
}
