# Status

Each open target, and its latest figure. Radio figures are emulated, with the default payload and the [shared checksum](long-frames.md).
"Now" is 0b70f00f, the last change of the product, and "before" is cf873cdd, before the allocator. They ran alternately on seeds 901 to 903, which no tuning used.

## The main job

| Scenario | Figure | Target | Now | Before | Met |
|---|---|---|---|---|---|
| cameras-stand | `played_mbps` | 3.5 | 3.73, 3.62, 3.54 | 1.34, 0.77, 1.33 | Yes |
| | `motion_share`; worst stream | 0.9995; 0.997 | 0.99996, 1, 1; 0.9999, 1, 1 | 0.9999 to 1; 0.9993 to 1 | Yes |
| | Wait p99, ms | 900 | 784, 690, 680 | 1,035, 595, 1,089 | Yes |
| | Switch p95, ms | 300 | 183, 135, 300.3 | 90, 47, 261 | Two seeds |
| | Tower peak, Mbit/s | 45 | 36, 36, 34 | 80, 88, 79 | Yes |
| goal-stand | `played_mbps` | 3.35 | 3.67, 3.51, 3.47 | 1.02, 0.99, 1.31 | Yes |
| | `motion_share`; worst stream | 0.999; 0.995 | 0.9997, 0.9999, 0.99997; 0.9993, 0.9992, 0.9999 | 0.9988, 0.9999, 0.9984 | Yes; development seed 3 had 0.9965 before the roster |
| | Wait p99, ms | 1,100 | 1,227, 877, 778 | 1,249, 1,014, 1,354 | Two seeds |
| | Switch p95, ms | 400 | 288, 183, 268 | 382, 123, 336 | Yes |
| | Clip start p95, ms; stall share | 800; 0.01 | 760, 624, 640; 0.008, 0, 0.001 | 850, 398, 1,224; 0.047, 0, 0.094 | Yes |
| | `clip_mbps` | 3.3 | 3.47, 3.52, 3.41 | 0.40, 0.42, 0.49 | Yes |
| | Tower peak, Mbit/s | 50 | 50.4, 43, 37 | 80, 88, 92 | Two seeds |
| | Late failovers of nine; the longest, ms | 0 | 0; 277, 283, 305 | 0; 427, 432, 421 | Yes |
| goal-bowl | `played_mbps` | 2.2 | 1.61 with 2,840 phones, one development seed, with 20 late failovers before the roster | Not run | No |
| match-day, 200 ms | `played_mbps` | 3.1 | 2.59, 2.58, 2.27 | 2.63, 2.25, 1.86 | No |
| | `motion_share`; worst cluster | 0.999; 0.99 | 0.9974, 0.9977, 0.99999; 0.978, 0.975, 0.999 | 0.9932, 0.9987, 0.9999; 0.927, 0.987, 0.995 | One seed |
| | Wait p50; p99, ms | 400; 1,300 | 483, 478, 410; 1,210, 1,224, 928 | 405, 378, 348; 1,259, 971, 866 | Only the p99; the median is worse |
| | `tower_copies` | 0.6 | 0.48, 0.49, 0.30 | 0.62, 0.50, 0.45 | Yes |
| | Late failovers of 111 | 0 | **1**, 0, 0. Phone 5562 of cluster 55, lost at 21.1 s, is never replaced; not traced. | 0, 0, 0 | No; worse |
| | Failover median, ms; false takeovers | 450; 20 | 395, 400, 371; 21, 20, 40 | 533, 570, 602; 88, 108, 135 | The median; one seed |
| goal-stadium, arena-20mhz, match day at 80 MHz | `played_mbps` | 1.65, 3.1, in full | Not run | Not run | No |
| `campaign --family goal`, 12 seeds | Seeds with motion 0.998; with clips within 2 s | All | 5; 9 | 4; 3 | No |

The goal family, before and now. The mean bitrate rose from 1.55 to 2.00 Mbit/s, but **the mean motion fell from 0.9885 to 0.9845**, mostly on seeds 900001 and 900002, which are not traced.
Clips have a lower bitrate on six seeds. No run broke a promise.

| Seed | `played_mbps` | `motion_share` | Clip start p95, ms | Stall share | `clip_mbps` | Tower peak |
|---|---|---|---|---|---|---|
| 900001 | 0.47; 1.13 | 0.9525; 0.9308 | 3572; 4226 | 0.026; 0.109 | 0.39; 0.57 | 27; 28 |
| 900002 | 2.18; 2.59 | 0.9964; 0.9198 | 609; 806 | 0.002; 0.004 | 1.50; 1.95 | 49; 50 |
| 900003 | 1.50; 1.14 | 0.9900; 0.9970 | 16550; 4086 | 0.422; 0.288 | 0.79; 0.44 | 59; 34 |
| 900004 | 1.93; 2.82 | 0.9890; 0.9984 | 5143; 1282 | 0.353; 0.000 | 0.48; 1.57 | 54; 32 |
| 900005 | 0.78; 0.85 | 0.9946; 0.9986 | 4640; 1438 | 0.038; 0.008 | 0.40; 0.94 | 46; 13 |
| 900006 | 1.08; 1.35 | 0.9866; 0.9907 | 1948; 1624 | 0.010; 0.002 | 1.33; 0.96 | 30; 30 |
| 900007 | 0.61; 1.02 | 0.9990; 0.9993 | 2534; 1111 | 0.005; 0.000 | 0.66; 0.61 | 81; 39 |
| 900008 | 1.86; 1.39 | 0.9996; 0.9969 | 4190; 1254 | 0.010; 0.013 | 0.93; 0.48 | 39; 29 |
| 900009 | 4.02; 4.02 | 1.0000; 1.0000 | 180; 357 | 0.000; 0.000 | 4.07; 4.07 | 72; 56 |
| 900010 | 0.61; 1.49 | 0.9843; 0.9974 | 2254; 728 | 0.052; 0.000 | 2.35; 0.50 | 48; 22 |
| 900011 | 1.18; 2.82 | 0.9982; 0.9982 | 5828; 1836 | 0.089; 0.018 | 0.50; 0.89 | 81; 32 |
| 900012 | 2.33; 3.39 | 0.9718; 0.9865 | 11271; 2084 | 0.090; 0.114 | 1.60; 1.27 | 48; 41 |

The comparison with the allocator's ideal, the one with da272c7e ranked by audience, and the demo with four cameras are not built.

One camera, cf873cdd against now, on the same seeds from 901:

| Scenario | Seeds | Before | Now |
|---|---|---|---|
| radio-overload, motion | 3 | 0.38, 0.48, 0.47 | 0.44, 0.47, 0.51 |
| shadowed-members, motion: mean; worst | 12 | 0.993; 0.952 | 0.991; **0.911** (seed 903, which had 0.994) |
| old-replays: clip start p95; wait p99, ms | 3 | 1,149, 656, 596; 711, 738, 885 | 915, 980, 728; 830, 911, 720 |
| slow-tower: wait p99, ms; false takeovers | 3 | 1,400 to 1,486; 5 to 7 | 1,047 to 1,084; 0 |

The other single-camera files ran only as far as the tests use them.

## Failover

The [roster](roster.md) against the leases, on 102 unseen paired seeds of small venues with a fault of a head:

| Figure | Target | Roster | Leases | Met |
|---|---|---|---|---|
| Seeds that hold | 98 % | 98 (96 %) | 92 | No |
| Late by detection; by supply | 0 | 5; 3 | 14; 7 | No. On the 205 development seeds, detection rose from 5 to 9. |
| False takeovers | A fifth | 103 | 263 | No |
| `played_mbps`; `motion_share` | No lower | 2.429; 0.928 | 2.437; 0.925 | Within the noise |
| Lines | 2,800 | 4,776 | 4,634 | No |

Two pinned simulations of failover are [expected to fail](bugs/bug-pinned-seeds-cross-their-limits.md). One of them passed at cf873cdd, and the other between the allocator and the roster.

## The simulator

[Where the time goes](time-budget.md) has the phases. These figures are from cf873cdd.

| Figure | Target | Now | Met |
|---|---|---|---|
| match-day, CPU and wall time against da272c7e | A third | CPU 0.63, 0.55, 0.63; wall 0.48, 0.43, 0.50 (222 to 238 s); heap 4 to 5 GB instead of 17 to 19 | No |
| cameras-stand, CPU | Half | About 0.9, from one shortened run | No |
| A member's receive path; wake-ups a second | Half; 200 | 0.75 to 0.92; one per frame. [Batches](frame-batches.md) reach 121, and are reverted. | No |
| goal-bowl in 20 GB; goal-stadium in 48 GB | 10 and 30 minutes | Not run. A phone holds [320 kB instead of 2 MB](packed-segments.md) on 405 phones. | Unknown |

## Servers

On one machine of 32 cores with the generators, one to three runs each; [benchmarks](../docs/benchmarks.md#cpu-and-delay) has the method. All predate the roster.

| Benchmark | Target | Now | cf873cdd | Met |
|---|---|---|---|---|
| `crowd` | 100,000 sessions, p99 20 ms, enrolment 60 s | 40,000: 22 to 45 ms, 24 to 28 s. 100,000 overload the machine. | 71 ms, 60 s | No |
| `crowd-faults` | One move per fault, no gap of 1 s | 40,000: up to 3 moves, 1,059 ms | 2,000: 17 moves, 3.3 s | No |
| `fan-rush` | 40,000 cuts, p99 500 ms | All saved; 388 and 1,015 ms; exit code 1 in both, also for moves and unverified symbols | HTTP: 3,230 of 10,000 | No |
| `uploads` | Previews within 60 s; playing within 10 s | 45 and 73 s; 7.8 and 9.5 s | 59 s | One of two runs; no gain shown |
| `fan-out` | 200 edges, lag p99 100 ms | 40 edges: 32 ms. 200: 14 s, with a generator that its collector limited | Not built | No |
| `restart` | 10 s | One replica 6.3 to 8.0 s; all three 8.3 to 11.7 s | Not built | Three of six runs |

## Bugs, features and code

| Area | Done | Open |
|---|---|---|
| Lost video and wrong answers | The losses that the [independent test](independent-test-of-fixes.md) and the property test found have fixes. | Narrower ones are [known issues](../docs/known-issues.md). Nobody else has tested the latest fixes on real processes. `scripts/test-hwsim` has not run to its end since the long frames. |
| Tests | A second reader checked every changed test. | Weaker than before: a mute head may leave 1 s later; `RosterPropertyTest` has 24 seeds, one edge and no planted errors; two tower limits in `RateControlTest` use the planner's own ratio; the playout checker [excuses a venue without any link](bugs/bug-outcomes-before-any-link.md); three bounds on publication. |
| Venue features | Moments, accounts, deleting uploads, the Android library, branding, monitoring, the match report | The report lacks plays per replay and delay on phones. No container or Android device has run. |
| The picture | | Not started |
| Code and manual | Seven server modules; `ClusterScheduler` is split; the redesigned parts of `docs/protocol.md` | Its glossary and diagram. Most of `docs/benchmarks.md` is from older commits. Replication's `PeerMonitor` is not split. |
| Promise check | `promise-check/run slice` in CI | The independent check of the redesign, the full check, and the run on several hosts |

## What stands in the way

1. **The allocator does not yet hold everywhere.** Trace goal seeds 900002 and 900001, the head that match day never replaces, and `shadowed-members` seed 903 first.
   **Each camera also costs about 0.35 Mbit/s** beyond its bitrate, in tiny generations and records ([allocator](utility-allocator.md)). That limits the bowl and narrow channels.
2. **Replays under faults.** An edge's crash stalls a push, and the origin commits an upload one segment at a time, 22 ms each ([pushes](clip-push.md)).
3. **Admission and recovery.** One `admit` method (1e163638) and more slots for slow recoveries (883e9d56) are in the history, but not in the tree ([top-ups](top-ups.md)).
4. **100,000 sessions** need about 28 cores of edges and 19 of generators, by extrapolation. Control messages are not batched.
5. **The simulator.** A phone's timers take 48 % of its cost; the [batches](frame-batches.md) are still reverted.
