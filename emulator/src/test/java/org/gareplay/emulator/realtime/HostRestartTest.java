package org.gareplay.emulator.realtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.gareplay.emulator.harness.NodeId;
import org.gareplay.emulator.realtime.control.Message;
import org.gareplay.emulator.realtime.control.ProcessId;
import org.gareplay.emulator.realtime.host.Host;
import org.gareplay.emulator.realtime.node.NodeProcess;
import org.gareplay.emulator.realtime.radio.RadioServer;
import org.gareplay.emulator.realtime.radio.RadioSession;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.Connection;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.KeyGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The test takes the medium's side of the control connections. */
@Timeout(120)
class HostRestartTest {
  private static final ProcessId PHONES = new ProcessId(NodeId.Kind.PHONE, 0);

  /** The first message of a connection. */
  private record Hello(Connection connection, Message message) {}

  @TempDir Path directory;
  private final BlockingQueue<Hello> hellos = new LinkedBlockingQueue<>();
  private KeyDirectory keys;
  private ControlServer control;
  private Address address;

  @BeforeEach
  void startControlServer() throws IOException {
    keys = new KeyDirectory(directory.resolve("keys"));
    KeyGenerator.generateKeys(keys.path(), List.of());
    Set<Integer> connectionIds = new HashSet<>();
    control =
        new ControlServer(
            EmulationOptions.Network.createLoopback(keys),
            (connection, message) -> {
              if (connectionIds.add(connection.getId())) {
                hellos.add(new Hello(connection, message));
              }
            });
    address = new Address(Address.LOOPBACK_HOST, control.getPort());
  }

  @AfterEach
  void stopControlServer() {
    control.close();
  }

  @Test
  void processesWithOnePidAreDistinguishable() throws Exception {
    List<Message> messages = new ArrayList<>();
    for (int start = 0; start < 2; start++) {
      try (NodeProcess unused =
          new NodeProcess(
              new NodeProcess.Options(address, keys, directory, PHONES, 0), null, failure -> {})) {
        messages.add(hellos.take().message());
      }
    }
    assertThat(messages).doesNotHaveDuplicates();
  }

  @Test
  void hostReplacesTheProcessesOfAnEarlierRunAndFailsWithItsMedium() throws Exception {
    try (Host host =
        new Host(new Host.Options(PHONES, address, keys, address, directory, directory))) {
      Connection connection = hellos.take().connection();
      List<ProcessHandle> children = new ArrayList<>();
      for (long runId = 1; runId <= 2; runId++) {
        control.sendMessage(
            connection, new Message.SetProcess(runId, PHONES, 0, Message.ProcessState.RUNNING, 1));
        assertThat(hellos.take().message()).isInstanceOf(Message.NodeHello.class);
        ProcessHandle.current().children().forEach(children::add);
      }
      assertThat(children).extracting(ProcessHandle::isAlive).containsExactly(false, true);

      control.sendMessage(connection, new Message.Abort());
      assertThatIOException().isThrownBy(host::awaitFinish).withMessageContaining("before the end");
    }
  }

  @Test
  void processThatIsStillStartingAfterTheWarmUpIsLaunchedAgain() throws IOException {
    try (RadioServer radio =
        new RadioServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            1,
            new RadioSession.Timing(500, 500))) {
      ProcessRegistry registry =
          new ProcessRegistry(List.of(new Placement(PHONES, PHONES, 0, 1)), control, radio);
      registry.resetProcesses();
      assertThat(registry.findProcess(PHONES, 1)).isNotNull();
    }
  }
}
