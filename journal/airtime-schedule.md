# Airtime in the bowl: fixed turns from the venue map

Its slot planner is [replaced](slot-planner.md).

## Roofline

Saturated heads on the planner's slots, on the real channel model with 4,800 listeners, 3 s, no
control traffic. Frames per second after a base loss of 10 to 30 %. A 4 Mbit/s stream needs 405.

| Width | Senders at once | Rate, power | Worst 1 % | Worst 15 % | Median |
|---|---|---|---|---|---|
| 40 MHz | 5 | 18, 15 dBm | 657 | 761 | 863 |
| | 6 | 18 | 657 | 765 | 876 |
| | 7 | 18 | 629 | 738 | 858 |
| | 6 | 24 | 528 | 638 | 770 |
| | 6, turns 50 us shorter | 18 | 623 | 730 | 839 |
| 20 MHz | 4 | 18 | 365 | 412 | 455 |
| | 5 | 18 | 360 | 411 | 460 |
| | 6 | 18 | 331 | 383 | 436 |
| | 5 | 18, 12 dBm | 329 | 381 | 432 |
| | 5 | 24 | 298 | 356 | 416 |
| | 5 | 36 | 271 | 333 | 412 |
| | 5, three middle rings only | 18 | 374 | 428 | 481 |
| | 5, middle ring only | 18 | 371 | 436 | 492 |

Wrong guesses: that denser reuse at lower power would win, and that turns shorter than the mean
backoff would win because a frame queued on an idle channel skips it. Both lose. 18 Mbit/s wins because
nothing decodes below the preamble threshold, and it is the fastest rate that reaches that far. I halved
the planner's charge for a carrier-sense deferral, expecting it to pick six senders and their shorter
cycle. It still picks five, which is equally fast; I noticed only in review, and left it.

At 40 MHz, 657 frames per second is 6.5 Mbit/s for the worst 1 % with infinitely long generations.

## Three designs

All three are in commit 40f044b (`-Dgareplay.design=0`, 1, 2), with equal airtime shares and the
rest of the protocol unchanged. Seed 21, one run each. The bowl has 20 phones per cluster.

- **Fixed turns** on clocks from tower round trips, aligned on the median of overheard clocks.
- **Passed turns:** a head takes its position in the cycle from the last head that it overheard.
- **Paced CSMA:** one turn per cycle at a random time.

| Venue | Design | full_share | Wait p50 / p99, ms | collision_share | tower_copies |
|---|---|---|---|---|---|
| Cluster | Fixed | 1 | 93 / 216 | 0.005 | 1.03 |
| | Passed | 1 | 100 / 224 | 0.006 | 1.03 |
| | Paced | 1 | 144 / 296 | 0.078 | 1.03 |
| Stand, 8 Mbit/s | Fixed | 1 | 268 / 719 | 0.033 | 0.16 |
| | Passed | 1 | 310 / 734 | 0.078 | 0.17 |
| | Paced | 1 | 663 / 977 | 0.161 | 0.17 |
| Bowl, 40 MHz | Fixed | 1 | 444 / 780 | 0.075 | 0.07 |
| | Passed | 1 | 716 / 1019 | 0.212 | 0.10 |
| | Paced | 0.774 | 1466 / none | 0.282 | 0.50 |

Passing is nearly as good where everyone hears everyone. In the bowl, positions drift apart (p99 27 ms
between senders in range), and senders that should be 100 m apart are not. Fixed turns stay. Their
clock error is 0.1 to 0.5 ms at p99.

## Spare airtime

A repair round takes a cycle, so the bowl aims at fewer reported deficits than a small venue; together
with six senders forced, that cut p99 from 1,124 to 707 ms. With 40,000 phones somebody always
reports, so the controller then filled the channel and built a queue. Optional redundancy now stops at
87 % of what fits.

The same run skipped its first segment on 95 % of phones. Unsynchronised turns collided, no head
completed the key generation, and in dense venues only complete heads repaired. Partial holders now
recode a stalled generation. With both changes (and a shorter run): p99 914 to 798 ms, direct
downloads 412 to 4 MB, false takeovers 91 to 0.

## 20 MHz: not reached

The median phone can get 460 frames per second and the worst 15 % 411, against 405 before any control
frame or statistical margin. The collapse rule lets about 15 % of phones download in the second before
a deadline, so the limit on top-ups is phones, not bytes. 40,000 phones, 18 to 22 s, key_share 1 in all:

| Policy | full_share | tower_copies |
|---|---|---|
| Never shed, spread the airtime over all segments | 0.11 | 0.81 |
| Shed by average load at redundancy 1.65 | 0.26 | 0.55 |
| Send two segments of three at redundancy 1.4 | 0.32 | 0.51 |
| Send runs that the backlog allows, at 1.45 (kept) | see docs/benchmarks.md | |

I expected about 0.65 from never shedding. A phone needs every generation of a segment, so the median
phone's average is not enough. Shedding by average load fails because the next key layer overtakes
the backlog, and the second segment of a run misses its deadline.

Estimated and not built: senders in the middle rings only (+4 to 6 %, measured above); no room reserved
for explicit vectors (+4 %); low-power member relays in the gaps between senders (one or two per gap,
+10 to 17 % for the edge rings, -4 % for all). Together they might carry two segments of three. The worst
1 % need about 40 % more.

## Wide blocks

The planner assumed that a block's phones are 5 m apart. For blocks 25 to 85 m apart it then let all
transmit at once at 6 to 10 dBm, which does not cover a 25 m cluster. Ten clusters 25 m apart at 40 MHz
gave a full_share of 0.06, and most failing campaign seeds had two discs. I first suspected the tower
supply and raised it in two ways; neither helped. The planner now derives the block size from the
spacing on the map, and discounts plans whose senders mostly defer (not measured apart): 1.0 for the
ten clusters, and 0.83 to 0.997 for seed 336. At 20 MHz, where the stream does not fit either way, the
ten clusters fell from 0.75 to 0.66. The plans for the stand, the tier and the bowl are unchanged.
