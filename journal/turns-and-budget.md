# Every frame in a turn or within one budget

## Problem

Under spatial reuse a frame outside the turns destroys frames whose senders cannot hear it. The
damage grows with the crowd, so sampled bowls hid it. At `81c4eb3` the 20 MHz bowl played half of what its channel carries.

## Turns

Contiguous turns give one head the whole slot. Interleaved turns give each slot one transmission per round, and
rotate the heads. Goodput in Mbit/s of the weakest 0.1 % over 200 ms, in the bowl model:

| | Contiguous | Interleaved |
|---|---|---|
| 20 MHz | 1.51 | 1.79 |
| Match day | 0.90 | 1.46 |

Interleaving wins, because a burst of loss then takes a little from every sender. The edge books each transmission with the
head whose turn comes first, so no queue builds at one head while another idles.

- Turns were first sized for the largest frame. Symbols of 2 s segments are smaller, and 9 % of the air stayed unused.
- At the basic rate, rounds of 20, 50, 100 and 200 ms played 1.73, 1.51, 2.38 and 1.87 Mbit/s. Short turns lose
  to send jitter, and long ones to bursts. A round is therefore about 50 transmissions.

## The budget

The coordinator grants requests the square of the share that needed frames leave. Where senders are hidden from each other, that share is
divided by the median delivery first.

| `basic-rate.json`, 200 ms, seed 1 | `played_mbps` |
|---|---|
| Feedback open at 10 % | 2.19 |
| Closed | 2.38 |

Wrong guess: "a phone that the heads do not cover may always ask". At the start no phone is covered, and the requests
became a storm that kept it so. Only a phone that hears no head at all is exempt now.

Control frames that were outside the budget, measured in the full bowl:

| Frames | Rate per second | Cost | Fix |
|---|---|---|---|
| Standbys' probes | 2,000 to 5,800 | Median delivery 0.28 against 0.34, more than strong heads gained | The edge requests each one |
| A new head's burst and recoding in planned handovers | | A quarter of the airtime in the first 10 s | Only after a loss |
| Lease reports on a congested channel | 20,000 to 180,000 | Collapse | Caps per phone and cluster |

## Top-ups instead of feedback

A download holds a slot for a second whatever its size. A phone therefore asks for the deficits of all its segments at once, and
the edge keeps a short waiting list and serves the smallest first. A request that had waited past its deadline
counted as recovery and took the reserved slot, so recovery got 0 of 20 segments; only its first arrival counts now.

## Turn length and probes at 20 MHz

Shortening the turn to the symbols of 2 s segments was a wrong fix. Larger symbols overran it and collided with the next slot. Full size, seed 1, 20 to 24 s:

| Turn sized for | Probes per cluster | Segments | `played_mbps` | Motion, worst cluster |
|---|---|---|---|---|
| 1,272 B | 16 | 200 ms | 2.44; 2.87 when forced up | 1; 0.987, 0.93 |
| 1,272 B | 1 | 200 ms | 3.21 | 0.996, 0.93 |
| 1,500 B | 4 | 200 ms | 3.28 | 1, 0.995 |
| 1,420 B | 4 | 2 s | 3.28 | 0.9994, 0.98 |
| 1,440 B | 16 | 200 ms; 2 s | 3.28; 2.74 | 0.9996, 0.98; 0.998, 0.95 |
| **1,440 B** | **8** | 200 ms; 2 s | 3.28; 2.74 | 1, 0.997 |

On match day, 8 probes give the same motion as 16, and 4 lose half a percent. With 8, `StrongHeadTest` did not find all five strong phones, so the count is 10.

## One cluster at its limit

`81c4eb3` carried 13 Mbit/s in one cluster, because feedback asks for exactly what is missing. With the budget closed, 12 Mbit/s gives 0.92, or 0.96 to 0.98 with windows
of 768 instead of 512 symbols. A budget of 30 % gives 0.95, and 0.23 to 0.56 with less redundancy: members then relay, and a quarter of the frames collide. While layers are shed the budget stays open, which
restored `key_share` on `radio-overload.json` from 0.98 to 1.
