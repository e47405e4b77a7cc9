# The failover clock

## Problem

The clock stopped at the first video frame of any new head in the cluster, and paused while the tower
was collapsed. The protocol sent one frame out of turn on appointment, so it stopped the clock without
delivering anything. In a bowl of 400 blocks with 6 phones each, 13 crashed heads scored a median of
179 ms and a maximum of 200 ms, while the trace showed first real turns at up to 500 ms.

## When does a head start?

| Option | Result |
|---|---|
| The first frame, if the next second has enough bytes | Rejected on paper: the real turn falls in the same second, so the test frame still counts. |
| The n-th frame | Rejected on paper: a turn has 10 frames in the bowl, and a slow stream gives a head 1 or 2 per chunk. |
| Bytes since the frame must keep up with a reference rate at every moment of the next second | 8 of 13 starts moved to the real turn. In the other 5 the turn came about 100 ms after the test frame, whose bytes covered the gap. |
| The same, restarting once if the first frame stays alone for 20 ms | Chosen. |

The reference rate has three failure cases, hence its two limits:

| Reference | Fails when |
|---|---|
| The lost head's earlier rate | Delivery falls to the key layer (15 %) or the lowest rendition (10 %), which the promise allows. |
| The mean of the venue's other heads | All heads are silent, as after an edge crash: one frame matches them. |
| A fixed rate | Heads send about 160 kB/s in one cluster and about 50 kB/s in the bowl, at the same bitrate. |

The reference is the other heads' mean, kept between a quarter of and all of the lost head's rate, and a
head must reach a quarter of it. The event is dated back to the frame, so the history is written up to
1 s late.

## Whom does it replace?

Transmissions cannot show that, so the protocol names the predecessor and the harness checks only that
the named phone really sends. Requiring a name was rejected: an edge that takes over a cluster after
another's crash does not know the lost heads, and baselines name nobody. An unnamed head ends the oldest
loss, unless it was appointed within 1 s of a healthy head's removal.

In `emulate`, a lost host is detected 2 s late, after its replacement has started. Starts therefore stay
claimable until they are written.

## Effect on the unchanged protocol

| Scenario, seed 1 | Median, maximum (ms) before | After |
|---|---|---|
| Bowl, 2,400 phones, 13 heads crash at 11.1 s | 179, 200 | 191, 513 (without the lone-frame rule) |
| The same at 7.1 s | not run | 346, 503 (without the lone-frame rule) |
| `head-churn.json` | not run | 196, 356 (without the lone-frame rule) |
