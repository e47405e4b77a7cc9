# Status

Each open target, and its latest figure. Radio figures are emulated, with the [shared checksum](long-frames.md), and with the default payload unless stated.
"Before" is 98d618df, which has the allocator and the roster, but not the bowl's changes.

## The main job

These have not run on unseen seeds since the bowl's changes. The figures of 0b70f00f are from seeds 901 to 903.

| Scenario | Figure | Target | Latest | Met |
|---|---|---|---|---|
| match-day, 200 ms: [one development seed](reuse-capacity.md), 30 s, `--payload count`, early versions of the changes | `played_mbps`; `tower_copies` | 3.1; 0.6 | 3.15; 0.25. Before: 2.27 to 2.59; 0.30 to 0.49 | One run |
| | `motion_share`; worst cluster | 0.999; 0.99 | 0.9997; 0.992 | One run |
| | Wait p50, ms; late failovers | 400; 0 | 446; 1 | No |
| cameras-stand at 0b70f00f | `played_mbps`; `motion_share` | 3.5; 0.9995 | 3.54 to 3.73; 0.99996 to 1 | Yes; the switch on two seeds |
| goal-stand at 0b70f00f | `played_mbps`; `clip_mbps` | 3.35; 3.3 | 3.47 to 3.67; 3.41 to 3.52 | Yes; the wait and the tower's peak on two seeds |
| `campaign --family goal` at 0b70f00f, 12 seeds | Seeds with motion 0.998; with clips within 2 s | All | 5; 9 | No |

`simulate` now reports `ideal_mbps`, but the family has not been compared with it, nor with da272c7e ranked by audience.

Larger venues have one run each, which is no evidence for other seeds:

| Scenario | Run | Figure | Target | Now | Before | Met |
|---|---|---|---|---|---|---|
| goal-bowl | [Near 00809df1](reuse-capacity.md#full-files), seed 21, 36 s, `--payload count` | `played_mbps`; `clip_mbps` | 2.2; 1.8 | 2.58; 2.44 | 1.63; 1.33 | Yes |
| | | `motion_share`; worst cluster | 0.999 | 0.9932; 0.906 | 0.9918; 0.926 | No |
| | | Wait p99; clip start p95, ms | 1,200; 1,500 | 1,849; 2,650 | 1,768; 2,279 | No; worse |
| goal-stadium, 98,845 phones | 3b31bbc3, unseen seed 921, whole. No promise broke. | `played_mbps`; `tower_copies` | 1.65; 0.4 | 1.44, of an ideal of 2.13; 0.12 | 0.4, in a run that was ended after 30 s | No |
| | | `motion_share`; worst cluster | 0.999; 0.98 | 0.9919; 0.833. It overloads at the goal and again at 39 s. | | No |
| | | Wait p50; p99, ms | 450; 1,200 | 421; 1,854 | | The median |
| | | Clip start p95, ms; requests pending at the end | | 2,314; 1,006 | | |
| | | Late failovers of 207; the longest, ms | 0 | 0; 383 | | Yes |
| arena-20mhz | As goal-bowl, seconds 10 to 14 only | `played_mbps` | 3.1 | 2.40 | 2.76 | No; worse, not traced |
| match day at 80 MHz | A wedge, 22 s | `played_mbps` | 6 in full | 4.0 | Not run | No |

Not run since the bowl's changes: arena, half-time, basic-rate, 100 paired campaign seeds, and 4 Mbit/s on match day. `shadowed-members` varies from 0.73 to 1 in motion, before and after.
Rate control, striping and admission grew instead of shrinking. Reports are not aggregated, and there are still four estimates of the downlink.

## Failover

[102 seeds](roster.md#later-results) of small venues with a fault of a head, shortened and with `--payload count`, at e562dea2. They have now been used for development.

| Figure | Target | Now | Met |
|---|---|---|---|
| Seeds without a late failover | 98 % | 98 (96 %) | No |
| Late by detection; by supply | 0 | 2; 7 | No |
| False takeovers | 53, a fifth of the leases' | 101 | No |
| Lines | 2,800 | About 4,800 | No |

Both pinned simulations that were expected to fail now pass. `sparseVenueRecoversInTime` does so by timing: its cause is traced, and not fixed.

## The simulator

[Where the time goes](time-budget.md) has the phases.

| Figure | Target | Now | Met |
|---|---|---|---|
| match-day, CPU time against da272c7e | A third | 0.55 to 0.63 at cf873cdd. Batches since then gave 0.8 of that over its first 17 s. | No |
| cameras-stand, CPU | Half | 0.45, from one run of 24 s without events | One run |
| A member's receive path against da272c7e | Half | 0.64 to 0.74 % of a core, against 0.56 to 0.71 | No |
| Wake-ups a second; their delay | 200; 10 ms | 172; p99 8.0, at most 11.8 | The count |
| goal-stadium in 48 GB | 30 minutes | 19 minutes on 23 threads beside other work, 16,450 core-seconds, one run | Yes |
| goal-bowl; `plan` for 100,000 seats; 40 campaign seeds | 10 minutes; 600 s; half | Not timed | Unknown |

## Servers

On one machine of 32 cores with the generators at 058bcb16, unless stated; [benchmarks](../docs/benchmarks.md#cpu-and-delay) has the method.

| Benchmark | Target | Now | Before | Met |
|---|---|---|---|---|
| `crowd`, 100,000 on [15 machines](crowd-on-hosts.md), three runs | p99 20 ms; 24 cores; enrolment 60 s | 1.6 to 5.6 s; 28 to 33; 160 s or never. No wrong byte or lost acknowledgement, also after a power loss and partitions. | Not run | No |
| `crowd 40000`, three runs | p99 20 ms | 20.5, 20.5, 26.0; 11.0 to 12.2 cores | 20.8, 23.8, 55.6; 11.1 to 13.3 | No |
| `crowd-faults` | One move per fault, no gap of 1 s | No valid new run at 40,000 | Up to 3 moves, 1,059 ms | No |
| `fan-rush`, one run | 40,000 cuts, p99 500 ms, no move | All saved, 233 ms, 316 moves | 388 and 1,015 ms | But for the moves |
| `fan-out`, one run | 200 edges, lag p99 100 ms | 2.9 s | 14 s | No |
| `uploads` | Previews within 60 s | Not run again; transcoding now costs nearly twice as much | 45 and 73 s | One of two runs |
| `restart` | 10 s | Not run again | 6.3 to 11.7 s | Three of six runs |

## The picture

[One run per clip](picture-per-bit.md#result), by SSIM and PSNR, without football footage. Two of the four clips share a scene with the tuning.

| Figure | Target | Now | Met |
|---|---|---|---|
| Mbit/s for the former 2.4 | 1.6 | 1.1 to 1.65 on smooth clips, 2.1 to 2.4 on detailed ones | No |
| For the former 0.8 | 0.53 | 0.48 to 0.68 | No |
| The top rendition; four cores | Better; no worse | But for a fast pan, 0.2 and 0.35 dB worse | No |
| Delay | No slower | 11 to 16 ms slower until saved; not measured on the screen | No |

## Bugs, features and code

| Area | Done | Open |
|---|---|---|
| Lost video and wrong answers | The four rows that remained, and the three that the [independent check](promise-check-goal.md) found, have fixes. | Losses that leave a valid recording, damage that only a decoder sees, and a recording's last captions are [known issues](../docs/known-issues.md). `scripts/test-hwsim` has not run to its end since the long frames. |
| Promise check | The independent check of the allocator and the roster found no wrong byte or lost acknowledgement. | `promise-check/run` **fails** in `goal`, `processes-200` and `processes-2000`, on timing, on a busy host. It predates the bowl's changes. |
| Tests | A second reader checked every commit through e9d225c5. A mute head leaves within 0.5 s again, and `RosterPropertyTest` has 120 runs and planted errors. | Its new runs leave out the known gaps. `MatchDayTest` counted top-ups out of order, and now sorts them. Five late fixes have no test of their own. `TopUpTest` passed again after a change of a random stream, with an unconfirmed cause. Weaker: `GenerationPackingTest`, two tower limits in `RateControlTest`, three bounds on publication, and the playout checker's excuse for a venue without a link. |
| Venue features | The report has plays per replay and the measured delay. The demo has four cameras and a goal. | The first moment takes up to 0.3 s. No container or Android device has run. |
| Code and manual | The glossary and the diagram | Most of `docs/benchmarks.md` is from older commits, and the README repeats some figures. `PeerMonitor` is not split. `replayShare` remains beside the pushes. |

## What stands in the way

1. **Bowls with four cameras take too high a load,** and recover slowly. A `REUSE_SHARE` of 0.90 is the untried fix ([capacity](reuse-capacity.md)). Heads' backlogs would show an overload seconds before the misses do.
2. **The median wait in a bowl** has 190 ms that are not traced ([ledger](bowl-ledger.md)). The 20 MHz bowl starts slowly, and the 80 MHz one stays at 4 Mbit/s.
3. **A cold enrolment that overloads an edge does not recover.** It shows with 4,000 phones on two cores. Control messages are not batched.
4. **A tower that slows down under a full load** freezes video for 4 s: stripes and control messages already take 85 % of it (goal seed 900001, and probably 900002).
5. **Recovery** beside live video, and its slots (883e9d56), are unchanged.
