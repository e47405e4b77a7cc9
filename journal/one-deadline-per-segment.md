# One deadline per segment

## Problem

The leader chose a deadline after the commit, and pushed the manifest at once. If only edges received it and the next leader heard none of them,
phones got a [second deadline](bugs/bug-k18-two-deadlines.md). A deadline must be durable before it is signed, so some crash has to shorten a playout delay.

## Options

| Design | Result |
|---|---|
| The segment's own entry holds the deadline | Not built. It adds no latency, but the entry is proposed before a follower has the video. A slow link then uses up the delay, and timelines, which promise the whole delay to unpublished numbers, must stop for all streams. |
| The next leader signs no deadline if it knows of none | Not built. That manifest still differs from the one that phones hold, and every failover during a commit would skip a segment. |
| Publish after the deadline's log entry commits | Not built again: that entry waits behind all queued video, which had failed `OriginFaultTest` for acknowledgements. |
| A file `deadlines` on each replica, written over the control channel | Correct, but a further file per sync. On disks that sync 12 files a second, the top stream's spool held 17 segments where `StreamPriorityTest` allows 14. It also needed rotation. |
| **The same proposals as records in the log's file** | They share its syncs, and that test passes. |

A proposal carries its term. It is final once the leader and a follower have synced it. A new leader serves only after a follower's pong, which lists that
follower's proposals, and it keeps the one of the highest term. The later deadline is not always the later leader's, because their disks differ.
Edges no longer report deadlines. In simulations of one cluster with 200 ms segments, three seeds, the median wait after capture changed by under 1 ms.

## Wrong guesses

- **Proposing the log entry at the same time**, as a second way to become final. A leader could then crash with the deadline recorded but unpublished, and the next one
  never reported the publication. The entry now follows the publication, and an unanswered proposal is repeated.
- **Holding back the edges' position is enough.** When a new leader published an inherited segment, the position passed clip entries of the earlier term that no push carried. Two of 360 campaign runs found it; such a push now requires a replay.
- **Adding the longest of eight recent rounds to the delay.** After disks recovered from 600 ms syncs, segments got 2,594 ms instead of 2,000.
- **Adding one sync.** On a busy disk a proposal first waits for the running sync: 1,101 ms were left at 900 ms per sync. The leader now adds the previous round's duration,
  limited to one or two current syncs plus the round trip.
- **An estimate may be too long.** When disks recovered from 695 ms syncs, the deadlines of the backlog lay 1.3 s beyond the publication plus the delay, and campaign seed 514283
  had 2,394 late outcomes; da272c7e holds on it. A segment now waits until 50 ms before its expected publication. `TimelineTest.shouldNotLengthenThePlayoutDelayWhenSlowDisksRecover` covers it.
  That wait at first also delayed a segment whose deadline an earlier leader had chosen, by up to two syncs after a failover. Such a segment now has no expected publication.

## Cost

In `VirtualCluster`, with 5 ms syncs and 1 ms links:

| | Before | After |
|---|---|---|
| End of capture to publication, one replica | 10 to 15 ms | 16 ms |
| The same, three replicas | 10 to 15 ms | 20 ms |
| The same on busy disks | Under 4 syncs | Under 6 syncs |
| Delay left on busy disks | All | All, give or take one sync |
| Steps of 1 ms at which a leader's crash shortens the delay | 0 of 20 | 7 of 20, by about 550 ms |

The log's file grows by one record of about 40 bytes per segment. The first design would remove the added sync if an entry were proposed only after a follower had confirmed its video.
