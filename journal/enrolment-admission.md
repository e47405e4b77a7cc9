# An overloaded enrolment

## Problem

A cold enrolment on too few cores [never recovered](crowd-on-hosts.md): phones were connected to both edges, and moved tens of thousands of times.
`benchmarks/run crowd 6000` on five cores shows the same. Each thread's CPU time, the sockets and every phone's moves were sampled for the trace below.

## Causes and changes

| Cause, and its evidence | Change |
|---|---|
| The C2 compiler took 0.3 to 0.8 cores of each edge for over a minute, and the edge meanwhile ran profiling code. | The launcher [limits inlining](#inlining), also for the generator. |
| A phone that waited 5 s, or whose status was 200 ms late, opened a second connection. 6,000 phones held 12,000, and each had its handshake at once. | `HandshakeQueue` admits one connection at a time on one thread, and pauses for a twentieth of the input lag, up to 5 ms. A member cancels its second connection when the preferred edge answers, and the edge skips it. 6,000 phones then held 7,000. |
| Returning heads added their blocks' handshakes to a queue. | With over 200 waiting, an edge answers probes with `BUSY`. |
| At a stale edge, every member pinged both edges three times a second, which is about three times the normal number of messages. | It backs off to one probe in 2 to 4 s. |
| A standby left an edge that was 25 ms slower than the other, because its own pause between heartbeats counted as silence. Those were the moves of the steady state. | Silence counts from at most 50 ms before the unanswered request. |
| Half a second after the leader was killed, a block moved, and came back. One edge's `FRESH` from just before the threshold can arrive after the other's `STALE`. | A phone compares the edges' times in those answers. Both edges test the same timeline against their own clocks, so the order is exact. `BUSY` counts only after 360 ms, and no longer hides `RECOVERING`. |
| 50 of 2,000 members noticed a partition only after 15 s. The edge had been paused before, and its late answers had counted as round trips. | An answer of another edge that later ones have overtaken by 1 s is no sample. |
| A phone that returned after 15 s closed its healthy connection, because a Leave has no answer. | `ResponseTimer`, which the client and the generator now share. |

The last four causes were inferred from the times of the moves and from the code. Each change to the selection has a case in `EdgeReturnTest` that failed before.
Only the inlining and the encoder were measured alone on real processes.

## Results

All processes shared five cores of a 32-vCPU Xeon at 2.8 GHz, whose other cores had a load of 40 to 70, with steal. Equal runs differ by a factor of two.
Old is 9013a67c; the runs with 3,000 phones alternated. The new build publishes eight renditions instead of six. No run had a wrong symbol, a wrong record or a lost acknowledgement.

| | Old, 3,000 phones | New | Old, 6,000 | New |
|---|---|---|---|---|
| Enrolment, s | 39, 31, 60 | 21, 13, 28 | Never, never | 20, 40 |
| Moves in it | 5,840, 4,398, 3,913 | 436, 0, 1,070 | 5,295, 4,358 | 290, 1,302 |
| Moves in the steady state | 4, 4, 4,231 | 0, 0, 0 | 3,245, 2,622 | 0, 0 |
| Longest gap in it, ms | 150, 150, 10,621 | 150, 159, 150 | 12,674, 10,298 | 155, 183 |
| First stripe p99, ms | 36, 39, 1,540 | 30, **55**, 70 | 1,960, 2,960 | 60, 110 |
| Cores of the edges | 1.51, 1.70, 2.83 | **1.57**, **1.74**, 1.79 | 3.02, 3.04 | 1.98, 1.88 |
| Unverified symbols, % | 26, 23, 52 | 12, 8, 18 | 52, 65 | 13, 22 |

The new runs had the strict limits of inlining, except the last with 6,000. The first with 6,000 had an earlier pause of a tenth of the lag, up to 20 ms.
Blocks still have gaps of seconds during such an enrolment, in which the generator's own timers are up to 1.7 s late.

With each edge confined to one core and 3,500 phones, the heads alone overload it. The enrolment then had 4 moves, and the following 21 s had 18. But with the pause of 20 ms, only 3,200 of 7,000 phones had enrolled
after 80 s, although the handshakes were not the cause of the lag. The pause was therefore shortened to 5 ms, in c66a5404; that run was not repeated.

`crowd-faults 3000`, one run of the final build; the failed edge has 1,500 phones. Longest stripe gap in ms, moves, and most moves of one phone:

| Server | Killed | Restarted | Paused | Resumed | Cut off | Reconnected |
|---|---|---|---|---|---|---|
| Leader | 686; 0; 0 | 248; 0; 0 | 870; 0; 0 | 150; 0; 0 | 667; 0; 0 | 150; 0; 0 |
| Edge | 899; 1,500; 1 | 697; 1,508; **3** | 545; 1,500; 1 | 317; 1,500; 1 | 518; 1,500; 1 | 354; 1,500; 1 |

An earlier run with 4,000 phones, under the profiler and before the sixth and seventh changes, had up to 211 moves per fault of the leader, and gaps of up to 1,452 ms. The old build's faults and `fan-rush` were not run at this size.

Paired simulations, seeds 1 to 3: `origin-link-cuts` has equal figures, and `origin-outage`, `origin-faults` and `head-and-server-faults` have the same `full_share` within 0.002.
`edge-flapping` and `congested-edge-crash` had equal figures after the first five changes, and were not paired again.

### 60,000 phones on 32 cores

**The admission does not get 60,000 phones through an enrolment that saturates their machine.** One run of `benchmarks/run crowd 60000` at 671a448b, on the same Xeon without other load.
During the run, 0.7 cores were idle and 3.7 were steal. The [earlier run](crowd-load.md#on-32-idle-cores) of this size enrolled all in 84 s, but on an EPYC with less steal and six renditions, so the two do not compare the builds.

| Figure (limit) | Measured |
|---|---|
| Enrolment of all, s (60) | Not within the run's 81; 34,499 had no edge at the end |
| Moves in the first 60 s; in the last 21 (0); most of one phone in those | 9,346; 7,256; 4 |
| Longest stripe gap in the last 21 s, ms (1,000) | 6,340 |
| First stripe p50; p99, ms (20) | 1,170; 5,180 |
| Cores of the replicas; 12 edges; the generators | 1.4; 18.9; 9.4 |
| Generator's lag p99, ms | 2,874 |
| Heads per block, of at most five intended | 8.8 |
| Unverified symbols, % (10) | 51 |
| Wrong symbols, wrong records, lost acknowledgements | 0 |

The cores are what a saturated machine granted, not what 60,000 sessions need. The generators were starved too, so the delays and moves are partly their own.
Sockets in TIME_WAIT rose to 153,000 before the end, so connections were still closed and opened in a loop. That was not traced; the reconnection after 15 s in the queue is a candidate.
No run on several hosts followed, so whether 100,000 sessions enrol within 60 s on enough cores remains unmeasured.

## CPU time per session

**The aim of a third less is missed: a warm edge takes about a fifth less in a small venue, and probably a tenth less in a bowl.**
The fifth is the product of the three comparisons below, each between two edges of one run with 1,500 phones each. The tenth is an estimate from the share of the encoding.

### Inlining

Each pair of rows is one run of 150 s. Warm figures are cores over the last 50 s.

| Edge | C2, s | Warm: process | I/O threads | State machine |
|---|---|---|---|---|
| 9013a67c | 46 | 0.97 | 0.58 | 0.27 |
| New, strict limits | 10 | 0.86 | 0.51 | 0.30 |
| New, strict limits | 8 | 0.85 | 0.49 | 0.30 |
| New, the JVM's defaults | 32 | 0.76 | 0.45 | 0.26 |
| New, `FreqInlineSize=150`, `InlineSmallCode=1000` (chosen) | 13 | 0.73 | 0.43 | 0.25 |
| New, the JVM's defaults | 32 | 0.76 | 0.42 | 0.25 |

The strict limits are `FreqInlineSize=50`, `InlineSmallCode=400` and `MaxInlineLevel=5` (7dca796f). They cost a warm edge 11 %, which a run of 81 s hides, so only the generator keeps them.
G1 on huge pages saved 4 % against ZGC, with a pause of 12 ms every 0.8 s, and was not kept.

### Window symbols

With 2,400 phones, encoding was 35 % of an edge and 40 % of the generator; in the bowl of [40,000 phones](crowd-load.md) it was 12 %. Two thirds of it were two copies of each source symbol,
and clearing and folding the buckets once per generation. `PackedEncoder` keeps each generation as words, and sums a whole window in one set of buckets. The symbols are the same.
Encoding was then 11 % of an edge with 4,000 phones in the venue. The renditions were not recorded, and may differ. The packed copies double the memory of the generations that are coded.

### What is left

| Part of a warm edge | Share |
|---|---|
| Writing, of which the system call is 10 | 17 % |
| Reading and polling | 22 % |
| Window symbols | 11 % |
| The tick; phones' messages; the origin's | 13; 9; 8 % |

Messages were not batched further. Those of one event already share a write, and delaying a time reply or a manifest for the next one would bias the clocks or delay playout.
A member sends one delivery report a second, and those are about a third of the uplink's messages. Halving them would save an estimated 7 %, but slows the rate control, and was not tried.

## Wrong guesses

- I expected the handshakes to be the load. At 1 to 2 ms each, they were a tenth of an overloaded edge, and the compiler was a third or more.
- I expected members to be the load of a session. An edge appoints five heads as soon as a block has five phones, and the heads cost most, so slower admission cannot relieve it.
- The first backoff would have moved members after an outage of the origin: their own edge's `STALE` was seconds old when the other's `FRESH` arrived. Such an answer now only ends the backoff.
- C1 alone is no option for the origin: three replicas saturated one core, and published 15 s late.

## Open

- A few phones move three times when they return to a restarted, cold edge.
- After a partition, a phone can find its old connection in TCP's retransmission backoff, and move three times.
- A queue of over 15 s makes its phones reconnect and lose their position, and again after 30 s.
- Nothing sheds heads when they alone overload an edge.
