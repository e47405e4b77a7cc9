package org.gareplay.emulator.realtime.radio;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.gareplay.client.Radio;
import org.gareplay.client.RadioContractTest;
import org.gareplay.client.runtime.PolledRadio;
import org.gareplay.emulator.channel.Channel;
import org.gareplay.emulator.channel.ChannelConfig;
import org.gareplay.emulator.channel.ChannelSettings;
import org.gareplay.emulator.harness.ProtocolPlugins;
import org.gareplay.emulator.scenario.ProtocolKind;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.junit.jupiter.api.AfterEach;

/** Runs the contract with two radios that share a socket and one that has its own. */
class EmulatedRadioTest extends RadioContractTest {
  private static final String SCENARIO =
      """
      {"layout": [{"shape": "disc", "radius_m": 1, "phones": 3}], "radio": {"rician_k_db": null}}
      """;

  private final ScheduledExecutorService mediumThread =
      Executors.newSingleThreadScheduledExecutor();
  private final RadioServer server;
  private final RadioClient sharedClient;
  private final RadioClient singleClient;

  EmulatedRadioTest() throws IOException {
    ChannelSettings settings = ScenarioParser.parseJson(SCENARIO, Path.of(""), List.of()).radio();
    Channel channel =
        new Channel(
            new ChannelConfig(1, settings, List.of(), 500, 2),
            new double[] {0, 2, 4},
            new double[3]);
    server =
        new RadioServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            3,
            new RadioSession.Timing(500, 1500));
    InetSocketAddress address =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getPort());
    singleClient = new RadioClient(address, server.openSession(0, 1), channel.getRadioProfile());
    sharedClient = new RadioClient(address, server.openSession(1, 2), channel.getRadioProfile());
    long epochNs = System.nanoTime();
    ChannelRelay relay =
        new ChannelRelay(
            server, channel, ProtocolPlugins.getPlugin(ProtocolKind.GAREPLAY), epochNs);
    var unused =
        mediumThread.scheduleWithFixedDelay(
            () ->
                relay.runWindow(
                    (System.nanoTime() - epochNs) / 1000, (sender, startUs, frame) -> {}),
            0,
            500,
            TimeUnit.MICROSECONDS);
  }

  @Override
  protected Radio openRadio(int index) {
    PolledRadio radio = (index == 0 ? singleClient : sharedClient).createRadio(index);
    var unused =
        mediumThread.scheduleWithFixedDelay(radio::pollFrames, 0, 1, TimeUnit.MILLISECONDS);
    return radio;
  }

  @AfterEach
  void stopMedium() throws IOException {
    mediumThread.shutdown();
    singleClient.close();
    sharedClient.close();
    server.close();
  }
}
