# The round against da272c7e

Each pair ran alternately on an idle machine with 32 vCPUs. Simulated figures are deterministic.

## The main job

da272c7e against the protocol of 0f14f857, on the unseen seeds 941, 942 and 943. The three scenarios ran side by side. The host withheld 346 vCPU-seconds from the release's first run, and under 2 from each other run.
The release has no [shared checksum](long-frames.md), which favours it by 10 to 14 %.

| Scenario | Figure | da272c7e | Now |
|---|---|---|---|
| cameras-stand | `played_mbps` | 1.74, 1.06, 1.33 | 3.76, 3.81, 3.72 |
| | `motion_share` | 0.9976, 1, 0.9999 | 1, 0.9999, 1 |
| | Wait p99, ms | 1,503, 813, 1,065 | 630, 727, 677 |
| | Switch p95, ms | 373, 109, 297 | 234, **144**, 297 |
| | Tower peak, Mbit/s | 87, 88, 91 | 30, 31, 31 |
| | Core-seconds | 1,147, 816, 901 | 542, 543, 553 |
| goal-stand | `played_mbps` | 1.19, 1.23, 1.47 | 3.68, 3.69, 3.67 |
| | `motion_share` | 0.9984, 0.9987, 0.9977 | 1, 1, 0.9999 |
| | `clip_mbps` | 1.16, 0.47, 0.51 | 3.58, 3.67, 3.60 |
| | Clip start p95, ms | 8,652, 809, 2,471 | 228, 402, 171 |
| | Switch p95, ms | 1,071, 134, 504 | 275, **306**, 344 |
| | Tower peak, Mbit/s; broken promises | 76, 88, 91; 0, 1, 0 | 37, 34, 37; none |
| match-day, 200 ms | `played_mbps` | 2.29, 2.04, 2.23 | 3.08, 3.19, 3.06 |
| | `motion_share` | 0.9965, 0.99997, 0.99998 | 0.99994, **0.99991, 0.99994** |
| | Wait p50, ms | 411, 353, 340 | **437, 452, 426** |
| | Wait p99, ms | 1,155, 807, 792 | 1,050, **1,133, 1,034** |
| | `tower_copies` | 0.53, 0.42, 0.40 | 0.25, 0.27, 0.25 |
| | Failover, median; longest, ms | 595, 584, 580; 707, 714, 3,393 | 383, 377, 382; 699, 510, 557 |
| | False takeovers; broken promises | 149, 131, 102; 0, 0, 2 | 14, 22, 13; none |
| | Wall time, s | 559, 475, 495 | 242, 246, 248 |
| | Core-seconds | 7,487, 6,683, 7,033 | 3,517, 3,563, 3,604 |

**Bold** is worse than the release. By medians, the stands play 2.8 and 3.0 times the bitrate, and match day 1.4 times. Match day costs 0.51 of the CPU time and 0.50 of the wall time, and cameras-stand 0.60 of the CPU time.

The release has none of the server benchmarks, so they have no pair. [The enrolment](enrolment-admission.md) is paired with 9013a67c.

## Small venues

da272c7e against 9013a67c, on the unseen seeds 931 to 933, with the same scenario files for both. No promise broke on either side.
The release has no [shared checksum](long-frames.md), which favours it at 40 MHz.

| Scenario | Figure | da272c7e | 9013a67c |
|---|---|---|---|
| **half-time** | `played_mbps` | 3.22, 3.70, 3.92 | **2.69, 3.25, 3.58** |
| | `motion_share`; `tower_copies` | 0.9914, 0.9955, 0.9998; 0.86 to 0.92 | 0.9945, 0.9892, 0.9995; 0.67 to 0.79 |
| **radio-blackout** | `full_share`; `tower_copies` | 0.79, 0.76, 0.79; 0.42 | **0.64, 0.68, 0.65; 0.67** |
| **radio-overload** | `motion_share` | 0.47, 0.52, 0.52 | **0.47, 0.43, 0.47** |
| **starved-tower** | `motion_share` | 0.40, 0.44, 0.44 | **0.36, 0.44, 0.36** |
| one-replay | Wait p99, ms; `tower_copies` | 1,028 to 1,132; 0.24 | 736 to 773; **0.30** |
| shadowed-members | `motion_share` | 0.994, 0.864, 0.997 | 1, 0.960, 0.995 |
| shadowed-dense | `motion_share` | 0.9997, 1, 0.9993 | 0.9983, 1, 1 |
| basic-rate | Wait p99, ms, at equal bitrates | 1,238 to 1,294 | 858 to 905 |
| slow-tower | The same | 1,299 to 1,604 | 1,102 to 1,186 |
| wide-cluster | The same | 1,027 to 1,208 | 234 to 623 |
| uneven-stands | `tower_copies`, at equal bitrates | 0.48 to 0.59 | 0.42 to 0.43 |
| old-replays | Clip start p95, ms | 944, 537, 685 | 582, 671, 517 |
| goal-rush | The same | 622, 428, 190 | 392, 298, 119 |

cluster, stand, head-churn, pollution and rejoin play in full on both sides, with waits within 110 ms of each other.

Eleven of them ran again on the final protocol, with seeds 944 to 946:

| Scenario | Figure | da272c7e | Now |
|---|---|---|---|
| half-time | `played_mbps` | 3.88, 3.27, 2.65 | 3.94, **2.76**, 2.89 |
| | `motion_share`; broken promises | 0.9935, 0.9976, 0.9971; 0, 1, 1 | 0.9999, **0.9949, 0.9916**; none |
| radio-blackout | `motion_share`; `tower_copies` | 0.76 on each; 0.42 to 0.46 | **0.69, 0.70, 0.67; 0.62 to 0.65** |
| radio-overload | `motion_share` | 0.52 on each | **0.48** on each |
| starved-tower | `motion_share` | 0.40, 0.36, 0.40 | **0.28**, 0.40, **0.36** |
| shadowed-members | `motion_share` | 0.958, 0.993, 0.999 | 0.970, 0.9996, **0.978** |
| head-churn | Longest failover, ms | 806 to 832 | 396 to 428 |
| basic-rate | Wait p99, ms | 1,251 to 1,285 | 878 to 1,005 |

cluster, stand, uneven-stands and old-replays play in full on both sides. The three overloaded scenarios keep nearly the same share of key frames.

## The release with its cameras ranked by audience

The same seeds, with the research prototype's patch and only its ranking switched on. It has no shared checksum either, which costs 10 to 14 %.

| Scenario | `played_mbps` | `motion_share` | Wait p99, ms | Clip start p95, ms; stalls |
|---|---|---|---|---|
| cameras-stand | 3.39, 3.54, 3.41 | 1, 0.9997, 1 | 894, 1,004, 685 | |
| goal-stand | 3.39, 3.31, 3.44 | 0.998, 0.997, 0.998 | 1,271, 1,238, 1,216 | 3,284, 794, 654; 0.002, 0.014, 0.041 |

That is far above the 2.8 Mbit/s that the research found on its one seed. **Most of the stands' gain in bitrate over the release therefore comes from ranking by audience alone.** The rest of the design buys motion, the wait and the replays.
