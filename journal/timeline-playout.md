# Playout by the signed timeline

## The problem

At 6b7445c a phone without a manifest could not tell a lost segment from an unpublished one. It polled its edge for
an unsigned NotPublished answer, and guessed where no edge answered. [Playout deadlines](playout-deadlines.md) lists
the special cases that this needed: a 30 s feed timeout, two catch-up guards at the edge, a grace period after a
start or a suspension, and the extrapolation of stale manifests. Three faults remained:

- An edge that was cut from the origin kept answering NotPublished, and its phones skipped up to 19 s late.
- A phone without a tower link skipped through a camera pause, and then lost as much video as the pause had lasted.
- A feed that resumed unheard after its end or after 30 s got late skips.

## The design

One rule replaces them: a number without a manifest is skipped one playout delay after the later of the end of its
capture interval and the last signed time at which it was unpublished. `LivePlayout` (503 lines) and
`PublicationBounds` (72) became `LivePlayout`, `LiveCursor` and `StreamSchedule`, which only declare what they need
and by when.

An ended feed is no special case. Exempting it would save the skips that a phone reports after the servers are
switched off, but a restarted camera would then be skipped late. The price of the single rule is a burst of skips
when a phone stops hearing during a long pause: any number of the pause could still be published from a spool.

**Announcements are not used as evidence.** After a pause, the announcement of number 50 arrives 2 s before its
manifest. Taken as proof that 10 to 49 are published, it would make every phone ask for them.

## What it costs

A phone cannot tell an outage of the origin from an edge that is cut off, so it must skip in both. Before, NotPublished
kept it waiting, and it played the backlog late but within its deadlines. An outage of t seconds now loses about
t - 2 s of live video, which stays recoverable. The edge does not relay that backlog: nobody would play it, and it
would delay the segments after it.

Seed 1, 60 s, against 6b7445c. Other changes of the same hour are included.

| Scenario | `control_airtime_share` | `tower_copies` | `full_share` |
|---|---|---|---|
| cluster.json | 0.0073 to 0.0092 | 1.022 to 1.027 | 1 and 1 |
| rejoin.json | 0.0075 to 0.0095 | 1.039 to 1.033 | 1 and 1 |
| cluster.json, 200 ms segments, 20 s | 0.0184 | 1.084 | 1 |

The origin signs ten timelines per second, and edges pass on four per playout delay. All ten would have taken about
five times the 0.002 of the airtime above.

## Phones that hear no head

| Option | Result |
|---|---|
| Ask for a timeline, then for the manifest, then for symbols | Not built: three round trips of 600 ms and the wait leave nothing of 2 s. |
| Long poll: the edge holds the request until it has news | Built first. A timeline is then a round trip plus one way old before the next arrives. It skipped unpublished segments at a 400 ms playout delay with 200 ms round trips, and at 600 ms with 450 ms. |
| Subscription: a request makes the edge push for 2 s | Chosen. Both 400 ms with 200 ms and 600 ms with 400 ms pass. In a pause it takes one request and two timelines per second. |

The old polling also passed 400 ms with a 305 ms downlink, because it overlapped requests 50 ms apart. A timeline is
100 ms old before the next is signed, so that case is now out of reach. The skip costs only a backlog segment.

## A schedule that moved earlier

Envelope seed 8 was the only playout violation in the first 148 seeds. A camera paused 1.28 s into a segment, and the
origin published the short segment at once and moved the schedule 0.72 s earlier. A phone that heard nothing for those
2 s skipped it 121 ms late.

| Option | Problem |
|---|---|
| Phones assume that any segment can be one segment early | With 2 s segments, every phone would depend on each timeline, and a 2 s outage would always lose a segment. |
| The short segment is published at once, and its playout delay starts at the interval's end | Built in de2967d, and wrong: the promise's deadline is publication plus the delay. Phones then handed over key layers up to 0.9 s late, and 5 of 307 seeds, all with a camera fault, broke the promise. |
| The origin holds the short segment until its interval ends | Chosen. That one segment has up to one segment duration of publication lag, after a camera has already failed. |

A camera that restarts within the interval that it just used, or a source faster than real time, still moves the
schedule. A phone that hears no record of that skips by the old one.

## Phones without a tower link

The promise check found three more faults, all after a restart.

| Fault | Cause | Change |
|---|---|---|
| No outcome for nine segments of a group | After a skip on an unconfirmed clock, the cursor still looked for a first key frame | It looks for one only until its first outcome |
| Segments played 6 s late | An old manifest and the last timeline before an outage arrived 1 s apart, which confirmed the clock | Only three timelines confirm it |
| Skips before the end of capture at a 400 ms delay | Records were taken to be 500 ms old | A quarter of the delay; no deadline moves by more than three quarters |

## Renditions

A phone could wait until the deadline for the best rendition of which it has heard. At a zone's border it overhears
a little of the other zone's rendition, and would then wait 2 s for every segment. It therefore waits only for one of
which it holds half: repairing that costs less than fetching the next lower one. This was reasoned, not measured.

## A restart while no edge answers

A restarted phone took the newest record that a neighbour held for the present. With the edges down, that record is as old as the outage, so
the phone skipped from there at the stream's pace: late by the outage's length, and including segments that it had played. Twenty phones
through two outages of 7 and 8 s gave 779 outcomes up to 5.9 s late, and 496 playout violations.

| Option | Problem |
|---|---|
| No skip until the clock is confirmed | No late skip, but no outcome either for what the phone watches meanwhile. |
| Take the time from neighbours' frame headers | Works with an empty cache, but one forger makes the phone skip up to 35 minutes ahead, and order forbids going back. The minimum over neighbours fails when several restart together. |
| Keep the clock's offset, the directory and a timeline in the cache | Chosen, together with the first. It trusts nobody, and works for a lone phone. |

The same run now has no late outcome and no violation. The local clock counts from boot, so a reboot can only understate the elapsed time;
the checkpoint is then nearly always discarded, because the clock went backwards. A restored clock allows skips, never playback.

A phone with an empty cache needs other evidence that its records are fresh. Heads' frame clocks are used in that direction only: they can allow
a skip, but never move it. Two sets of generated scenarios decided how. The first has 360 runs of ten phones, with overlapping restarts, wiped caches, and
outages of all edges, the origin and the camera. The second has 80, in which nine wiped phones start without a tower link beside working heads.

| Evidence | First set: runs with late outcomes | With violations | Second set: with violations |
|---|---|---|---|
| Any record (81c4eb3) | 106 | 46 | 0 |
| One head's frame that agrees | 5 of 120 | 4 of 120 | 0 |
| No head's clock is ahead | 4 | 10 | Not run |
| None: a round trip or three timelines | 0 | 10 | 6 |
| Eight agreeing frames in a row | **0** | **9** | **0** |

The second and third rows fail on frames that the channel repeats 2 to 6 s late, which are all that a phone hears once the heads are silent. The second row also
dropped expired numbers by the clock's lower bound, which left first skips up to 249 ms late.

All nine remaining runs have a wiped phone while no edge has a feed: it gives no outcome, instead of a late one. Two of them passed before, by a guess that happened to be right.

**What had expired gets no outcome.** My first rule dropped every number whose scheduled deadline had passed when the phone learned the
stream's schedule. That is wrong for a backlog, whose real deadlines are later. The rule now counts from when the phone first knew the time.

`shouldNotPlayLateAfterDelayedProof` then failed, and turned out never to have tested a proof: the phone had already repeated its request
with a new nonce. It passed on a skip by the stale clock.

The checkpoint costs about 100 lines and three constants with the rest of this change, and one write of a few hundred bytes per playout delay.

## The first segment

In seed 30576 the camera reached the origin only after 10 s. The stream enters the directory with its first chunk, and the backlog was due
2 s later. A phone that awaited the feed learned of it only by polling: 1.2 s between polls, a round trip of up to 0.6 s and a stall of 0.9 s.
That fits its first outcome, which was 220 ms late; its messages were not traced. Polling faster would load the tower for the whole wait before a match. Edges now push each new directory to the phones that
watch no listed stream, with 2 s of timelines. Their next status would have fetched that directory anyway. The seed has no playout violation now, though other changes moved its draws too; `shouldLearnOfResumedStreamWithoutAsking` fails without the push.

**Left open.** The schedule still moves earlier if a source runs faster than real time, or restarts within one segment. A phone that hears
nothing of it skips late by that much. The origin could prevent that only by holding every later segment, which adds the error to the delay for good.

## Cold starts without a tower link

**A backlog looked expired.** In `uncovered-switching-400` with 200 ms segments, wiped phones restart during a 7 s origin outage.
They learned the time 1.4 s later, and dropped the numbers whose scheduled deadlines had passed. The origin then published those
numbers with new deadlines, which left five without an outcome. With 2 s segments no number fitted into that interval.

| Rule for a number whose scheduled deadline passed before the phone knew the time | Result |
|---|---|
| Drop it | No outcome for a backlog |
| Skip it unless a record proves that its real deadline has passed | No violation in that run, but a first record proves nothing, so every cold start would report late skips |
| Drop it if a record shows it as published. Otherwise wait for newer records until the next number is due, then skip it | No violation; chosen |

A backlog that was published just before the phone learned the time was [fixed later](bugs/bug-k25-missing-outcomes.md).

**The directory came late, not the time.** In `shadowed-dense` (seed 4, 200 ms segments) two phones gave their first outcome at 7.8 and 8.0 s.
I suspected the multi-hop time proof, but a trace showed their proofs at 1.5 and 3.8 s. They had asked for the directory only once or twice in 4 s,
because requests wait for the contention budget, and asked only heads, because coverage counts as full until it is measured.
A phone without a tower link now asks for its first directory outside the budget, and asks members after one stall.

| Seed | Latest first outcome before | After |
|---|---|---|
| 1 | 4.2 s | 3.2 s |
| 2 | 5.7 s | 5.2 s |
| 3 | 3.1 s | 3.1 s |
| 4 | 8.0 s | 3.9 s |

The content key can still be slow there: one phone needed nine time requests and 7.9 s, because the heads that it heard did not receive the first eight.

**Campaign seed 1129 is outside the promise's conditions.** Every edge is cut from the origin from the start until 8.55 s, so no phone has a record.
Segments 30 and 31 are due before that, which makes 72 missing outcomes for 36 phones.
