package org.gareplay.android;

import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.Intent;
import android.content.IntentFilter;
import android.net.wifi.WifiManager;
import android.os.BatteryManager;
import android.os.Handler;
import android.os.PowerManager;
import android.os.SystemClock;
import org.gareplay.client.SuspendSwitch;

/**
 * Follows the battery and the screen. While the screen is off, the client is suspended and the
 * phone may sleep; staying awake for a whole match would cost far more than relaying.
 */
final class PowerMonitor extends BroadcastReceiver implements AutoCloseable {
  private static final String LOCK_TAG = "gareplay";

  private final Context context;
  private final SuspendSwitch suspendSwitch = new SuspendSwitch(SystemClock::elapsedRealtimeNanos);

  /** Without it, the Wi-Fi chip filters multicast. */
  private final WifiManager.MulticastLock multicastLock;

  /** Without it, the Wi-Fi chip sleeps between beacons. */
  private final WifiManager.WifiLock wifiLock;

  private volatile double batteryLevel = 1;

  /** Starts receiving the system's broadcasts on {@code handler}. */
  PowerMonitor(Context context, Handler handler) {
    this.context = context;
    WifiManager wifi = context.getSystemService(WifiManager.class);
    multicastLock = wifi.createMulticastLock(LOCK_TAG);
    multicastLock.setReferenceCounted(false);
    wifiLock = wifi.createWifiLock(WifiManager.WIFI_MODE_FULL_HIGH_PERF, LOCK_TAG);
    wifiLock.setReferenceCounted(false);
    IntentFilter filter = new IntentFilter(Intent.ACTION_BATTERY_CHANGED);
    filter.addAction(Intent.ACTION_SCREEN_ON);
    filter.addAction(Intent.ACTION_SCREEN_OFF);
    context.registerReceiver(this, filter, /* broadcastPermission= */ null, handler);
    setActive(context.getSystemService(PowerManager.class).isInteractive());
  }

  SuspendSwitch getSuspendSwitch() {
    return suspendSwitch;
  }

  double getBatteryLevel() {
    return batteryLevel;
  }

  @Override
  public void onReceive(Context receivingContext, Intent intent) {
    if (!Intent.ACTION_BATTERY_CHANGED.equals(intent.getAction())) {
      setActive(Intent.ACTION_SCREEN_ON.equals(intent.getAction()));
      return;
    }
    int level = intent.getIntExtra(BatteryManager.EXTRA_LEVEL, -1);
    int scale = intent.getIntExtra(BatteryManager.EXTRA_SCALE, -1);
    if (level >= 0 && scale > 0) {
      batteryLevel = (double) level / scale;
    }
  }

  @Override
  public void close() {
    context.unregisterReceiver(this);
    setActive(false);
  }

  private void setActive(boolean active) {
    if (active) {
      multicastLock.acquire();
      wifiLock.acquire();
    } else if (multicastLock.isHeld()) {
      multicastLock.release();
      wifiLock.release();
    }
    suspendSwitch.setSuspended(!active);
  }
}
