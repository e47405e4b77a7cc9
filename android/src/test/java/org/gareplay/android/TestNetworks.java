package org.gareplay.android;

import android.net.ConnectivityManager;
import android.net.LinkProperties;
import android.net.Network;
import android.net.NetworkCapabilities;
import android.net.NetworkRequest;
import android.os.Handler;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.robolectric.annotation.Implementation;
import org.robolectric.annotation.Implements;
import org.robolectric.shadows.ShadowConnectivityManager;
import org.robolectric.shadows.ShadowNetwork;
import org.robolectric.util.ReflectionHelpers;

/** Reports networks to the callbacks that requested their transport, as Android does. */
@Implements(ConnectivityManager.class)
public class TestNetworks extends ShadowConnectivityManager {
  /** Android's resolver is native code. */
  @Implements(Network.class)
  public static class ResolvingNetwork extends ShadowNetwork {
    @Implementation
    protected InetAddress getByName(String host) throws UnknownHostException {
      return InetAddress.getByName(host);
    }
  }

  private record Request(NetworkCapabilities capabilities, Handler handler) {}

  private final Map<ConnectivityManager.NetworkCallback, Request> requests =
      new ConcurrentHashMap<>();
  private int networkCount;

  @Implementation
  @Override
  protected void requestNetwork(
      NetworkRequest request, ConnectivityManager.NetworkCallback callback, Handler handler) {
    requests.put(
        callback, new Request(ReflectionHelpers.getField(request, "networkCapabilities"), handler));
  }

  @Implementation
  @Override
  protected void unregisterNetworkCallback(ConnectivityManager.NetworkCallback callback) {
    if (requests.remove(callback) == null) {
      throw new IllegalArgumentException("the callback is not registered");
    }
  }

  int getRequestCount() {
    return requests.size();
  }

  Network connectNetwork(int transport, String interfaceName) {
    Network network = ShadowNetwork.newInstance(++networkCount);
    LinkProperties properties = new LinkProperties();
    properties.setInterfaceName(interfaceName);
    postEvent(transport, callback -> callback.onAvailable(network));
    postEvent(transport, callback -> callback.onLinkPropertiesChanged(network, properties));
    return network;
  }

  void loseNetwork(int transport, Network network) {
    postEvent(transport, callback -> callback.onLost(network));
  }

  private void postEvent(int transport, Consumer<ConnectivityManager.NetworkCallback> event) {
    requests.forEach(
        (callback, request) -> {
          if (request.capabilities.hasTransport(transport)) {
            request.handler.post(() -> event.accept(callback));
          }
        });
  }
}
