# The round against da272c7e

Each pair ran alternately on an idle machine with 32 vCPUs. Simulated figures are deterministic.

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

## The release with its cameras ranked by audience

The same seeds, with the research prototype's patch and only its ranking switched on. It has no shared checksum either, which costs 10 to 14 %.

| Scenario | `played_mbps` | `motion_share` | Wait p99, ms | Clip start p95, ms; stalls |
|---|---|---|---|---|
| cameras-stand | 3.39, 3.54, 3.41 | 1, 0.9997, 1 | 894, 1,004, 685 | |
| goal-stand | 3.39, 3.31, 3.44 | 0.998, 0.997, 0.998 | 1,271, 1,238, 1,216 | 3,284, 794, 654; 0.002, 0.014, 0.041 |

That is far above the 2.8 Mbit/s that the research found on its one seed. **Most of the stands' gain in bitrate over the release therefore comes from ranking by audience alone.** The rest of the design buys motion, the wait and the replays.
