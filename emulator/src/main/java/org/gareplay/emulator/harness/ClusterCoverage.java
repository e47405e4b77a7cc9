package org.gareplay.emulator.harness;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Measures how much of its cluster a phone reaches at full power, on median links. */
final class ClusterCoverage {
  static final long SAMPLE_INTERVAL_US = 100_000;
  private static final double MIN_HEAD_SHARE = 0.1;
  private static final double MIN_REPLACEMENT_SHARE = 0.5;

  /** A result of {@link #reachesShare}, and what it depends on besides the sender. */
  private record Reach(long rangeVersion, double share, List<PhoneState> members, boolean isMet) {}

  private final RunContext context;
  private final Map<Integer, Reach> latestReachBySender = new HashMap<>();
  private final BitSet walkers = new BitSet();
  private final Map<Integer, List<PhoneState>> walkersByCluster = new HashMap<>();
  private final Map<Integer, List<PhoneState>> membersByCluster = new HashMap<>();

  ClusterCoverage(RunContext context) {
    this.context = context;
    context.scheduler.scheduleRepeatedTask(SAMPLE_INTERVAL_US, this::updateMembers);
  }

  void onPhoneWalking(PhoneState phone) {
    walkers.set(phone.index);
  }

  /** Returns the running phones of a cluster, as of at most one sample interval ago. */
  List<PhoneState> getMembers(int cluster) {
    return membersByCluster.computeIfAbsent(
        cluster,
        key -> {
          List<PhoneState> members = new ArrayList<>(context.getClusterPhones(cluster));
          members.removeIf(
              phone -> walkers.get(phone.index) && context.getCurrentCluster(phone) != cluster);
          members.addAll(walkersByCluster.getOrDefault(cluster, List.of()));
          members.removeIf(phone -> !phone.isRunning());
          return members;
        });
  }

  boolean reachesAlmostNone(int phone, int cluster) {
    return !reachesShare(phone, cluster, MIN_HEAD_SHARE);
  }

  boolean reachesMajority(int phone, int cluster) {
    return reachesShare(phone, cluster, MIN_REPLACEMENT_SHARE);
  }

  private boolean reachesShare(int sender, int cluster, double share) {
    List<PhoneState> members = getMembers(cluster);
    long version = context.channel.getRangeVersion();
    Reach reach = latestReachBySender.get(sender);
    if (reach == null
        || reach.rangeVersion() != version
        || reach.share() != share
        || !reach.members().equals(members)) {
      reach = new Reach(version, share, members, computeReach(sender, members, share));
      latestReachBySender.put(sender, reach);
    }
    return reach.isMet();
  }

  private boolean computeReach(int sender, List<PhoneState> members, double share) {
    List<PhoneState> others = members.stream().filter(phone -> phone.index != sender).toList();
    long requiredCount = (long) Math.ceil(share * others.size());
    return others.stream()
            .filter(phone -> context.channel.isInRange(sender, phone.index))
            .limit(requiredCount)
            .count()
        == requiredCount;
  }

  private void updateMembers() {
    membersByCluster.clear();
    walkersByCluster.clear();
    for (PhoneState phone : walkers.stream().mapToObj(context.phones::get).toList()) {
      int cluster = context.getCurrentCluster(phone);
      if (cluster != phone.seat.cluster()) {
        walkersByCluster.computeIfAbsent(cluster, key -> new ArrayList<>()).add(phone);
      }
    }
  }
}
