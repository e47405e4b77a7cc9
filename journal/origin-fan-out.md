# Sixteen cameras for 200 edges

## Problem

The leader sent every rendition of every stream to every edge, and encrypted each copy on its Raft thread. With 80 edges it carried 16 cameras at 21 % of real time.
The target is 200 edges, four streams watched in each sector, and a lag of at most 100 ms at p99.

## Roofline

| Part | Amount |
|---|---|
| Everything to everyone: 16 x 12.4 Mbit/s x 200 | 40 Gbit/s |
| Four streams in all six renditions | 10 Gbit/s |
| Four streams in the top and the lowest rendition, and all manifests | 3.9 Gbit/s, or 1.3 cores at the measured 3 Gbit/s per core for TLS and the write |
| The leader's thread: hashing, encrypting, signing, storing and replicating 25 MB/s | 0.45 cores measured; it cannot be divided |

## Subscriptions

An edge selects the streams that any block of its sector relays, so it also has those of blocks that it may take over. It selects the rendition in force, the one that the newest two schedules plan, and the lowest.
A schedule applies only to key frames that are signed 50 ms after it, so the subscription precedes a switch. If it is late, the manifest still makes the edge fetch the segment.

| Question | Chosen | Rejected |
|---|---|---|
| A newly watched stream | The leader keeps 2 s of generations and sends them | Fetching has only published segments, which is up to 2 s late |
| A new rendition | No backlog | A bowl switches as one zone: 200 MB at once |
| Before the first schedule | The main camera in all renditions | Everything for the first 30 s is 40 Gbit/s when the cameras start |
| Manifests | All of them to all edges | Any edge may have to coordinate, and needs every rendition's bitrate |

The histories of `cluster`, `three-streams` (two seeds) and `cameras-stand`, cut to 20 to 30 s, are identical with subscriptions. Runs with server faults differ: `congested-edge-crash:ladder` had a `full_share` of
0.46, 0.55 and 0.52 before, and 0.08, 0.52 and 0.52 after. In the low run the rendition did not recover, which its format `short` also shows without the change.

## The leader's thread

| Step | Result of `benchmarks/run fan-out`, one run each |
|---|---|
| Subscriptions, edges' sockets on their own threads, planning in the background | 40 edges on 5 cores: the thread takes 0.60 to 0.80 cores, and needs 50 s to work off the backlog of its cold start. 200 edges on 32: 44 s behind. |
| A cached public key, announcements signed only for a subscriber, BoringSSL between servers | 40 edges: 0.45 cores, p99 32 ms. 200 edges: still 43 s behind. Signing alone had been 0.23 cores; the three were not timed separately. |
| Budgets for replays and broadcasts, cached manifests, larger batches of edges' messages | 200 edges: 14 s behind, and 62 % of the segments not pushed in time. **The target is missed.** |

I expected 200 edges to cost five times the 40. Counting messages by type showed three loops that kept a late leader late:

1. An edge that gets no record for 200 ms asks for a replay. Building those took 55 % of the thread, mostly reading the log.
2. Without a schedule for 1 s, every edge takes over as coordinator: up to 88 schedules a second instead of 5, and 357 MB/s.
3. Edges' messages were handled 128 per turn of the loop, and a turn with 16 publishers' backlog is long. Late heartbeats moved the edges to the followers' relay, which doubled them.

In the last run, the generator's collector took 6 cores on a heap of 8 GB, and edges fetched 860 segments a second. Stalled edges move to a relay and miss pushes, so the generator may be part of the miss.
Each light edge kept up to 96 MB of video, so they now share one copy. The leader also reads 128 KiB of each publisher per poll instead of 1 MiB, which bounds a turn of its loop.

One run with both changes, on 32 idle cores: 4.05 Gbit/s, 3.75 cores of replicas, and all 80,000 segments pushed, none fetched. From capture to edge, the p50 was 17 ms and **the p99 2.9 s, so the target is still missed**.
The publication lag had the same tail, so it arises before the fan-out: in a stall of the shared disk, or in the lower ranks' backlog from the start. That was not traced, and the two changes were not timed separately.

The first budget counted all broadcasts, so the plans of pushed replays could have displaced the schedule. It now counts only those that follow another edge's.

## The tail is a cold leader's backlog

The report now prints which cameras are late in each second, and the longest stall of the disk and of the generator. Eight runs with eight renditions had 10 or 20 edges, on five cores of a busy Xeon, with all data in memory.
Every one had all 16 cameras late during the warm-up. The disk and the generator stalled for at most 13 ms during the measurement.

| Runs | The backlog ended | Publication lag p99, ms |
|---|---|---|
| Three; one with less inlining | At second 30 or 31 | 50, 427, 1,351 |
| One with 10 edges | At second 41 | 6,392 |
| Two; one with a profiler | Not within 50 s | 14,174, 14,379 |
| A pre-touched heap; huge pages | Not within 50 s | 31,189; 24,058 |

So a tail of seconds needs neither 200 edges, nor their shared process, nor a disk. The measurement begins at second 30, while the leader still works off its cold start. Its thread then took 0.9 cores:
34 % to copy, store and send the chunks to the followers, 21 % to hash and cut them, and 3 % to push them to the edges. Why three backlogs ended so close to second 30 is not known.
The run on 32 cores was not repeated, so this is its likely cause, and no proof. The cure is less ingest on the leader's thread; the warm-up was not lengthened.

Since c3be8ad3, the benchmark had carried 3 Mbit/s per edge instead of 20: its blocks have no heads, so no camera is allocated, and all got the lowest rendition.
The light edges now add the top rendition to their subscriptions, and a segment counts only with it. Of the runs above, only that with 10 edges had this, and 22 Mbit/s per edge.

## Costs

- Video that is not selected costs a round trip to the origin and a read of its disk, and is unavailable while no replica answers.
- A plan takes effect up to one tick later. If 200 edges start together, their first replays take about 6 s.
- The benchmark's edges are the production state machine and feed in one process. Their viewers have no sockets, and no head is supplied.
