# Phones at a busy edge

## Problem

An edge that was short of CPU made phones move between edges up to 17 times, and blocks had no stripes for up to 4.4 s. Moves of 2,000 phones after a restart, where 1,000 are right, were 1,936 and 12,290.
Leaving a failed edge took one move; returning and enrolling did not. Five causes were found:

| Cause | Change |
|---|---|
| Phones' messages delayed the origin's on the edge's loop, so it reported a stale feed | `InputQueue` passes them in batches. An edge whose input lag explains the missing timelines reports `BUSY`: nobody leaves it for that, and nobody returns to it. |
| All heads returned at the first fresh answer, and their blocks' handshakes silenced the edge | After more than 1 s away, a block returns 300 ms later for each earlier block of that edge. Handshakes have their own threads. |
| A member left after 200 ms of silence, which is less than its handshake may take. Its search doubled the handshakes. | It waits up to 5 s on a connection that the host has accepted. Heads and standbys never wait. |
| The wait for a handshake counted as a round trip | Such a sample is ignored. Before, 43 % of the members had not left a dead edge after 15 s. |
| One edge's loop could not carry a sector of 10,000 phones | [Coded symbols are encoded on the I/O threads](crowd-load.md). |

## Options

| Option | Outcome |
|---|---|
| A minimum time at an edge | Exactly one move per phone, but 10 s without stripes when the edge was killed. |
| e8dc82b9: the same stagger, 3 s of grace after any redirect, and no return on a slow answer | Reverted, because `congested-edge-crash` had a failover of 4.2 s on one seed. The grace also applied to standbys, on a tower that queues for seconds. That was not traced. |
| Let the transport say that a handshake is under way, and the edge that it is busy | Chosen. Neither happens in virtual time, so only the stagger changes simulations. Thirteen runs of the promise check with server faults pass, with failovers of at most 802 ms. |

Each row of `EdgeReturnTest` gives handshakes a cost in virtual time; five of its cases failed before. The changes were not measured one by one on real processes.
[The crowd's figures](crowd-load.md) have their joint effect.

## Wrong guesses

- I took the members that moved twice around a restart for flapping. A trace of each phone's moves showed that most had noticed the kill late, in the next period, because of their inflated timeouts.
- 40,000 handshakes for 5,000 phones looked like a bug in moving channels between threads. On three cores, compiler threads had starved the generator, which closed each connection after 15 s without an answer.

## Collapse of a cold enrolment

On hosts without spare cores, an enrolment did not only take longer: it fed itself. Hosts had tens of thousands of sockets in TIME_WAIT, and some phones never enrolled. Reading found three loops, and each got a change:

| Loop | Change |
|---|---|
| After 5 s, a phone searches, and queued three pings a second behind each of its two handshakes. They arrived together. | Off duty, it queues one per 5 s: 8 instead of 53 in `EdgeReturnTest`. |
| A phone closed a connection after 15 s without an answer, so a longer queue discarded every handshake in it. | The timeout of a first answer doubles with each failure, up to 60 s. It has no test of its own. |
| Above 8,192 unenrolled connections, an edge closed the oldest. A searching sector has 10,000 at each edge. | The limit is 10,000. |

All seven processes on two cores, one run each; the third change plays no part at these sizes:

| Phones | Build | Enrolment, s | Phones without an edge after 110 s | Longest gap after 60 s, ms | Connections opened |
|---|---|---|---|---|---|
| 2,500 | Before | 79 | 0 | 6,963 | 7,686 |
| 2,500 | After | 55 | 0 | 1,514 | 8,494 |
| 4,000 | Before | Incomplete | 2,578 | 8,511 | 25,605 |
| 4,000 | After | Incomplete | 429 | 7,884 | 24,007 |

**This suggests a quicker recovery, and is no cure.** Phones reconnect as often as before, and move more often during the enrolment. In such a run, compiler threads take half of an edge's CPU time.
[A later entry](enrolment-admission.md) has the cure.

## Costs and what is left

- With 50 blocks per edge, the last one returns after 15 s. A member that has left by mistake for over 1 s waits as long, and for up to two of its status intervals.
- A phone without duty needs 5 s instead of 1 s to enrol at the backup if its preferred edge is paused.
- A head still leaves an edge that is silent for 0.3 s, whatever the reason, so a machine without free cores still makes blocks move.
