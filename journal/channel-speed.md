# An exact interference field for 40,000 phones

## Problem

The bowl has about 18,000 transmissions per second. Evaluating each at every phone is 730 million
links per simulated second, and 34 million frames are delivered. The budget was 10 core-seconds per
simulated second, so that the channel would not dominate a 30 s run.

All timings are from a shared 32-vCPU AMD EPYC machine with OpenJDK 17, at load averages of 10 to 45
unless stated. The same binary varied by up to 50 % between runs.

## Options

| Option | Assessment |
|---|---|
| Cache a gain row per sender | Not built. Any phone may send, and all rows take 6.4 GB. Fading changes every 50 ms anyway. |
| Read random gains as slices of a shared table | Not built. It vectorises, but different links share values. |
| Replace distant signals by one mean per partition | Not built; see the last section. |
| Hash every link when it is needed | Chosen. No link state, symmetric, and independent of traffic. |

The parallel phase needs a lookahead. A delay from radio to host would make a phone's queue count
depend on window boundaries. A delay from host to radio (500 µs) does not, and keeps receive times
exact. `ChannelDeterminismTest` checks that 1,000 phones get identical deliveries across thread
counts, partition sizes and window lengths.

## Steps

Seconds per simulated second on one thread, for the workload of `scripts/ChannelBenchmark.java`, with
partitions of 320. The versions ran alternately, three times.

| Commit | Change | Runs | Gain of the median |
|---|---|---|---|
| 9046466 | Scalar loops; every event updates every receiver's error hazard | 12.2, 16.9, 18.6 | |
| 779bea9 | Vectorised gains; lazy error integration | 7.9, 9.1, 10.3 | 46 % |
| 9be43b8 | Bit masks instead of index lists | 6.6, 8.1, 8.1 | 11 % |
| 89529bc | Persistent MAC state | 6.4, 8.0, 8.1 | none on this workload |

**Wrong guess.** I estimated 3 ns per link for the scalar version. It took 17. The hazard update was
about 40 % of the profile and the gain loop 22 %. The two fixes were timed only together.

**Vectorised gains.** Java 17 vectorises only short loops without table look-ups. Distance, path loss
and the two 32-bit hashes became separate loops. Path loss takes one square root per fractional binary
digit of half the exponent, so exponent 3 costs one root and two divisions. Only the two quantile
look-ups remain scalar. The Vector API could gather them, but it is an incubator module that needs a
flag and prints a warning in every process, so I did not try it.

**Lazy error integration.** A receiver keeps only its peak total power during a frame. If the SINR at
that peak gives an error probability below one in a million, the frame decodes. Otherwise the
receiver replays the shared event log backwards over the exact intervals.

**Bit masks.** Branch-free index lists (`list[count] = index; count += condition`) cost about 2 ns per
element, several times my estimate. The machine has no hardware counters, so the cause is unconfirmed;
loads waiting for stores with unknown addresses would explain it. Masks stay in registers, and base
loss and collision counting become AND and population count. The delivery checksum did not change.

**Partition size.** Vector loops have a fixed cost per call. Medians: 11.0 s at 100 phones, 9.8 at 192,
8.0 at 320. Larger partitions lengthen the longest task of a window
([window-executor.md](window-executor.md)).

## The benchmark missed the real bottleneck

The synthetic workload has few contending phones, and its serial MAC took 0.2 s per simulated second.
An early version of the protocol overloaded the channel, and many phones waited with queued frames. The
MAC copied each one's receiver in every window and visited each at every event: 100 s of a 261 s run
of 8 simulated seconds on 12 threads.

Now contenders stay in the MAC's own receiver bank. An event computes a busy mask and touches only the
stations whose bit changed. At 58,000 synthetic transmissions per second the serial time fell from
1.22 to 0.62 s (one run each), with the same checksum. In the next arena profile, no MAC function
reached 0.4 % of CPU time.

## Why there is no far-field approximation

With the protocol running (6 s of `arena.json`, at commit 36faa96), the profiler attributes 44 to 71
of 490 to 680 core-seconds to the channel, about 10 %. Inlining blurs that split. Even under overload,
link evaluation was about 13 % of CPU time. A 15 dBm signal stays within 10 dB of the noise for 200 m,
which is most of the bowl, so only low-power frames could be skipped. The gain would be under 10 % of
a run, and results would depend on the partition size.

## Roofline

The scalar look-up and threshold loops take about 3 ns per link, or 2.2 s per simulated second. With
the per-reception work, I estimate that plain Java 17 stops near 5 s, against 6.4 to 8.1 now.

1,000 phones with 2,500 transmissions per second take 0.07 s per simulated second on one thread.
