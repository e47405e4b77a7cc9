# One allocator by audience-weighted utility

## Problem

Capacity went by rank, and rank by the order in which cameras started. On `cameras-stand.json`, the camera with 5 % of the audience played 4 Mbit/s and the one with 63 % played 0.6.
Replays got the remainder.

## Design

`UtilityAllocator` solves a multiple-choice knapsack problem: one rendition per demand, the greatest sum of audience times the square root of the bitrate.

| Choice | Alternatives | Why |
|---|---|---|
| Square root | Linear; logarithm | Computed for four cameras in 11 Mbit/s: linear and square root both give a mean of 3.66 Mbit/s, and the logarithm 3.61. Linear leaves every lesser camera at its lowest rendition until the larger ones are at the top. Only the square root was simulated. |
| Dynamic programming over a Pareto front | Greedy by marginal utility | Steps of 400 and 800 kbit/s leave gaps that a greedy order cannot refill. The front has at most 1,024 buckets, and is exact for the usual ladders. `UtilityAllocatorTest` compares 2,000 random cases with brute force. |
| The present bitrate weighs 1.25 | A bonus for the present rendition; a dwell time | The utility stays concave and monotone, so free capacity is always used. A bonus would block small steps up, and a timer would delay a clip. |
| The total rises into 5 % of room | 10 %, as for one camera before | The budget now covers a segment's variation in size. Several cameras fill the capacity in small steps, so all of the room is lost. |
| A floor is a bitrate | A rendition index; a weight | It survives a change of the ladder, and an operator can check it. |

## What failed

Cameras have their key frames at different times, so an exchange of capacity can overlap for a group of pictures. Deferring the rise until the fall had taken effect
(the commit "Raise a camera only after the one that yields has fallen") gained no motion on three venues. On one it changed the allocation 9 times in 20 s instead of 6, and played 0.60 instead of 0.72 Mbit/s.
On the other two, the allocation changes 0 and 3 times in 20 s without it.

## Gain

Single runs on seed 1, with `--payload count`: about 350 phones (630 in the strip) for 34 s. Each cell is `played_mbps` and `motion_share`.

| Workload | Before | [The radio controller](radio-controller.md) alone, before its overhead term | With the allocator and that term (`9b28c687`) |
|---|---|---|---|
| `cameras-stand.json` with 35 % of its phones | 1.20, 1 | 1.53, 1 | 3.54, 1 |
| Eight cameras | 0.49, 0.9999 | Not run | 2.32, 0.9999 |
| Six cameras at 80 MHz | 1.57, 0.9757 | 1.67, 0.9998 | 2.85, 0.9965 |
| Three equal cameras at 20 MHz, playout delay 1.2 s | 1.97, 0.9995 | 1.97, 0.9964 | 1.71, 0.9958 |
| Three cameras, no rate control, power control or aggregation | 0.69, 0.9999 | 0.89, 0.9964 | 1.24, 0.9995 |
| Four cameras, exponent 3.5, bursts of 60 ms | 0.41, 0.9965 | 0.52, 0.9915 | 1.57, 0.9964 |
| Four cameras on a strip of 270 m with spatial reuse, 80 MHz | 0.65, 0.9995 | Not run | 2.82, 1 |

The whole `cameras-stand.json` plays 3.59 Mbit/s on seed 11 with `--payload count`, at a motion share of 0.9999, once the tower's supply had changed too.

Equal audiences gain nothing: any split has the same mean. The most watched camera now takes most of the load, so an overload costs more viewers their motion than before.
