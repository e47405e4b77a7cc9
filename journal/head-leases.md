# Head leases: detection by radio and by the edge

## Problem

Timeouts were absolute. A new head had 160 ms to answer, so at a steady 100 ms of tower delay one cluster
played 8 % in full and removed 742 healthy heads. RFC 6298 estimators alone (`13ba98d`) restored
`full_share` 1 from 20 to 410 ms. They cannot keep the failover promise: the edge needs a detection and a
round trip, and a radio fault needs a probe on top. This replaces the design of
[head selection](head-selection.md), which had rejected radio detection for its airtime.

## Each detector alone

One cluster of 40 phones with 30 % loss; three heads fail together, three times; one seed. Failover in ms,
median and maximum. The other detector was disabled by an early return in `LeaseMonitor.findFault` or
`LeaseWatcher.sendReports`.

| Fault | Tower delay | Edge alone | Radio alone | Both |
|---|---|---|---|---|
| Crash | 20-40 | 205, 236 | 800, 854 | 205, 220 |
| | 100-300 | 555, 637 | 807, 877 | 557, 604 |
| | 390-410 | 589, 676 | 797, 854 | 568, 661 |
| No transmitter | 20-40 | 497, 516 | 804, 860 | 495, 521 |
| | 100-300 | 972, **1,101** | 803, 829 | 800, 858 |
| | 390-410 | **1,255, 1,547** | 801, 873 | 794, 917 |
| No receiver | 20-40 | 992, **1,024** | 801, 893 | 801, 893 |
| | 100-300 | **1,421, 1,511** | 825, **1,408** | 821, **1,408** |
| | 390-410 | **1,733, 1,763** | 822, **1,003** | 831, **1,003** |

The radio's two misses were defects: a standby forgot its own takeover when the old head reported again,
and the edge named another predecessor for it. After the fixes, four seeds gave at most 910 ms at 400 ms.
At 100-300 ms one of four seeds still takes 1,009 ms; why its standbys wait was not found.

The radio alone keeps the promise but not the video: the edge learns of a crash a second later, and
`full_share` fell to 0.77 at 100-300 ms and 0.44 at 400 ms, against 1. So both stay. The edge alone is fast
for crashes at 400 ms only because the emulator drops a crashed phone's messages in flight.

A head that withholds video is found by the edge only: after 0.8 to 1.1 s at 20-40 ms, 1.9 s at 100-300 ms
and 2.5 s at 400 ms.

## Choices

| Choice | Alternative | Reason |
|---|---|---|
| Ask only for an overdue head | Radio heartbeats | 250 heads in range at 20 per second take 32 % of the air (arithmetic). |
| A flat lease of 790 ms | A multiple of the cycle | The edge is the fast path. A late lease makes fewer needless takeovers under 200 ms bursts. |
| Queries double as proof of a standby's radio | The edge's radio check | The check cost a round trip and was too expensive for the bowl. It covered 24 members; now only the 10 standbys are proved. |
| Silence is measured up to the cluster's newest message | Up to the present | A delay step or a pause of the edge expires nothing. If all heads and standbys die, the edge must poll members to notice. |
| Static shares per block | Edges exchange their counts | Needs no message that a stale or crashed edge would fail to send. Not built. |

## What went wrong

- **Lease reports outnumbered data frames** in the 20 MHz bowl: every peer that missed one turn asked, and up
  to ten answered a repeated query. With three asking and three answering, control airtime in a bowl of
  6,000 phones fell from 0.060 to 0.046.
- **Ranks all chose the lease that expired first,** and missed each other's announcements under send jitter.
  They now choose by rank among all overdue leases.
- **A takeover from a head without a receiver was not learned,** because that head still renewed its lease
  with data frames. An assignment that predated the takeover also erased it.
- **Comparing a head's lag with its best peer** removed 260 to 340 healthy heads on `starved-tower.json`.
  Comparing with the worst peer, and owing nothing behind a queue, left 4 to 60. The rest were takeovers: a
  message of five symbols took longer than a lease, so queued links now get one symbol per message.
- **Phones alternated between edges** on a congested link. A queued answer from the new edge moved the
  "answered up to" time backwards, which made the old edge's queued answers look newer.
- **Stripes that a head reported as sent after its transmitter had failed** were not sent again, and phones
  skipped a segment of `spent-tower-budget.json`. Progress now counts once a peer hears the head again.
- **Recoding only live generations** left a standby with nothing to send on a slow tower, where its clock
  bounds end a segment early. It recodes what it received in the last 4 s.

## Scenarios

| Scenario | Seeds | Result |
|---|---|---|
| `cluster.json`, 200 and 400 ms | 3 each | `full_share` 1, 1.04 to 1.08 copies, no false takeover |
| `slow-tower.json` | 15 | `full_share` at least 0.9995, failover up to 951 ms, up to 1.25 copies, no false takeover |
| `head-churn.json` | 4 | Median failover 203 to 221 ms |
| `mute-heads-then-edge.json` | 14 | Failover up to 904 ms; two seeds degrade one segment |
| `congested-edge-crash.json`, first 42 s | 8 | No collapse; failover up to 955 ms on seven. Seed 9207 has one miss, not traced. |
| `radio-blackout.json`, limit declared 30 % too high, first 38 s | 6 | No collapse, no violation |

## The envelope

Seeds with ladders and 2 s segments, cut to 29 s, which keeps all faults. Each batch was unseen.

| State | Seeds | Broke failover | Collapsed |
|---|---|---|---|
| First version (one rendition, 54 s) | 115 | 21 | 0 |
| `ee6e864` | 280 | 31 | 0 |
| `1a21164` | 269 | 24 | 0 |
| `e8ade59`, with fewer lease reports | 189 | 26 | 0 |

The target of 5 in 1,000 is **not met**. A seed of several hundred blocks has up to 500 failovers, and fails
by one. The rise in the last row may be chance, or the price of fewer queries; it was not isolated. Not every
miss was traced. Those that were, and remain, are of these kinds:

| Kind | Examples | Could a protocol meet it? |
|---|---|---|
| More lost heads than spare phones. Every vacancy's clock runs until the one candidate starts, and resumes when another returns. | 289, 1115, 2040, 2067, 3024 | Only with a faster first failover; not at 800 ms |
| No video exists or reaches the head, but the clock runs: a camera cut from the origin, shed layers | 1028, 1275, 2072, 2075 | Not without sending useless frames |
| A standby that took over needlessly, under long bursts, is hit by the fault or appointed within a second. The vacancy is then never counted as filled, although the cluster has all its heads. | 1071, 2020, 3033, 3043 | Fewer needless takeovers would help. |
| The only standby does not hear the head, so the edge must act over a slow or stalled link. | 2048, 4156, 4176 | In part |
| A second fault, often of the edge, within the same second | 37, 1199, 3081, 4197 | In part |

**On real processes.** With 16 phones on a host loaded to 2.3 tasks per core, 6 of 18 head faults took
1.1 to 3.0 s at `e8ade59`, against at most 281 ms at `6b7445c`. The first suspects were inflated round-trip
estimates and late timers. The record then seemed to show replacements that began after 200 to 400 ms
and fell silent, so the second guess was a lack of downloader slots, and heads without one now get frames to
recode. That guess was wrong too: a trace of the edge showed all heads supplied, and sending 40 frames per
250 ms during the apparent silence. The recorder counted only frames of type 1, and proactive frames had become
type 6. The recoding stays, because a head without a slot was idle.

The rule that only a single debtor is replaced let three withholding heads stay for 5.5 s. Now any number is,
provided that one supplied head delivers.

The code is longer than what it replaces, 2,800 lines against 1,900, with 28 named constants against 60.

## Failures found by the promise check

| Scenario | Cause | Change |
|---|---|---|
| `slow-link-head-loss` with a ladder, 1,153 ms | A deputy was paused with all five heads. The edge answered a lost deputy by replacing its lease's holder, and first waited a round trip for that holder to report. | The edge appoints an additional deputy for 2 s at once, by listing a standby both as a head and as a standby. 838 ms. |
| `spent-tower-budget` with a ladder, never replaced | That replacement dismissed a healthy head 0.2 s into its term. It was appointed again 0.5 s later, so its two terms counted as one start. | No healthy head is dismissed for a lost deputy, and a phone that transmitted in the last 2 s is appointed last. |
| `congested-edge-crash`, first fault, up to 10 s | The new head started after 0.3 s, but its first stripe stopped the recoder, and the congested tower then supplied 15 frames per second where peers sent 75. | For 1.5 s a replacement recodes up to half the recoding rate, whatever stripes arrive. At most 419 ms. |
| Two standbys without a transmitter | Each took over a mute head's lease every 2 s, forever. | A takeover that did not renew its lease is repeated after 32 s. If that standby's radio recovers earlier and no other works, the failover is late. |

The first two passed again after unrelated commits had moved the random sequence, so they were traced at `f3a138c2`.

**Open until [lost substitutes](lost-substitutes.md):** the last fault of `congested-edge-crash`, 8 s after both edges restarted. A cluster can still be split between
the edges, and appointments and dismissals wait 1.5 to 3 s in the downlink. Standbys that are already deputies in the
phones' view add no sender, and the others do not take over a lease that a deputy renews.

## Heads that all withhold

`withholding-heads:basic` failed for two reasons. All three heads of a small block withheld, and the edge excused a debt that every head shared.
That excuse now ends after a second for a head whose video was heard before. Another head's debt was twice counted as paid while it sent no video, probably
by new standbys' counts from before their duty. A first report now counts no frames.

With both changes, `withholding-heads` passed in all three formats at `1f136812`: the slowest of 8 replacements took 1,414 ms (`basic`), 1,548 ms (`ladder`) and 1,436 ms (`short`).

## False takeovers on match day

The whole bowl was too slow to trace. A slice of it has 40 blocks of 18 phones, a downloader limit of 200 and 12 crashed heads, and runs for 34 s. Over seeds 80001 to 80004:

| The removed phone | At `1f136812` | With the [second round](lost-substitutes.md#second-round) |
|---|---|---|
| A deputy by takeover, mostly beside an appointee | 22 | 15 |
| A deputy that the edge appointed for a substitute that had only stalled | 18 | 19 |
| A head that left for the backup edge at the end of a stall, and came back | 3 | 0 |
| Others | 11 | 15 |
| Total | 54 | 49 |

The totals differ by less than their noise, and the whole bowl was not run. The changes, which were not measured alone:

- A head that returns from another edge within 360 ms gets its vacant lease back. An edge no longer dismisses a phone that has left, because the message arrived after its return.
- The edge dates a crash by the heartbeats, up to one frame gap after the last turn. Standbys had taken over 600 ms after a crash, while the appointment was in flight.
- After these runs: a former holder that has reported its step-down is not lost by a later stall.
