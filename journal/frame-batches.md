# The cost of a received frame, and batches

## Problem

match-day.json with 200 ms segments costs about 150 core-seconds per simulated second, of which the channel is 7. The aim was a third.
[virtual-time-driver.md](virtual-time-driver.md) blamed the cache misses of data frames.

All figures are from a shared 32-vCPU Xeon at a load of 35 to 125, and are single runs unless stated. Equal work differed by 40 % between
runs that were minutes apart, so only variants that ran side by side are compared. The whole bowl was not run.

## Profile

The workload is an *arc*: a grid of 8 by 5 blocks with match day's phones, radio and renditions, 3,600 phones, 16 s, one thread. Shares of the
samples after the JIT had settled, without its threads:

| Part | After parsing once | With batches and the playout's gate |
|---|---|---|
| `Phone.onTimer` | 48 % | 36 % |
| Of that, live playout | 22 % | 11 % |
| Of that, the feedback scan | 14 % | 12 % |
| `Phone.onRadioFrame` | 23 % | 30 % |
| Channel and driver | 12 % | 14 % |
| CPU time of the process | 335 s | 265 s |

The two runs have different histories, and the second played more video, so the last row is only an indication.

**The wrong guess was that frames dominate.** With batches, a member of an arc gets about 820 frames and 40 timers a second, from second 4 to 8. Only 29 % of those
frames are video; 36 % are beacons and 23 % records. A timer costs as much as twenty frames, because it declares the needs of a whole playout delay again,
and passes three times over the active generations. Each overheard announcement of another zone's rendition keeps its generation active for 6 s.

The C2 compiler takes 60 to 70 core-seconds before it settles. Short runs measure mostly that.

## Changes

CPU time of the simulating thread on an arc of 1,200 phones for 12 s:

| Change | Commit | History | Gain by itself | Kept at first |
|---|---|---|---|---|
| Receivers share one `EncodedFrame`; `FloodDetector` skips its map below the limit | `19fa7861` | Identical | 71.3 to 68.1 s | Yes |
| The feedback scan skips abandoned generations | `f6a6507e` | Identical | 87.1 to 73.7 s, and 62.5 to 61.6 s | Yes |
| Frames in batches of 8 ms | `dbbe5ee8` | Changes | 68.1 to 68.1 s | No |
| Live playout runs for its own inputs and timers, and otherwise every 50 ms | `7b4220b9` | Changes | 68.1 to 58.2 s | No |
| The scan tests the demand first; generations are assessed and expired every 100 ms | `ff660571`, `3eea766f` | Changes | Not measured alone | No |
| The last three rows together, on the packed cache | `0dcf4f2f` | Changes | 62.5 to 52.1 s | No |

Batches were expected to be the largest gain, and showed none on this arc. Its phones may fit the 300 MB cache; a bowl's do not.

## The batches

`FrameCoalescing` is one rule for `PhoneDriver` and the simulator, like an adapter's interrupt throttling. A frame that needs no answer is due 8 ms after the previous
batch, or at once if that has passed. Timing from the oldest held frame would cost the client a second wakeup per batch, to set the timer. A timer first gets all held frames, so
suppression is unchanged. The phone handles each frame at its receive time, so symbol gaps are too. Members also hold the requests for heads, and a relay holds nothing.

A member of cluster.json with 200 ms segments woke 121 times a second for 1,180 frames, and a member of the arc about 175 times. The delay was 3.8 ms on average and at most 8.0 ms, in virtual time.
The real client's delay was not measured. `benchmarks/run receive-path` counts no wakeups as CPU time, and was not compared. Decoding, disk and cryptography are two thirds of it
([receive-path.md](receive-path.md)), so the protocol alone cannot halve it.

Means and standard deviations of 20 paired seeds, without and with all changes of the history:

| Scenario, 200 ms segments | `motion_share` | `wait_p50_ms` | `tower_copies` |
|---|---|---|---|
| head-churn.json, 36 s | 1, 1 | 97.3 ± 1.6, **100.8** ± 1.6 | 1.109 ± 0.012, 1.104 ± 0.012 |
| shadowed-members.json, 20 s | 0.90 ± 0.09, 0.88 ± 0.12 | 296 ± 158, 338 ± 207 | 1.092 ± 0.021, 1.095 ± 0.027 |
| goal-stand.json with 200 phones, 32 s | 0.997 ± 0.006, 0.997 ± 0.007 | 223 ± 95, 238 ± 120 | 0.248 ± 0.040, 0.246 ± 0.031 |
| An arc of 6 by 3 blocks of 20 phones, 20 s | 1, 1 | 215.1 ± 3.9, 218.3 ± 3.4 | 0.275 ± 0.049, 0.281 ± 0.043 |

The median wait rises by 3.4 ms, which is outside the spread of the first scenario. Airtime, failover times and false takeovers stay within theirs.

## Why they were reverted at first

Two tests fail with them. Both also fail without them on other seeds, so the changes only moved a failure onto seed 1:

| Test | Failing seeds of 1 to 20, without | With |
|---|---|---|
| `RenditionSimulationTest.shouldKeepTopRenditionDespiteFalseReportsAndOneUnreachedPhone`: `full_share` of 0.11 to 0.88 | 2, 8, 13, 20 | 1, 4, 7, 15, 17 |
| `RelayFaultTest.edgeThatReturns_keepsTheHeads`, pause: a head starts within 3.7 s | 10 seeds | 13 seeds |

Neither cause was traced, and a test's seed is not changed to make it pass. `c3cc68e1` reverts the changes. The long simulations did not finish with them.

## The whole bowl

The arc was the wrong workload: it was nearly idle, and its profile was half JIT compilation ([jit-inlining.md](jit-inlining.md)). In the whole bowl under load, frames take 49 % of the CPU time,
timers 14 %, the channel 11 % and the collector 9 %. Over half of the frames' part is the first load from one of some thirty objects. So the batches came back, with three changes:

- The simulator holds frames in arrays of the partition (`FrameBatches`), so that holding one reads no object of the phone.
- Only a manifest or a completed generation of the watched stream runs the playout. Other streams' records and generations cause no timer at all.
- The reordered feedback scan stayed out.

Core-seconds per simulated second, from second 4 to 9 of the whole match day. Each is one run on two cores of a loaded Xeon, and they overlapped only partly.

| Code | Core-seconds | Gain by itself |
|---|---|---|
| Before, on three cores, earlier | 50 | |
| Hash bits in `LongMap`'s slots, one key array per stream, no `TreeMap` of decoders; identical history | 55 | None measurable. A small ring took 43.3 instead of 43.8 s, side by side. |
| Also the batches | 48.7 | 12 % |
| Also the playout's gate, and the review of generations every 100 ms | 48.3 | Within the noise, with one camera |

The first 17 s of match day on an otherwise idle virtual machine with 32 vCPUs (AMD EPYC), with the heads' crash at 9.1 s. The first row has the host's stolen time in its slowest run.

| Code | Wall time, s | CPU time, core-seconds | Phones' tasks, s |
|---|---|---|---|
| Without batches and gate | 108, 93, 79 | 1,615, 1,570, 1,463 | 1,188, 1,221, 1,054 |
| With them | 72, 65, 64, 66 | 1,263, 1,245, 1,249, 1,178 | 921, 830, 837, 841 |
| The same with partitions of 96 | 73 | 1,367 | 1,002 |
| The same on 16 threads | 81 | 969 | 754 |

The two rows of repeated runs mix both [inlining limits](jit-inlining.md). Means and standard deviations of seeds 101 to 120 with 200 ms segments, without and with batches and gate:

| Scenario | `motion_share` | `played_mbps` | `wait_p50_ms` | `tower_copies` |
|---|---|---|---|---|
| head-churn.json, 40 phones | 1, 0.99997 | 4.01, 4.01 | 98.9 ± 2.0, **102.3** ± 1.8 | 1.135 ± 0.009, 1.136 ± 0.007 |
| shadowed-members.json, 60 phones, 20 s | 0.955 ± 0.043, 0.944 ± 0.058 | 3.84 ± 0.16, 3.79 ± 0.22 | 250 ± 120, 272 ± 130 | 1.065 ± 0.014, 1.064 ± 0.013 |
| cameras-stand.json, 148 phones, 24 s, no events | 0.9998, 0.99995 | 3.48 ± 0.17, 3.43 ± 0.17 | 157 ± 7, 160 ± 9 | 0.160 ± 0.018, 0.159 ± 0.019 |

The median wait again rises by 3.4 ms. Airtime, failover times and false takeovers stay within their spread. The two tests above pass on their seeds; their other seeds were not run again.

The real `PhoneDriver`, with a stub node that has 40 timers a second, got 1,200 frames a second for 12 s on one core of a loaded machine. It ran the node 172 instead of 1,357 times a second.
A frame waited 3.9 ms on average, 8.0 ms at p99 and 11.8 ms at most; without batches 0.02, 0.04 and 5.4 ms.

## What remains

Shares of the CPU time on 32 cores, with the batches:

| Part | % |
|---|---|
| Video frames; of that, matching windows with its rank and decoding | 18; 8 |
| What every frame updates: clocks, meters, failure detectors | 11 |
| Records | 4 |
| Timers; of that, live playout | 12; 4 |
| Channel | 12 |
| Threads that spin, before [the shorter spin](window-executor.md) | 10 |
| Edges; collector; JIT | 6; 5; 3 |

No part is large, so a third of da272c7e's CPU time needs a third off each. Not tried: members could skip the meters that only heads and standbys report,
and a longer lookahead would need fewer barriers.

A phone with real bytes now takes 0.5 ms on average for a segment's joint decode, and far longer for a large one, while the other threads wait. Decoding those beside the windows was not tried.

With real bytes on 1,000 phones, cameras-stand.json spends 40 % in the codec, which is [at its roofline](codec-kernel.md), and 10 % in SHA-256. Its first 24 s without events took 250 core-seconds at 1f69e485
and 559 at da272c7e, in one run each on one core, while playing 3.86 instead of 2.46 Mbit/s. That includes all changes between the two.
