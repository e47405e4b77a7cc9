# One roster instead of leases, deputies and substitutes

## Problem

Failover exceeded 1 s in 6 and in 2 of 40 random venues. Edges and standbys both change a lease, without a term, and a takeover
lasts until the edge ends it. Each fix added a rule, and `edge.lease` tripled to 3,279 lines ([leases](lease-renewals.md), [substitutes](lost-substitutes.md)).

### Baseline: detection or supply

The report's `late_failovers` now splits each late clock ([definition](../docs/emulator.md#the-failover-clock)). These are the leases at 968f40d0, on the campaign seeds
with 8 to 80 phones and a crash, pause or cut of a head. Larger venues were not run.

| Seeds | Run | Hold | Failovers | Late: detection | Late: supply | False takeovers |
|---|---|---|---|---|---|---|
| Of 510,001 to 514,500 | 205 | 184 | 1,034 | 6 | 22 | 492 |

Detection: 510066 (two), 510155, 510314 (never replaced), 510401 and 513633. Supply: 510246, 510267, 510921, 511617, 511774, 511867, 512291, 513173, 513291, 514097, 514318 and 514406.
Other failures, not traced: durability and an unserved request in 510678 and 513023, playout in 514149 and 514283, and no recovery in 513023, 513351, 513462 and 513953.

The label uses the phone's role, not its frames: an appointment that has not arrived is detection, and a head with nothing to send is supply.
A miss is detection only if that part alone exceeds 1 s, so read `detection_ms` too: 16 of the 22 supply misses had spent 650 ms or more on it.

## The design in the product

[The protocol](../docs/protocol.md#heads) has the rules. A model came first ([below](#the-model-that-came-first)), and the product differs from it in four ways.

1. **One start per loss, not a restored count.** The failover clock demands a new start for each lost sender, also for a surplus one. A function that selects the first five
   unexpired phones cannot give that. So the roster is a list of `Term`s, each with the term that it replaces, and one rule covers heads, stand-ins and dismissed senders.
2. **The edge starts first, and the standbys are the fallback.** Most late failovers lacked video, and only the edge has that. Its appointment travels with the stripes,
   which replaces the copies to standbys and the separate supply of deputies. The model's fast path stays: one named successor starts on an overdue heartbeat and a missed turn.
3. **Queries instead of beacons in long cycles.** They existed, and cost airtime only when a sender is overdue. The model's beacons cost 4 % of a 500 ms cycle always.
4. **No term numbers.** A phone obeys one edge over an ordered connection, so the only race is its own start against an assignment. Only a dismissal ends a term.

So phones and edges do not share a selection function: the edge matches starts to losses by name, and a standby by position and time.

| Class | Job |
|---|---|
| `Roster`, `Term` | The terms and positions, with the states `STAND_IN`, `HEAD`, `RELEASED` and `LOST` |
| `FailureDetector`, `DeliveryMonitor` | Verdicts on a sender's links, and on its video |
| `Failover` | Starts, promotes and ends stand-ins |
| `HeadSupply` | Stripes and downloader slots follow the working senders |
| `HeadSelector`, `ClaimHandler` | Rotation and head count; senders that this edge has not appointed |
| `RosterView`, `SenderMonitor` | A phone's evidence; its queries and its own start |

## Results

The 205 small seeds, ended 10 s after their last fault, with `--payload count` and assertions. Both builds are from one base, which had the radio controller and the allocator.
The roster's build preceded the last fixes for a change of edge and for blocks without a spare phone.

| | Hold | Failovers | Late: detection | Late: supply | False takeovers | Median, ms | `played_mbps` | `motion_share` |
|---|---|---|---|---|---|---|---|---|
| Leases | 187 | 1,039 | 5 | 20 | 413 | 401 | 2.363 | 0.942 |
| Roster | 191 | 1,032 | 9 | 8 | 195 | 388 | 2.361 | 0.946 |

The median is the mean of the seeds' medians. The standard errors of the last two differences are 0.024 and 0.005. These seeds were also used for development.

The final build, against its base, on the 102 unseen seeds of the same kind from 520,001 to 522,300:

| | Hold | Failovers | Late: detection | Late: supply | False takeovers | Median, ms | `played_mbps` | `motion_share` |
|---|---|---|---|---|---|---|---|---|
| Leases | 92 | 628 | 14 | 7 | 263 | 419 | 2.437 | 0.925 |
| Roster | 98 | 625 | 5 | 3 | 103 | 393 | 2.429 | 0.928 |

The standard errors are 0.040 and 0.005. Seeds 520545, 520961, 521229 and 521235 are late, and 521958 and 520023 lost over a tenth of their motion. None of these was traced.

| Other runs | Result |
|---|---|
| Three of five heads crash, lose all links, lose the tower or walk away; 30 phones, five seeds each | No skip; failovers of at most 438 ms. Walks lower `motion_share` to 0.992 at worst. |
| `match-day.json` with 8 or 9 phones per block, one seed, an early build | A median of 402 ms, against 582. The full bowl was not run. |
| An edge pauses for 2 s; 20 seeds | A new head starts on 6, each by a planned rotation. None is a failover. |

- **Targets missed:** no miss of detection, 98 % of the seeds, a fifth of the false takeovers, and 2,800 lines. The code has about 4,770 lines, so it is no shorter, although it has one mechanism.
- **Most remaining false takeovers are no failovers.** A head that is dropped because the block's share of slots has fallen, or that joins another block, counts as one.
- **The count of false takeovers also depends on a term's length.** A stand-in that is dismissed within a second has not passed its trial, and so counts in neither design.
- **A start is unnamed** if more senders seem lost than there are standbys, as it was with the leases. The clock then credits it to the oldest loss. It was not measured without that rule.
- **Without a spare phone,** the remaining senders recode at once. One that had not passed its trial, as in a cycle of 500 ms, then counts as the replacement.
- **Costs:** the edge appointed 865 stand-ins beside the standbys' 908, against 1,096 takeovers. Control airtime rose from 0.86 to 0.89 %.

## What failed on the way

Each row is one run of the small seeds, against the leases of the same day's base. One run has about 15 late seeds of either kind, so only the traces decided.

| Build | Seeds | Late failovers, leases | Late, roster | False takeovers, leases | Roster |
|---|---|---|---|---|---|
| First version | 205 | 22 | 20 | 401 | 314 |
| With the closing second, and a handover instead of dropping and adding a head | 180 | 18 | 11 | 338 | 141 |
| With stand-ins of 670 ms that may restart at once | 170 | 15 | 16 | 327 | 143 |
| Without reuse of a sender that has just stopped | 170 | 15 | 13 | 325 | 151 |

- **Judging a dismissed sender from evidence before its dismissal.** Any slack for bursts of loss also hid real faults, and five of the first nine misses of detection were this.
  It now sends beacons for a second, and the ordinary detector watches it.
- **Reusing a sender that has just stopped.** Its fast heartbeats made it the first standby known to be alive, but it still sends its queue and adds no sender.
- **Dating a lost tower link by the last reception.** After a burst of loss or a stall, that preceded an earlier stand-in, which then counted as the replacement.
- **Resending all of a lost head's stripes to its replacement.** On a full channel the backlog never drained, and the block had already played what its new head sent.
  A new sender now treats the stripes of generations that others had completed as optional. On a 350-phone `goal-stand.json`, four seeds, that alone took the late failovers from 5 to 0.
- **A handover that takes the only standby.** In blocks of six, 6 of 48 crashes were late. The handover is now cancelled, and its stand-in moves to the loss.
- **Supplying every phone that claims to stand in.** One false heartbeat would have obtained stripes and a slot. It gets them only while the edge also doubts the head.
- **Spreading a recoded share over 720 ms** did not help lone heads that resume after a cut, and was removed.
- **Wrong guess:** that detection at 360 ms would leave the supply enough time. Where the tower is starved or the scene is quiet, the start is early and the share still too small.

## Later results

[Starts that preceded their loss](bugs/bug-start-before-the-loss.md) are fixed, and so is the change of edge. The 102 seeds above were then run in shortened form, with `--payload count`:

| Build | Seeds with a late failover | Late: detection | Late: supply | False takeovers | `played_mbps` | `motion_share` |
|---|---|---|---|---|---|---|
| 9d7ee393, with those fixes | 6 | 4 | 5 | 121 | 2.395 | 0.925 |
| With the [strength survey](strong-heads.md) | 4 | 4 | 4 | 106 | 2.453 | 0.920 |
| e562dea2, which also has a new window code and capacity | 4 | 2 | 7 | 101 | 2.513 | 0.931 |

Which seeds are late changes with every build, except 521229, whose tower has 1.1 Mbit/s. The targets are still missed: no miss of detection, a fifth of the false takeovers, and 2,800 lines. The code has about 4,800.

`AudienceMeter` alternated between 0.45 and 0.9 for a true 0.5, because a sample ended in the middle of a burst, and then held only the standbys that had reported during it. It now ends 500 ms after it has enough frames.

## Unseen seeds at 9013a67c

Of 23 whole campaign seeds with 10 to 128 phones, from 610,001 to 610,200, all hold and 22 recover (610121 has a motion share of 0.988 from 32 s).

The next table has 178 seeds with 8 to 80 phones and a fault of a head, ended 4 s after the last such fault began, with `--payload count`.
They are the 172 from 610,001 to 610,200 and 620,001 to 623,500, and six that had been late before.

| Build | Late seeds of the 172 | Of the six | Late: detection | Late: supply | False takeovers | `played_mbps` | `motion_share` |
|---|---|---|---|---|---|---|---|
| 9013a67c | 3 | 2 | 6 | 1 | 154 | 2.696 | 0.9273 |
| 8d2d70f6's changes | 2 | 2 | 5 | 1 | 157 | 2.696 | 0.9271 |
| An earlier version, with the two rejected rules below | 1 | 1 | 4 | 0 | 103 | 2.670 | 0.9189 |

So 98 % held already, and there was no most frequent cause: each late seed has its own.

| Seed | Cause | State |
|---|---|---|
| 620686 | A restarted phone had to confirm a dismissal that its former process had missed, which took a round trip. | Fixed for a mute head: 620 ms instead of 1,220 at a round trip of 600. For other losses the wait stays, because a head that returns from an outage reports within it. |
| 621065 | Both phones of a block restart while their edge is cut off, and take 2 s to enrol at the other. | Open |
| 621601 | The stand-in sends after 370 ms, but the scene falls quiet in its trial: 1,018 ms. | Open |
| 521235 | On a tower of 1.2 Mbit/s, an appointee stalls, and the next phone starts for a loss that was already replaced. | Open |
| 520546 | The first of the next steps below | Open |

**Stand-ins that no edge has listed.** Standbys now watch a standby that has announced its start, until an edge sends evidence. `RandomFaultRun` therefore no longer spares stand-ins beside a failed edge.
Of its seeds 0 to 199, 4 failed before and 3 fail now (49, 118 and 194), so only `SlowLinkFailoverTest` shows the gain. Without the second that a cut link is allowed in addition, 10 failed before the change:
standbys reach the new edge a round trip after the heads. In the first version, a sender noted announcements too. It gets no evidence, so it made false starts after its term (621550).

**The send window after an outage.** Seed 90817 (`EnvelopeTest.sparseVenueRecoversInTime`) failed again with the next change of timing. Its lone head lagged before a cut of 480 ms.
That verdict of a queue outlived the heartbeats, and nothing was confirmed, so the window fell from 138 kB to 6 kB, and needed 2.5 s to grow on an idle link. A queue now counts only while a head reports.
The failover takes 280 ms instead of 2,878. The first guess, that the head should recode like a stand-in, was wrong: it had nothing to recode. Only that simulation tests it; `TestNetwork` has no bandwidth, and did not reproduce it.

### Rejected

- **Fewer heads before the first census** (26bd2929): one per eight phones. Dropping surplus heads caused 52 of 110 traced false takeovers, 40 of them in the first 5 s; 20 more were heads that left for another block or edge.
  The limit removed a third of all, but four of 78 venues with several blocks lost over a tenth of their motion, and none gained as much. They may be chance, and were not traced. A dropped surplus head costs no video, so the limit was reverted.
- **A new edge prefers the former edge's standbys,** which avoids a phone whose radio failed there (`RandomFaultRun` seed 49). No direct test failed without it, so it was dropped.
- **A second start for a cut during a stall,** on paper. The edge cannot tell such a cut from one at the start of the silence, so every cut link would get a second stand-in, although the block already has five senders.
  With a stall every 90 s, about 0.3 % of the cuts need it. `RandomFaultRun` still leaves that fault out of its `DATABLE` and `WITH_EDGE` runs.

### Three of five heads

One block of 30 phones with the default renditions of the campaign and the default payload, at 8d2d70f6, on seeds 7101 to 7120. Each head's fault begins between 8 and 10 s.

| Fault | Skips of the other 27 phones, at 200 and at 2,000 ms | Failovers | The longest, ms | Segments in a lower rendition |
|---|---|---|---|---|
| Crash | 0; 0 | 120 | 249 | 0 |
| All links cut | 0; 0 | 120 | 249 | 0 |
| Empty battery | 0; 0 | 46; the others had handed over | 249 | 0 |
| A walk of 120 m at 6 m/s | 0; 0 | 0; all had handed over | | 13 and 11 % |

## Next steps

1. **A pause of all phones during a handover** (520546 at e562dea2) loses six senders. All resume, but the former head gets no stripes, so only five start again.
2. **Edges that cannot reach each other** each keep heads for one block, and the one without standbys is late (520110).
3. **A stand-in hides a later crash from the standbys.** The edge tells them that a replaced sender has just served, so their own start comes late if its appointee stalls.
4. **A cycle of 500 ms with one frame per turn.** A replacement often holds no video that its block still needs. It is now sent the last cycle's records, without which it could not recode what it had heard.
   That fixed the traced case, but 12 other seeds of that venue still have 5 late failovers of 556, against 6.
5. **Surplus heads** are appointed before the first census, and dropped two seconds later. That is a third of the false takeovers in the small seeds; [a limit](#rejected) lost.

## The model that came first

The model and its function are in commit a4bac99f, as `protocol.roster`. It has no video, no tower bandwidth and no collisions.

### Design

| Class | Job |
|---|---|
| `Roster` | Term, version, ranked phones, sender count. The first five are heads. |
| `Evidence` | Per phone, when it last served and when the edge last confirmed its heartbeat. Both merge by maximum. |
| `Selection.selectSenders` | The first five unexpired phones send. For each missing one, one more standby starts per rank step. |
| `RosterView` | A phone's state. It sends if its own selection or the edge's contains it. |
| `ModelEdge` (tests) | The edge's part, to be moved into the product. |

| Timer | Value | Derivation |
|---|---|---|
| Rank step | 12 ms | Send jitter and clock error |
| Evidence | 860 ms | 1 s, less ten rank steps and 20 ms |
| Turn | Frame gap + 20 ms, at least 260 | Replaces the evidence timeout while the heartbeat is overdue. The minimum is a beacon interval and a scan. |
| Heartbeat | 70 ms + tower delay | Measured by the edge, whose own rank step is twice this |
| Link | Evidence − turn | A phone stops marking its frames as serving |
| Reception | Evidence − 2 × heartbeat | The edge stops confirming a phone that receives no frames |
| Minimum term | 333 ms | Before a standby yields to another standby |

The first proposal had one time per phone, and strict ranks. It changed in five ways:

1. **A second time per phone.** With one, the link timeout and the evidence timeout add up, and a crash is as slow as any other fault.
   An overdue heartbeat and a missed turn now run in parallel at the standby. The leases wait for both at the edge, in series.
2. **A standby that serves precedes an idle one,** so a late report restarts no race.
3. **A phone also obeys the edge's selection,** which uses only verified tags. That limits forgery, and tells the edge whom to supply.
4. **A beacon in cycles over 280 ms,** two rounds after the turn.
5. **A phone that has received no frame for 1 s follows only the edge.**

### Variants

`RosterStudy designs INDEX 200`, with indices 0 to 2. Three of five heads fail at once, in 200 seeds. Times are the median and the maximum in ms, to the first frame
of a phone that then sends for 250 ms. False starts (per block and minute) and extra airtime are from one run of ten minutes without faults.
A start is charged half a turn, and a beacon an estimated 4 % of one. The forger's row has 50 seeds.

**Match day:** a cycle of 270 ms, a fifth of the turns missed, tower delays of 40 to 200 ms.

| Design | Crash | Mute | Receiver cut | Tower cut | False starts | Airtime, % |
|---|---|---|---|---|---|---|
| Chosen | 333, 429 | 697, 862 | 707, 855 | 521, 837 | 10.8 | 1.09 |
| No pooled sightings | 324, 458 | 559, 858 | 705, 855 | 480, 834 | 55.4 | 8.78 |
| Reports every 250 ms | 328, 419 | 693, 862 | 705, 838 | 413, 794 | 9.8 | 1.27 |
| Timeout 720 ms | 334, 429 | 551, 722 | 570, 719 | 420, 703 | 12.8 | 1.50 |
| Rank step 40 ms | 346, 424 | 715, 862 | 727, 857 | 579, 837 | 8.0 | 0.83 |
| Overdue heartbeats at the edge only | 657, 831 | 703, 863 | 1165, 1411 | 1105, 1355 | 0.7 | 0.11 |
| One time, 860 ms | 702, 863 | 702, 863 | 1258, 1425 | 1190, 1421 | 0.8 | 0.12 |
| Radio alone, 860 ms | 578, 857 | 586, 857 | 1130, 1427 | 1055, 1412 | 40.9 | 6.73 |
| One time, 560 ms | 400, 559 | 401, 562 | 660, 864 | 601, 838 | 60.5 | 3.23 |
| Radio alone, 560 ms | 298, 560 | 297, 560 | 498, 805 | 455, 781 | 119.2 | 19.80 |
| Chosen, with a forger | 598, 1156 | 598, 1156 | 1159, 1362 | 1113, 1317 |  |  |

**Slow:** a cycle of 500 ms, delays of 100 to 300 ms, and three times the stalls and scans.

| Design | Crash | Mute | Receiver cut | Tower cut | False starts | Airtime, % |
|---|---|---|---|---|---|---|
| Chosen | 508, 632 | 694, 867 | 687, 884 | 576, 806 | 28.9 | 9.06 |
| No pooled sightings | 475, 613 | 553, 864 | 689, 861 | 577, 853 | 65.4 | 17.21 |
| No beacons | 481, 641 | 526, 874 | 691, 874 | 560, 837 | 175.2 | 24.93 |
| Reports every 250 ms | 495, 617 | 699, 865 | 690, 866 | 539, 875 | 35.5 | 10.21 |
| Timeout 720 ms | 494, 614 | 558, 732 | 577, 812 | 539, 806 | 86.9 | 18.33 |
| Rank step 40 ms | 513, 641 | 719, 869 | 714, 903 | 593, 841 | 23.1 | 8.20 |
| Overdue heartbeats at the edge only | 711, 866 | 710, 866 | 1234, 1550 | 1167, 1396 | 6.7 | 4.84 |
| One time, 860 ms | 711, 866 | 710, 866 | 1235, 1406 | 1169, 1396 | 6.0 | 4.75 |
| Radio alone, 860 ms | 586, 855 | 591, 861 | 1104, 1410 | 1039, 1361 | 45.1 | 13.18 |
| One time, 560 ms | 344, 567 | 342, 564 | 557, 796 | 495, 779 | 163.6 | 22.63 |
| Radio alone, 560 ms | 247, 556 | 247, 550 | 445, 795 | 365, 761 | 139.1 | 32.65 |
| Chosen, with a forger | 839, 1633 | 839, 1636 | 1353, 2127 | 1293, 2027 |  |  |

**Bursts:** a cycle of 20 ms, 30 % loss in bursts of 200 ms, delays of 20 to 40 ms.

| Design | Crash | Mute | Receiver cut | Tower cut | False starts | Airtime, % |
|---|---|---|---|---|---|---|
| Chosen | 252, 272 | 852, 875 | 790, 876 | 797, 864 | 33.2 | 1.57 |
| No pooled sightings | 144, 263 | 715, 870 | 746, 863 | 615, 851 | 64.9 | 3.38 |
| Reports every 250 ms | 251, 306 | 851, 877 | 788, 875 | 712, 860 | 44.5 | 2.16 |
| Timeout 720 ms | 252, 271 | 711, 739 | 653, 726 | 661, 733 | 61.8 | 3.17 |
| Rank step 40 ms | 253, 301 | 852, 903 | 844, 902 | 803, 875 | 16.9 | 0.80 |
| Overdue heartbeats at the edge only | 427, 842 | 853, 875 | 1074, 1108 | 1010, 1108 | 4.4 | 0.18 |
| One time, 860 ms | 852, 875 | 853, 875 | 1388, 1470 | 1401, 1464 | 4.2 | -0.13 |
| Radio alone, 860 ms | 724, 873 | 724, 870 | 1213, 1467 | 1261, 1453 | 27.0 | 0.91 |
| One time, 560 ms | 551, 573 | 551, 572 | 786, 919 | 788, 873 | 35.5 | 1.47 |
| Radio alone, 560 ms | 395, 563 | 396, 564 | 583, 864 | 600, 874 | 100.5 | 8.17 |
| Chosen, with a forger | 426, 904 | 426, 904 | 1008, 1212 | 945, 1186 |  |  |

- "One time" has neither overdue heartbeats nor the edge's selection, and "radio alone" no pooled sightings either.
- "At the edge only" is nearest to the leases. Its 657 ms compares with their 590 ms on match day; that is the model's only calibration.
- One time with 560 ms also meets the median of 450 ms and the bound. It is simpler, and on match day costs three times the extra airtime and six times the false starts.
- A rank step of 40 ms saves a fifth to a half of the false starts, but only three failed standbys would then fit in the second.
- Reports every 250 ms lose little here, and save tower bytes. With 200 ms of jitter they come close to the link timeout, and the property test has not run with them.
- No row replaced a healthy head in its ten minutes.

### The bound

Five working phones transmit at most 1 s after a fault, if:

1. A listed standby works, and is neither scanning nor silent on the radio for 1 s. Turn clocks are within 2 ms of the truth, and send jitter is at most 10 ms.
2. For a cut receiver or tower link, that standby also receives an edge's reports, with a delay of at most 300 ms. During a change of edge, the second counts from its end.
3. No standby has a *hidden fault* meanwhile: a cut receiver or tower link, or any fault within 1 s of a false start. The second then counts from that fault.
4. No frame is forged.

No evidence of a crashed or mute phone is later than its fault, so it has expired everywhere after 860 ms, and the tenth standby starts 108 ms later.
Loss, delay, duplication and stale rosters only make evidence older, which starts phones sooner. A phone with a cut link stops marking frames after the link timeout,
and is overdue by then, so the turn timeout completes the same 860 ms.

`RosterStudy faults FIRST_SEED SEED_COUNT SPARE_COUNT` draws the campaign's ranges, and up to ten faults within 3 s, many of them on a replacement or on the next rank.
A third of the seeds change the edge. The design was developed on seeds 0 to 1,499; `RosterPropertyTest` runs the first 400.

| Unseen seeds | Spare standbys | Failovers | Beyond the bound | Over 1 s from the first fault | The same, without terms under 250 ms | Not converged |
|---|---|---|---|---|---|---|
| 10,000 from 100,000 | At least 3 | 44,868 | 0 | 358 | 467 | 0 |
| 2,000 from 200,000 | Possibly none | 10,115 | 2 | 109 | 137 | 0 |

So **assumptions 2 and 3 excuse 0.8 % of these failovers, which the emulator's clock would count.** In the first 2,000 seeds, 48 of 81 follow a hidden fault, and the rest a link fault in a change of edge.
The two beyond the bound (200855 and 201512, 1,085 and 1,034 ms) had three standbys in all, and were not traced. Nor were the 13 healthy heads that the edge replaced in the 10,000 seeds.

The test catches five planted errors on every run. These edits of the source were each run once on its 400 seeds:

| Edit | Beyond the bound | Seeds not converged |
|---|---|---|
| The merge keeps the last value | 0 | 93 |
| Frames count whether or not their sender serves | 66 | 159 |
| No further standby starts after a step | 250 | 100 |
| One sender too few | 627 | 246 |
| No timer | 0 | 0 |
| No rule 5 | 0 | 0 |

Only `SelectionTest` catches the last two. In the model, frames and reports trigger the selection often enough, and the beacons, added later, hide the need for rule 5.

#### Where no design meets it

- A cut tower link looks like a stall for 1 s, and a cut receiver like a burst of loss. Any design that keeps the promise starts a standby for the longer stalls and bursts.
- If the replacement's own link is cut just before it starts, nobody can know in time. Starting *m* standbys for each loss survives *m* − 1 such faults, and no more than that.
- While no phone reaches an edge, a head's cut tower link cannot be observed. A cut receiver could be, with a second bit in the frame, which was not built.
- A block's only spare cannot transmit during its scan. That costs up to 150 ms, for which only a shorter timeout makes room.

#### Forged frames

A frame supplies no time, and can only add evidence. It cannot expire a head, stop one that serves, or stop a phone that the edge selects.
It can hide a loss from the standbys, which leaves the edge's slower selection: the last row of each table. The edge treats a phone with wrong tags as overdue.
A crashed or mute head is then still replaced within 1 s on a fast tower, which is what `ForgedFrameTest` demands today. On slower towers, and for link faults, it is not.
The leases were not measured there, and the model has no replay of a valid tag, which adds up to 380 ms. A forger can also raise the false starts, by making heads overdue.

### What failed

- **Without rule 5,** 14 of 500 seeds never converged. With a long cycle and a slow tower, pooled evidence is older than 860 ms, so a standby without a receiver started in every cycle.
- **Without a minimum term,** 213 failovers of 1,500 seeds were late once terms under 250 ms were discounted, as the emulator's trial would: standbys displaced each other.
  A term of 300 ms left 86, and one of 1 s left 87. The price is more surplus senders: 510, 730 and 1,017 losses beside one.
- **A false start is not cheap in a long cycle:** 25 % of the airtime without beacons, and still 9 % with them.
