# Status

Each open target, and its latest figure. Radio figures are emulated, on seeds 301 to 303, and include the [shared checksum](long-frames.md); those of da272c7e do not.
No rule of the relaying has changed since da272c7e.

## The main job

| Scenario | Figure | Target | Now | da272c7e | Met |
|---|---|---|---|---|---|
| cameras-stand | `played_mbps` | 3.5 | 1.33, 1.23, 1.19 | Not rerun | No |
| | `motion_share`; worst stream | 0.9995; 0.997 | 0.9998, 1, 0.9977; 0.9992, 1, 0.9937 | | Two seeds |
| | Wait p99; switch p95, ms | 900; 300 | 1,128 to 1,371; 229 to 610 | | No |
| | Tower peak, Mbit/s | 45 | 90 to 97 | | No |
| goal-stand | `played_mbps` | 3.35 | 0.98, 0.99, 1.33 | 1.20, 1.07, 1.29 | No |
| | `motion_share`; worst stream | 0.999; 0.995 | 0.9962, 0.9986, 0.9989; 0.991, 0.998, 0.998 | 0.9975, 1, 0.9995 | No |
| | Wait p99; switch p95, ms | 1,100; 400 | 1,287 to 1,397; 196 to 505 | | No |
| | Clip start p95, ms; stall share | 800; 0.01 | 1,196, 1,681, 716; 0.145, 0.047, 0.003 | Stalls 0.039, 0.006, 0.006 | One seed |
| | `clip_mbps`; tower peak | 3.3; 50 | 0.44 to 0.47; 90 to 97 | | No |
| | Late failovers | 0 | 1, 1, 0 | 2, 0, 1 | No |
| match-day, 200 ms | `played_mbps` | 3.1 | 2.58, 1.91, 1.89 | 2.55, 2.28, 2.09 | No |
| | `motion_share`; worst cluster | 0.999; 0.99 | 0.9924, 0.9997, 0.9993; 0.894, 0.987, 0.991 | 0.9987, 0.9963, 0.9995 | One seed |
| | Failover median, ms; false takeovers | 450; 20 | 536 to 595; 80 to 166 | 578 to 601; 120 to 167 | No |
| goal-bowl, goal-stadium, arena-20mhz, match day at 80 MHz | `played_mbps` | 2.2, 1.65, 3.1, in full | Not run | | No |

## Failover

The [roster](roster.md) has its function and a model, with a median of 333 ms for crashes on match day. No node calls it yet.
Of 205 small campaign seeds with a head fault, 184 hold (target 98 %); 6 of their 1,034 failovers are late by detection and 22 by supply.

## The simulator

[Where the time goes](time-budget.md) has the phases.

| Figure | Target | Now | Met |
|---|---|---|---|
| match-day, CPU and wall time against da272c7e | A third | CPU 0.63, 0.55, 0.63; wall 0.48, 0.43, 0.50 (222 to 238 s); heap 4 to 5 GB instead of 17 to 19 | No |
| cameras-stand, CPU | Half | About 0.9, from one shortened run | No |
| A member's receive path; wake-ups a second | Half; 200 | 0.75 to 0.92; one per frame. [Batches](frame-batches.md) reach 121, and are reverted. | No |
| goal-bowl in 20 GB; goal-stadium in 48 GB | 10 and 30 minutes | Not run. A phone holds [320 kB instead of 2 MB](packed-segments.md) on 405 phones. | Unknown |

## Servers

From 4 cores of an overloaded machine, mostly single runs ([crowd-load.md](crowd-load.md), [uploads-stored-first.md](uploads-stored-first.md)).

| Benchmark | Target | Now | Met |
|---|---|---|---|
| `crowd` | 100,000 sessions, p99 20 ms | 5,000 sessions: 17 and 23 ms on 1.7 cores | No |
| `crowd-faults` | One move per fault, no gap of 1 s | 2,000 sessions: up to 17 moves and 3.3 s | No |
| `fan-rush` | 40,000 cuts, p99 500 ms | 756 of 1,000 saved, p99 1.5 s | No |
| `uploads` | 200 durable; previews within 60 s; playing within 10 s | All; 155 s; 9.1 s | Partly; 8 cores were not tried |
| `fan-out`, `restart` | | Not built | No |

## Bugs, features and code

| Area | Done | Open |
|---|---|---|
| Lost video and wrong answers | Every listed bug has a fix, and an [independent test](independent-test-of-fixes.md) ran. | The losses that it and the property test found are [known issues](../docs/known-issues.md). `scripts/test-hwsim` has not run to its end since the long frames. |
| Tests | | [Three pinned simulations](bugs/bug-pinned-seeds-cross-their-limits.md) are expected to fail. Three bounds on the time to publication are wider by the [deadline's fsync](one-deadline-per-segment.md). |
| Venue features | Moments (median 0.17 s with 16 cameras; the first takes 0.22 to 0.29), accounts, deleting uploads, the Android library, branding, monitoring, the match report | The report lacks plays per replay and delay on phones, and misses its 2 % when a sector has no edge. No container or Android device has run. |
| The picture | | Not started |
| Code and manual | Seven server modules, the known issues' page, this index | `docs/protocol.md` and `docs/benchmarks.md` are not rewritten; most of the latter's figures predate the shared checksum. `ClusterScheduler` and `PeerMonitor` are not split. |
| Promise check | `promise-check/run slice` in CI; `scripts/rehearse` passed at 7072cbe8 | The full check and the run on several hosts |

## What stands in the way

1. **Single-seed tests of a marginal protocol.** Any change of timing fails some of them, which blocked the batches and the [gradual return to an edge](crowd-load.md).
   Two of their scenarios fail on 4 and 10 of 20 seeds without any change. Fix those causes, and test several seeds, before the allocator.
2. **A phone's timers** take 48 % of its simulated cost, and frames 23 %. Only changes of behaviour make them cheaper.
3. **The exact rank** takes about 45 % of a campaign seed, and two cheaper methods [gained nothing](joint-decoding.md).
