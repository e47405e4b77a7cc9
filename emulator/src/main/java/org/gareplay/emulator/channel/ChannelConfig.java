package org.gareplay.emulator.channel;

import java.util.List;
import org.gareplay.protocol.radio.RadioProfile;

/**
 * The construction parameters of a {@link Channel}.
 *
 * @param hostLatencyUs the constant delay between {@link Channel#send} and the frame's arrival at
 *     the MAC; a virtual-time driver may use windows of up to this length
 * @param partitionSize the number of consecutive phones per partition; results do not depend on it
 * @param headerBytes the link-layer overhead of each frame
 */
public record ChannelConfig(
    long seed,
    ChannelSettings settings,
    List<Wall> walls,
    int hostLatencyUs,
    int partitionSize,
    int headerBytes) {

  public ChannelConfig(
      long seed, ChannelSettings settings, List<Wall> walls, int hostLatencyUs, int partitionSize) {
    this(seed, settings, walls, hostLatencyUs, partitionSize, RadioProfile.LINK_HEADER_BYTES);
  }
}
