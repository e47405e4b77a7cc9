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

## As many clocks as candidates

Three quarters of the campaign's failover misses were the measurement's. Every lost head's clock ran while any candidate
existed, so one spare phone was asked for three replacements. A process counted as a candidate before it could have enrolled.
A start that named a loss which had already ended was credited with none.

**A start is known up to a second late,** because its trial must pass first, and the rule is that a phone is a candidate until
its start. The old code took a phone on trial for a candidate of the vacancy that it would fill, and of no other.

| Option | Problem |
|---|---|
| A phone on trial is no candidate | A trickle of frames restarts the trial for ever, and the clock never runs. |
| It is a candidate until its trial ends | The second loss is charged up to 1 s in which no phone was free. |
| Sample each cluster every 10 ms, and evaluate the sample once its trials have ended | Chosen. The history was already written that late. |

Choices where the rules are silent, each on the strict side:

- A withholding head is outside the promise, so its loss takes no candidate from another.
- A stalled phone is a candidate only for lost heads in its range. Clocks run while the union of their candidates is larger
  than the number that already run, which is never fewer clocks than a maximum matching gives.
- Phones that walk into a cluster are now candidates and viewers. They were neither.
- A returning head ends the oldest loss, not its own. It can then be lost twice over, so `failover_clock` gained `lost_ms`.
- The edge's word no longer makes a handover planned: a named successor must have started.

One rule became looser, to match its definition. A standby that starts beside a healthy head was a false takeover even if the
head stayed. It is now one only if the head loses its role, and `stand_in_count` reports all such starts.

### Old and new rules on the same runs

81c4eb3 against 006d046, which changes only the measurement; the build that ran was that commit before its rebase. The
scenarios are those of 81c4eb3's generator: all 45 seeds from 200,001 to 200,200 with 2 to 120 phones, and six larger ones that were
known to miss.

| | Losses | Late, old | Late, new | Failing seeds, old | New | False takeovers, old | New |
|---|---|---|---|---|---|---|---|
| 45 unselected seeds | 113 | 8 | 6 | 3 | 2 | 215 | 357 |
| 6 known misses | 146 | 25 | 14 | 6 | 5 | 380 | 449 |

| Seed | Old | New | What remains |
|---|---|---|---|
| 200085 | 1 | 1 | Not traced |
| 200098 | 3 | 1 | The only spare starts, stops being a head and starts again |
| 200118 | 5 | 5 | Heads without a receiver |
| 200126 | 4 | 3 | Two slow replacements after a mass restart; six heads were lost, and the edge wants five |
| 200132 | 5 | 3 | A crash after a tower cut |
| 200157 | 2 | 0 | |
| 200202 | 2 | 0 | |
| 200227 | 9 | 5 | Mute heads; in the one cluster read, the only spare loses its role again |
| 200280 | 2 | 2 | Heads without a receiver |

No seed got worse, and none that passed before fails. The causes of 200118, 200132 and 200280 are from the earlier trace. False
takeovers rose because 81c4eb3 removes a head before its successor starts.

I expected the misses to fall by three quarters; they fell by two fifths. A protocol that names the head that it replaces
keeps some avoidable ones: with three simultaneous losses and one spare, only the first clock runs, and naming the third leaves
the first with its time. An unnamed start ends the oldest loss, so a protocol can avoid that.

Fifty runs had the same `played_mbps` in both builds. Seed 200118 diverged by microseconds at 18.1 s. The builds sample phones at
different times, and a sample advanced the phone's monotonic clock, which is the only effect that I found. Samples no longer do.

## More losses than leases

`cluster-rejoin:basic` crashed all phones for 30 s, lost six heads, and started five. This was filed as a defect of the clock during a handover. The trace shows neither:
the sixth was an appointed deputy that had passed its trial, and the rule asks for one replacement per lost head. The edge had detected that loss, and forgot it with
the cluster when the last session timed out. The clock is unchanged; the loss now stays in the phone's `DutyRecord` ([lost substitutes](lost-substitutes.md#second-round)).

One imprecision remains, on the strict side. A phone that is dismissed and appointed again during its own trial has one start, dated before the loss that it then replaces (80152, 80976).
