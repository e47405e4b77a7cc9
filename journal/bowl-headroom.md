# Headroom in a bowl with several cameras

It continues [the capacity under spatial reuse](reuse-capacity.md).

## Problem

With one camera, match day had a motion share of 0.9999. The same budget gave 0.993 in `goal-bowl.json` and 0.992 in `goal-stadium.json`, and the bowl missed segments before its goal.

## Method

An *arc* keeps the venue's map and slot plan. It has the real crowd in two sectors (three in the stadium), two strong phones in each block within 40 to 60° of them, and no others.
The controller and the scores read only the crowd, the reuse distance is fixed, and a push needs proportionally fewer viewers. 38 s of the bowl take 5 minutes on two cores.
A trace gave, for each second, the heads' frames and their waits by priority, and each refused top-up by its reason.

Figures are single runs of seed 1 with `--payload count`, unless stated. The bowl's arc is optimistic: its capacity was 7.3 Mbit/s, against 6.7 in the full venue.
The trace and the losing variants are switches in commit 9700d022, on the branch `bowl-trace`.

## Four cameras

Wrong guess: that each camera has an overhead of its own. Before the first push, four cameras at 84 % of the weakest phones' goodput needed top-ups for under 1 % of the phones, as one camera does. The causes were:

- **Four cameras fill any capacity.** Their steps are 0.4 Mbit/s, so the load settled at 91 % of that goodput. One camera steps by 25 %, and is rarely that close.
- **A push ended the deferral for all cameras,** even one for 0.4 % of the phones. Needed frames then took 90 % of the air in order, and the push's loan came on top.
  Live frames waited 450 to 750 ms at the heads instead of 100, and pushed ones 1.2 s. Late viewers then asked the heads for replays, which took up to a further tenth of the air.

| The bowl's arc | Mbit/s | Motion; worst cluster | Wait p50; p99, ms | Clip start p95, ms |
|---|---|---|---|---|
| Before | 2.89 | 0.9992; 0.993 | 559; 1,778 | 2,411 |
| Lost: 85 instead of 95 % of the last second's delivery, which match day cannot afford | 2.83 | 0.9995; 0.998 | 404; 1,628 | 1,246 |
| Only deferring beside pushes | 2.88 | **0.9984**; 0.991 | 350; 1,791 | 2,058 |
| Only a reserve of 15 % | 2.74 | 0.9994; 0.997 | 305; 1,528 | 770 |
| **Both** | 2.74 | 0.9999; 0.999 | 175; 911 | 230 |
| Lost: both, and deferring beside replays too, which then yield to deferred frames | 2.67 | 0.9999; 0.999 | 174; 1,057 | 179 |
| Lost: the same with a reserve of 7 % | 2.85 | 0.9995; 0.997 | 214; 1,490 | 1,231 |
| Seed 2, default payload: before | 2.70 | 0.9918; 0.970 | 786; 1,877 | 2,817 |
| The same with both, and the next two sections' changes | 2.75 | 0.9996; 0.998 | 215; 1,377 | 346 |
| Seed 1 at 3f4082d1, with the allocator's slack | 2.74 | 0.9999; 0.999 | 177; 901 | 193 |

The reserve is 20 % times (1 - 1 / cameras), so one camera's budget is unchanged. It is at most 0.4 times the share of the viewers outside the largest audience; that limit is reasoned, not measured.
Clips played 2.4 instead of 2.6 Mbit/s. One camera beside a push now defers without a reserve, which the third row suggests can cost motion. It was not measured by itself.

Counting pushes as cameras lost. With one camera, a clip for 0.4 % of the phones then moved everybody down a rendition.

## The stadium

Its arc still froze 0.6 to 0.8 % with both changes. A push's first group of pictures leaves at twice real time, which is 1.5 of the zone's 3.8 Mbit/s.
That displaced the deferred frames for a second, the top-ups exceeded the slots, and the load failed. Under spatial reuse the burst now needs a capacity of 5 Mbit/s for a lowest rendition of 0.4.

| The stadium's arc at 12 Mbit/s, 36 s, with both changes | Mbit/s | Motion; worst cluster | Wait p99, ms | Clip start p95, ms |
|---|---|---|---|---|
| With the burst | 1.49 | 0.9940; 0.943 | 1,738 | 436 |
| Lost: with the burst, and deferring beside replays | 1.55 | 0.9988; 0.975 | 1,545 | 336 |
| **Without the burst** | 1.55 | 0.9999; 0.998 | 1,339 | **2,514** |
| Lost: without it, with 40 % of the loans, and deferring beside replays | 1.55 | 0.9999; 0.998 | 1,072 | 2,828 |
| At 3f4082d1, 38 s | 1.57 | 0.9998; 0.996 | 1,261 | 1,244 |

Clips start later, and the third row's last push had not ended with the run: 841 requests were pending, against none in the first row and the last.
The first two rows began to miss before any replay, so their difference is probably chance. A burst that shrinks with the capacity is not tried.

## The send window

With one camera, most misses followed a burst of top-ups that the direct downloads' send window refused: 205 refusals in a second, with 8 of an edge's slots in use and an idle tower.
That window begins at the sum of the stripes' windows, and a bowl's stripes are a sixth of a copy. Late top-ups may now use three times as much.

| Match day's arc, at 4 Mbit/s from 14 s | Motion before | With a larger window |
|---|---|---|
| Two phones in each other block | 0.9982 | 0.9993 at 2.5 times; 0.9992 at 3 |
| Five in the nearer blocks | 0.9964 | 0.9978 |

These runs enlarged the window of all direct downloads. So did those of `slow-tower.json`, which was unchanged, and of `starved-tower.json`, which fell from 0.44, 0.44 and 0.40 to 0.44, 0.40 and 0.32 on seeds 1 to 3.
The larger window therefore does not apply for 10 s after congestion. With that rule, at 0d57aad5, match day's arc has 0.9988.
`starved-tower.json` then has 0.32, 0.44 and **0.32**, against 0.32, 0.44 and 0.44 without the larger window. Its seeds take either value on any change of timing, so three do not show whether a cost remains.

## The start at 20 MHz

A trace of the full `arena-20mhz.json` (seed 21, 200 ms segments) cleared the reuse distance: the reach stayed at 0.38 of it or more.
The survey asked for 12,000 probes a second. All transmitters there are identical, so no phone was ever ruled out.
Where phones hear 50 senders, the search now ends once 24 probes deviate by under 1 dB on average. Most blocks there measure under 0.6 dB, and match day's 18 measured 1.0 to 2.4.

| | Weakest 2 % at 8 s, Mbit/s | Capacity for the 3.2 rendition | Played from 10 to 14 s |
|---|---|---|---|
| Before | 2.77 | At 17 s, in an earlier run | 2.40 |
| After | 3.09 | At 13 s | 2.40 |

**This gains only with identical transmitters.** Real phones differ, and a bowl of them pays for the whole survey. The first 24 probes of each block still cost several seconds, and a rare strong phone among equal ones is no longer found.

## Open

- **The median wait.** Match day's arc waits 350 ms, not the full venue's 440, so it cannot trace that gap. A prompt frame waits about 200 ms at its head there.
  Sending 72 instead of 60 % of the frames promptly lost (366 against 351 ms). Booking turns 30 % later gave 334 against 355 ms, but that run played 3.54 against 3.69 Mbit/s, and was not repeated.
- **One camera at 4 Mbit/s** and 40 MHz is at 90 % of the weakest goodput, and freezes 0.1 to 0.2 %. The full match day has not reached that capacity in its 44 s.
- **The stadium's arc** plays 1.57 Mbit/s, against a target of 1.65. One run moved to 18 Mbit/s on its probes, and needed more top-ups there.
- **6 Mbit/s at 80 MHz** was not examined.
