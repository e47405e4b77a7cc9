# Status

Each open target, and its latest figure. Radio figures are emulated, with the default payload and the [shared checksum](long-frames.md).
"Now" is 0a7fc5d3 on seeds 901 to 903, which no tuning used. "Before" is cf873cdd, before the allocator, on seeds 301 to 303.

## The main job

| Scenario | Figure | Target | Now | Before | Met |
|---|---|---|---|---|---|
| cameras-stand | `played_mbps` | 3.5 | 3.73, 3.62, 3.54 | 1.33, 1.23, 1.19 | Yes |
| | `motion_share`; worst stream | 0.9995; 0.997 | 0.99996, 1, 1; 0.9999, 1, 1 | 0.9977 to 1; 0.9937 to 1 | Yes |
| | Wait p99, ms | 900 | 784, 690, 680 | 1,128 to 1,371 | Yes |
| | Switch p95, ms | 300 | 183, 135, 300.3 | 229 to 610 | Two seeds |
| | Tower peak, Mbit/s | 45 | 36, 36, 34 | 90 to 97 | Yes |
| goal-stand | `played_mbps` | 3.35 | 3.67, 3.51, 3.47 | 0.98, 0.99, 1.33 | Yes |
| | `motion_share`; worst stream | 0.999; 0.995 | 0.9997, 0.9999, 0.99997; 0.9993, 0.9992, 0.9999 | 0.9962 to 0.9989 | Yes; development seed 3 had 0.9965 before the roster |
| | Wait p99, ms | 1,100 | 1,227, 877, 778 | 1,287 to 1,397 | Two seeds |
| | Switch p95, ms | 400 | 288, 183, 268 | 196 to 505 | Yes |
| | Clip start p95, ms; stall share | 800; 0.01 | 760, 624, 640; 0.008, 0, 0.001 | 716 to 1,681; up to 0.145 | Yes |
| | `clip_mbps` | 3.3 | 3.47, 3.52, 3.41 | 0.44 to 0.47 | Yes |
| | Tower peak, Mbit/s | 50 | 50.4, 43, 37 | 90 to 97 | Two seeds |
| | Late failovers of nine; the longest, ms | 0 | 0; 277, 283, 305 | 1, 1, 0 | Yes |
| goal-bowl | `played_mbps` | 2.2 | 1.61 with 2,840 phones, one development seed, with 20 late failovers before the roster | Not run | No |
| match-day, 200 ms | `played_mbps`; motion; worst cluster | 3.1; 0.999; 0.99 | Seed 901 only: 2.59; 0.9974; 0.978 | 1.89 to 2.58; 0.9924 to 0.9997; 0.894 to 0.991 | No |
| | Wait p50; p99, ms; `tower_copies` | 400; 1,300; 0.6 | 483; 1,210; 0.48 | 355 to 378; 928 to 1,327; 0.43 to 0.60 | The median is worse |
| | Late failovers; median, ms; false takeovers | 0; 450; 20 | **One head never replaced** (phone 5562, cluster 55, at 21.1 s; not traced); 395; 21 | Median 536 to 595; 80 to 166 | Only the median |
| goal-stadium, arena-20mhz, match day at 80 MHz | `played_mbps` | 1.65, 3.1, in full | Not run | Not run | No |
| `campaign --family goal` | Motion; clip start | 0.998; 2 s | Not run on this commit. On development seeds, motion was as low as 0.992, and some clips started after 3 to 19 s. | Seeds 1 to 4: 0.986 to 0.998; 3.8 to 8.6 s | No |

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

1. **Each camera costs about 0.35 Mbit/s** beyond its bitrate, in tiny generations and records ([allocator](utility-allocator.md)). That limits the bowl and narrow channels.
2. **Replays under faults.** An edge's crash stalls a push, and the origin commits an upload one segment at a time, 22 ms each ([pushes](clip-push.md)).
3. **Admission and recovery.** One `admit` method (1e163638) and more slots for slow recoveries (883e9d56) are in the history, but not in the tree ([top-ups](top-ups.md)).
4. **100,000 sessions** need about 28 cores of edges and 19 of generators, by extrapolation. Control messages are not batched.
5. **The simulator.** A phone's timers take 48 % of its cost; the [batches](frame-batches.md) are still reverted.
