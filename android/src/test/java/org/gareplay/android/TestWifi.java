package org.gareplay.android;

import android.net.wifi.WifiManager;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.robolectric.annotation.Implementation;
import org.robolectric.annotation.Implements;
import org.robolectric.shadows.ShadowWifiManager;

/** Retains multicast locks, whose finalizer would release them again and falsify the lock count. */
@Implements(WifiManager.class)
public class TestWifi extends ShadowWifiManager {
  private final List<WifiManager.MulticastLock> locks = new CopyOnWriteArrayList<>();

  @Implementation
  @Override
  protected WifiManager.MulticastLock createMulticastLock(String tag) {
    WifiManager.MulticastLock lock = super.createMulticastLock(tag);
    locks.add(lock);
    return lock;
  }
}
