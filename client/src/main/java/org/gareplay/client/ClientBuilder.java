package org.gareplay.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.function.DoubleSupplier;
import org.gareplay.client.runtime.Device;
import org.gareplay.client.runtime.DiskContentStore;
import org.gareplay.client.runtime.EventLoop;
import org.gareplay.client.runtime.EventLoopGroup;
import org.gareplay.client.runtime.ListenerQueue;
import org.gareplay.client.runtime.PhoneDriver;
import org.gareplay.client.runtime.RunningClient;
import org.gareplay.client.runtime.TcpTowerLink;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.phone.node.Phone;
import org.gareplay.protocol.venue.Ticket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Configures and starts a {@link GaReplayClient}. */
public final class ClientBuilder {
  public static final long DEFAULT_CACHE_BYTES = 200_000_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(ClientBuilder.class);

  private final VenueProfile venue;
  private final Ticket ticket;
  private final Path cacheDirectory;
  private long cacheBytes = DEFAULT_CACHE_BYTES;
  private DoubleSupplier batteryLevel = () -> 1;
  private TowerNetwork towerNetwork = TowerNetwork.DEFAULT;
  private SuspendSwitch suspendSwitch = new SuspendSwitch(System::nanoTime);

  /**
   * Creates a builder.
   *
   * @param cacheDirectory created if absent; one client uses it at a time
   * @throws IllegalArgumentException if the ticket is malformed or names no block of the venue
   */
  public ClientBuilder(VenueProfile venue, String ticketToken, Path cacheDirectory) {
    this.venue = venue;
    this.cacheDirectory = cacheDirectory;
    ticket = Ticket.parseToken(ticketToken.trim());
    int blockCount = venue.map().blocks().size();
    if (ticket.block() >= blockCount) {
      throw new IllegalArgumentException(
          "ticket block is " + ticket.block() + ", expected 0 to " + (blockCount - 1));
    }
  }

  public ClientBuilder setCacheBytes(long cacheBytes) {
    if (cacheBytes <= 0) {
      throw new IllegalArgumentException(
          "cacheBytes is " + cacheBytes + ", expected a positive number");
    }
    this.cacheBytes = cacheBytes;
    return this;
  }

  /** Sets the source of the battery charge, from 0 to 1. It must not block. The default is 1. */
  public ClientBuilder setBatteryLevel(DoubleSupplier batteryLevel) {
    this.batteryLevel = batteryLevel;
    return this;
  }

  /** Sets the network that reaches the edges. The default is {@link TowerNetwork#DEFAULT}. */
  public ClientBuilder setTowerNetwork(TowerNetwork towerNetwork) {
    this.towerNetwork = towerNetwork;
    return this;
  }

  /** Lets {@code suspendSwitch} suspend the client that is started next. */
  public ClientBuilder setSuspendSwitch(SuspendSwitch suspendSwitch) {
    this.suspendSwitch = suspendSwitch;
    return this;
  }

  /**
   * Starts a client, which closes {@code radio} when it is closed. Logs a warning for each of
   * {@link VenueProfile#listRadioContradictions}.
   *
   * @throws IOException if the cache directory is not writable or is in use
   */
  public GaReplayClient startClient(Radio radio) throws IOException {
    venue.listRadioContradictions(radio.getProfile()).forEach(LOGGER::warn);
    Device device =
        new Device(
            radio,
            new TcpTowerLink(
                venue.edgeAddresses(), towerNetwork, venue.createTlsContext().getSocketFactory()),
            batteryLevel,
            suspendSwitch::convertTime);
    PhoneConfig config =
        new PhoneConfig(
            ticket,
            venue.map(),
            venue.originPublicKeyHex(),
            cacheBytes,
            new SecureRandom().nextLong());
    EventLoop diskLoop = new EventLoop("disk");
    DiskContentStore store;
    try {
      store = new DiskContentStore(cacheDirectory, diskLoop);
    } catch (IOException e) {
      diskLoop.close();
      throw e;
    }
    EventLoop listenerLoop = new EventLoop("listener");
    EventLoopGroup loops = new EventLoopGroup(1, 0);
    ListenerQueue listeners = new ListenerQueue(listenerLoop);
    PhoneDriver driver =
        new PhoneDriver(
            loops,
            device,
            new PhoneDriver.Monitor() {},
            host -> new Phone(config, host, listeners, store, new RlncContentEngine()));
    suspendSwitch.setTarget(driver::setPaused);
    return new RunningClient(
        driver::submitCommand,
        listeners,
        () -> {
          driver.close();
          try (diskLoop;
              listenerLoop;
              loops) {
            store.close();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }
}
