# Playout when the phone lacks the manifest or the time

The [promise check](promise-check.md) left finding 12 open and findings 7, 8, 10 and 11 narrowed. Campaign seeds
above 1,000 then broke the playout promise seven times. Most of these have one cause: a phone acted on a guess
about a publication time, or about the clock, as if it were a bound.

## Skips before publication (findings 11 and 12)

A phone without a manifest must skip by the earliest deadline that the segment can have, unless an edge says that
it is not published. The repro has 60 phones; 20 members restart at 13.6 s, during an origin outage from 11.9 to
16.9 s. Seeds 1 to 12, 24 s each:

| Design | Premature skips per run | Runs with `full_share` below 0.95 |
|---|---|---|
| Before | 13 to 17 | 3 |
| Lookup delay derived from the remaining time | 2 to 6 | 3 |
| Also no inferred skip for 2 s plus the playout delay after a start or a suspension | 0 | 4 |

The second design fails for phones that enrol less than one round trip before the skip, or after it. The third
waits as long as the promise allows: no segment whose capture the phone watched can be due earlier. Its cost is
that a phone which gets no answer at all reports the skip of a partly watched segment late.

**The lower `full_share` was not caused by the fix.** The figure is bimodal in every design, and any change to the
random draws moves seeds between the modes. The outage ends with a burst of three segments. In the six bad runs
examined, heads were replaced during that burst, and a dismissed head discards its queue after 0.8 s. With 2.5 s
instead, the four affected seeds of a later run went from 0.82, 0.83, 0.67 and 0.994 to 0.997, 0.983, 0.85 and 1.

**Slow links.** Sending the next lookup when the previous answer arrives needs two round trips per playout delay.
Lookups now overlap, and the last one leaves 1.5 peak round trips before the skip. At a 400 ms delay, round trips
of 200, 280 and 330 ms each caused a skip before, and none does now. That lookup names the first segment that may
be unpublished, not the next to play: a phone that waited for segment n until its deadline skipped n + 1 unasked.

## Missing outcomes

| Campaign seed | Cause | Change |
|---|---|---|
| 2445 | A paused origin dated a capture 10 s late, and the phone kept the maximum of its estimates. | The newest manifest sets the estimate. A later segment's publication overrides it. |
| 2526, 3083 | An edge resumed from a pause and answered NotPublished before it read the origin's records. | The edge does not answer so for 200 ms. The phone ignores an answer that a record contradicts. |
| 2962 | The first manifest was over 400 ms old by the heads' clocks, so the phone began at the next segment. | That rule is replaced by the clock confirmation below. |

600 further scenarios combined an origin outage of 1 to 14 s with two to four edge, phone or disk faults, on 16
phones. Playout violations occurred in 14 before the changes and in 2 after them; uplink messages rose by 2 %.
Two of the changes came from these scenarios:

- Phones stopped expecting segments after a 10 s stall, and missed the deadlines if no edge was up when the feed
  resumed. The timeout is now 30 s. It cannot be infinite: a phone that loses its edges skips the whole possible
  backlog, and if the camera had only paused, that much later video is lost. To make that rarer, a phone whose
  lookups go unanswered now looks for another edge before it skips.
- A phone that subscribed during a stall took the feed for ended. It now asks its edge (7 failures became 2).

**The last two (seeds 252 and 525).** The first guess, a subscription just before all edges fail, was wrong. All four
affected phones had no tower link and restarted during the origin outage. Each got the last manifest from a neighbour,
found it stale, and waited for an edge's NotPublished, which it could never receive. The feed resumed while both edges
were down, so no record arrived before the deadlines.

A phone without an edge now extrapolates a manifest that is up to 30 s old at the nominal rate, as it would have done
without the restart. It starts at the first segment that it would have watched, and only after 2 s plus the playout
delay, so a newer record takes precedence. The two scenarios went from 11 and 1 violations to 0, and none of the 600
violates the playout promise. The cost is that such a phone cannot tell an outage from a camera pause: skips before
publication rose from 10 to 17 in seed 252, for segments that it did not play before either.

Starting at the first nominally watched segment was wrong after a camera pause: the segments in between were captured
later, and got no outcome. Since `9ba030d` the phone skips from the successor of its latest manifest.

## A segment lost at an edge's return

After these changes, `rejoin.json` with seed 10 had a `full_share` of 0.982. The cause was older. The preferred edge
restarted at the end of a segment, and the first head to return ignored its last stripes from the backup. The edge
resumed from the last head's claim, so nobody sent those symbols. It now resumes from the earliest claim, and seeds
1 to 10 have a `full_share` of 1. In that run the restarted edge also striped two stored segments that phones already
held; that is unchanged.

## A failover of 912 ms

The longest failover of `head-and-server-faults.json` went from 620 ms at e5569f2 to 912 ms at e5374e9. All five heads
lose their transmitters at 34.3 s. At the 34.86 s tick, four exceed the 520 ms radio timeout and are replaced, while the
fifth is at 519.5 ms. A new head is not a witness for 300 ms, so the fifth has no witness and stays until 35.18 s.

This is not a regression: it depends on whether the timeouts straddle a tick. Of seeds 9101 to 9112, 6 took 916 to
921 ms before and 8 took 907 to 919 ms after; the others took 605 to 621 ms. An experiment also counted a new head as a
witness if the suspect was within 100 ms of its timeout at the appointment. All 12 seeds then took 618 to 661 ms, and 0479599 adopted it.

## A clock without a tower link (finding 8)

A signed record shows that the time is at least its signing time, and nothing shows how old it is.

| Option | Problem |
|---|---|
| Compare with the clocks in heads' frames (before) | Delayed frames agree with old records. One forged frame drops a segment. |
| Nonce round trip to neighbours, take the latest time | One liar makes the phone skip everything. |
| The same, take the median | Addresses are not authentic, so one liar can be the majority. |
| Nonce round trip to an edge through a neighbour | Needs a neighbour with a tower link. Chosen. |

The second and third were rejected without being built. Edges have no signing key, but each can derive any ticket's
authenticator, which never travels by radio. A MAC under it needs no new key material. The cost is two small
frames per start, plus retries. If no neighbour answers, the phone plays once records have advanced in real time for
1 s. That rejects a delayed frame or a fetched replay, but not a deliberate replay at the original pace.

## The signed deadline

Campaign seeds 1151, 4560 and 5701 had outcomes up to 560 ms late after a slow disk recovered. The leader
added its median commit latency to the deadline, and the commit was then faster. The allowance is now at most 20 ms,
so a slow commit shortens the segment's time instead. Holding a fast commit until its predicted time would keep the
whole delay, but a new leader would not know to hold it; that was not built.

**An interrupted commit keeps its old deadline.** No sound fix was found. A new leader cannot know whether the old
one committed the entry and pushed it to an edge, so signing a new deadline can give one segment two, and a phone
can then play after the first. A second log entry for the deadline has the same window. What was fixed is the
spread: phones that skipped such a segment also skipped its successor, before that was published.

## Election delay (finding 10)

Election timeouts scale with the fsync duration, and a pause during one fsync measured as a 7 s disk. They now use
the shorter of the last two fsyncs. With both voters paused or stalled for 7 s and the candidate crashed, a leader
exists within 1.2 s of their return in 20 of 20 cases. A fixed cap was rejected, because a disk that is really
slower than the cap could then never finish a vote.

## Catalogue gaps (finding 7)

After a gap, older clips stay listed but do not play until the edge confirms them by name. Fetching the missed
entries instead takes time in proportion to the gap, up to 10,000 entries for 5,000 clips. Lookups are limited by the
1,024 clips that a phone keeps, need no new message, and confirm a requested clip in one round trip.

## A restarted edge

In a real-time [promise check](promise-check.md), 12 phones skipped a segment 0.85 s late, which is one playout delay after
about the time at which the edges returned. The 200 ms guard for NotPublished ran from the edge's start, but the edge connects
to the origin later, and gets the directory before the manifests. A unit test reproduces such an answer. Since `d4b8b5d` the guard also
covers 1 s from the first directory. It is still a timeout; an end-of-catch-up message from the origin would be exact.
