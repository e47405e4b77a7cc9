package org.gareplay.emulator.realtime;

import java.nio.file.Path;
import java.util.Map;
import org.gareplay.emulator.harness.NodeId;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.KeyDirectory;
import org.jspecify.annotations.Nullable;

/**
 * How to run a scenario in real time.
 *
 * @param warmUp whether each JVM compiles its hot code before time 0, which takes a few seconds
 * @param interactive whether the caller publishes the streams itself, in place of the scenario's
 *     cameras, and uses the last phone through {@link Emulation#getLocalClient}
 * @param network null to run on loopback with temporary keys
 */
public record EmulationOptions(
    Path outputDirectory,
    int phonesPerProcess,
    boolean warmUp,
    boolean interactive,
    @Nullable Network network) {
  public static final int DEFAULT_PHONES_PER_PROCESS = 1000;
  public static final int DEFAULT_MEDIUM_DELAY_US = 500;

  /**
   * The machines of a distributed run.
   *
   * @param address the medium's name and its port, for both TCP and UDP
   * @param hostCounts how many remote hosts run each role; a role with 0 runs beside the medium
   * @param mediumDelayUs how far the channel runs behind real time, to absorb network delay
   */
  public record Network(
      Address address, KeyDirectory keys, Map<NodeId.Kind, Integer> hostCounts, int mediumDelayUs) {
    public Network {
      hostCounts.values().forEach(count -> checkRange("host count", count, 0, 1000));
      checkRange("--delay-us", mediumDelayUs, 0, 100_000);
    }

    /** Returns a network that runs every role on this machine. */
    public static Network createLoopback(KeyDirectory keys) {
      return new Network(
          new Address(Address.LOOPBACK_HOST, 0), keys, Map.of(), DEFAULT_MEDIUM_DELAY_US);
    }

    int getHostCount(NodeId.Kind kind) {
      return hostCounts.getOrDefault(kind, 0);
    }
  }

  public EmulationOptions {
    checkRange("--phones-per-process", phonesPerProcess, 1, Placement.MAX_PHONE_COUNT);
  }

  static void checkRange(String name, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          name + " is " + value + ", expected " + minimum + " to " + maximum);
    }
  }
}
