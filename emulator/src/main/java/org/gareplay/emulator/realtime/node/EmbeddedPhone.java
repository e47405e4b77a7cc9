package org.gareplay.emulator.realtime.node;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.client.GaReplayClient;
import org.gareplay.client.runtime.EventLoop;
import org.gareplay.client.runtime.ListenerQueue;
import org.gareplay.client.runtime.PhoneDriver;
import org.gareplay.client.runtime.RunningClient;
import org.gareplay.emulator.plugin.ProtocolPlugin;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.EdgeNode;
import org.gareplay.protocol.phone.ContentStore;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.phone.PhoneHost;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.phone.PhoneNode;
import org.gareplay.protocol.phone.PlayedSegment;
import org.gareplay.protocol.phone.RenditionListener;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.jspecify.annotations.Nullable;

/** Exposes one emulated phone through the client API, across its restarts. */
public final class EmbeddedPhone {
  private final EventLoop listenerLoop = new EventLoop("listener");
  private final ListenerQueue listeners = new ListenerQueue(listenerLoop);
  private final RunningClient client =
      new RunningClient(this::submitCommand, listeners, listenerLoop::close);
  private final List<PhoneDriver.Command> deferredCommands = new ArrayList<>();
  private @Nullable PhoneDriver driver;

  public GaReplayClient getClient() {
    return client;
  }

  /** Sets the running phone, or null while it is crashed. */
  synchronized void setDriver(@Nullable PhoneDriver driver) {
    this.driver = driver;
    if (driver != null) {
      deferredCommands.forEach(driver::submitCommand);
      deferredCommands.clear();
    }
  }

  /** Overrides the defaults of a restarted phone, and the scenario's subscription. */
  void restoreSettings() {
    client.restoreSettings();
  }

  void restoreClipRequests() {
    client.restoreClipRequests();
  }

  /** Returns a plugin whose phone also reports to the client's listeners. */
  ProtocolPlugin copyOutput(ProtocolPlugin plugin) {
    return new ProtocolPlugin() {
      @Override
      public PhoneNode createPhone(
          PhoneConfig config,
          PhoneHost host,
          PhoneListener listener,
          ContentStore store,
          ContentEngine engine) {
        return plugin.createPhone(config, host, new CopyingListener(listener), store, engine);
      }

      @Override
      public EdgeNode createEdge(EdgeConfig config, EdgeHost host, ContentEngine engine) {
        return plugin.createEdge(config, host, engine);
      }
    };
  }

  private synchronized void submitCommand(PhoneDriver.Command command) {
    deferredCommands.add(command);
    setDriver(driver);
  }

  /** Only live outcomes go to the history, which has no record of the client's requests. */
  private final class CopyingListener implements RenditionListener {
    private final PhoneListener historyListener;

    CopyingListener(PhoneListener historyListener) {
      this.historyListener = historyListener;
    }

    @Override
    public void onSegmentPlayed(PlayedSegment played) {
      listeners.onSegmentPlayed(played);
      historyListener.onSegmentPlayed(played);
    }

    @Override
    public void onSegmentUnused(String stream, int segment) {
      listeners.onSegmentUnused(stream, segment);
    }

    @Override
    public void onSegmentFetched(String stream, int segment, byte[] bytes) {
      listeners.onSegmentFetched(stream, segment, bytes);
    }

    @Override
    public void onClipSegmentFetched(ClipEntry clip, int index, int rendition, byte[] bytes) {
      listeners.onClipSegmentFetched(clip, index, rendition, bytes);
    }

    @Override
    public void onDirectoryChanged(Directory directory) {
      listeners.onDirectoryChanged(directory);
    }

    @Override
    public void onCatalogueChanged(ClipEntry clip) {
      listeners.onCatalogueChanged(clip);
    }

    @Override
    public void onClipConfirmationChanged(String clip, boolean confirmed) {
      listeners.onClipConfirmationChanged(clip, confirmed);
    }

    @Override
    public void onHeadReplaced(int replacedPhoneId) {
      historyListener.onHeadReplaced(replacedPhoneId);
    }

    @Override
    public void onFailure(Failure failure) {
      listeners.onFailure(failure);
    }
  }
}
