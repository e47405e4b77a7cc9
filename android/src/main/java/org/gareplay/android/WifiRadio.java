package org.gareplay.android;

import android.net.ConnectivityManager;
import android.net.LinkProperties;
import android.net.Network;
import java.io.IOException;
import java.net.URI;
import org.gareplay.client.MulticastRadio;
import org.gareplay.client.Radio;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link MulticastRadio} on whichever Wi-Fi network the phone has joined. Without one, frames are
 * lost.
 */
final class WifiRadio extends ConnectivityManager.NetworkCallback implements Radio {
  private static final Logger LOGGER = LoggerFactory.getLogger(WifiRadio.class);

  private final URI groupUri;
  private final RadioProfile profile;
  private final Runnable changeListener;
  private volatile @Nullable Radio radio;

  /** Null before the start and after closing. */
  private @Nullable Receiver receiver;

  WifiRadio(URI groupUri, RadioProfile channel, Runnable changeListener) {
    this.groupUri = groupUri;
    this.changeListener = changeListener;
    profile = MulticastRadio.createProfile(channel);
  }

  boolean isConnected() {
    return radio != null;
  }

  /** Android calls this for each new network, and when its addresses change. */
  @Override
  public void onLinkPropertiesChanged(Network network, LinkProperties properties) {
    replaceRadio(properties.getInterfaceName());
    changeListener.run();
  }

  @Override
  public void onLost(Network network) {
    replaceRadio(null);
    changeListener.run();
  }

  @Override
  public RadioProfile getProfile() {
    return profile;
  }

  @Override
  public synchronized void start(Receiver receiver) {
    this.receiver = receiver;
  }

  @Override
  public void sendFrame(byte[] frame, Rate rate, int powerDbm) {
    Radio.checkFrameLength(frame);
    Radio currentRadio = radio;
    if (currentRadio != null) {
      currentRadio.sendFrame(frame, rate, powerDbm);
    }
  }

  @Override
  public int getQueuedFrameCount() {
    Radio currentRadio = radio;
    return currentRadio == null ? 0 : currentRadio.getQueuedFrameCount();
  }

  @Override
  public synchronized void close() {
    receiver = null;
    replaceRadio(null);
  }

  private synchronized void replaceRadio(@Nullable String interfaceName) {
    if (radio != null) {
      radio.close();
      radio = null;
    }
    if (interfaceName == null || receiver == null) {
      return;
    }
    try {
      Radio newRadio =
          MulticastRadio.openRadio(URI.create(groupUri + "?interface=" + interfaceName), profile);
      newRadio.start(receiver);
      radio = newRadio;
    } catch (IOException | IllegalArgumentException e) {
      LOGGER.warn("cannot use Wi-Fi until its next change: {}", e.getMessage());
    }
  }
}
