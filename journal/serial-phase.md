# The simulator's serial phase

## Problem

On 32 cores the serial phases took 120 of match day's 436 s, and the collector's pauses 54 s ([time-budget.md](time-budget.md)).
No change here may alter a history.

All figures are from the first 6 s of `match-day.json` with 200 ms segments and `--payload count`, with the heads' crash moved to 3.1 s: 40,000 phones on four cores
of a machine that other jobs loaded. They are single runs. Serial time is the main thread's CPU time outside the parallel phase, from async-profiler.
About 1 s of it is the start of the phones.

| Work on the main thread, s | Before | History and tower on workers | All changes |
|---|---|---|---|
| Tower: transfers | 5.9 | 0.1 | 0.1 |
| Tower: arrivals | 3.6 | 0.7 | 0.7 |
| History: ordering, writing, checking, scoring | 2.4 | 0.1 | 0.1 |
| Effects without the transfers; their sort | 1.0; 0.7 | 0.5; 0.7 | 0.6; 0.2 |
| Medium access; interferers' receivers | 0.8; 0.3 | 0.8; 0.4 | 0.6; 0 |
| Heads' coverage | 0.7 | 0.7 | 0.2 |
| Total, with the rest | 18.5 | 7.0 | 5.0 |

## The tower

It carries 460,000 messages per simulated second, at 3.4 µs each: the parallel phase evicts its state in every window.

| Design | Outcome |
|---|---|
| One task per sector | Not built. All sectors draw delays from one generator in order of completion, so each window would need a sort, a barrier and a merge. |
| One task beside the next window | Not built. A burst of messages would again be the window's longest task. |
| Batches on a worker, up to the minimum delay behind | Chosen. |

A message arrives at least the minimum delay after its transfer, which is 80 windows here. Only a lost link acts sooner, because it discards messages in flight.
The caller knows the cuts, and runs them at once. A collapse it cannot know, so it counts every phone that was sent video and may still be a downloader.
While that bound exceeds a sector's limit, the caller runs the model in every window, as before. Sampled venues count the video that their filter drops, and so fall back more often.

The first version waited for the worker. With 100 phones on oversubscribed cores, the tower's phase rose from 0.2 to 6.5 s. The caller now runs a batch that has not started.

The history and the tower run on two of the executor's own workers, whose tasks the others steal. I did not time extra threads; they would preempt a worker that holds a task.

## The parallel phase

I expected that smaller partitions or a better order would shorten the tail. I recorded each task's CPU time in 1,200 windows, with phones that take frames in batches and
the default payload, and computed schedules for 30 threads. These are means per window, without wake-ups.

| Schedule, µs | Partitions of 192 | Of 64 |
|---|---|---|
| Work divided by threads | 591 | 630 |
| Longest task | 832 | 718 |
| Contiguous ranges with stealing | 1,141 | 1,084 |
| Servers first, during 100 µs of medium access (kept) | 1,085 | 1,024 |
| Also each range by its due timers; by its recent durations | 1,065; 1,083 | 1,009; 1,023 |
| Also each range by its true durations, which nobody knows | 946 | 866 |

A third of the phones shortens the longest task by only 14 %, and that task often has fewer than ten due timers. So it is mostly one long call of one node, which no order predicts.
The partitions and the order stayed. The tail now shrinks only with the longest calls of phones and edges.

Threads still park after 100 µs. Spinning through the serial phase would save wake-ups, but charge 32 cores for the whole run. Neither was timed on 32 cores.

## The JVM

| Options | CPU time, s | Collections | Pauses, s |
|---|---|---|---|
| Heap of 6 GB that grows from 2 GB, young generation of 2 GB, 2 threads | 411 | 38 | 25.2 |
| The same with transparent huge pages, side by side | 367 | 38 | 23.8 |
| Fixed heap of 11 GB, young generation of 6 GB, huge pages, 4 threads, later | 350 | 8 | 6.7 |

Huge pages had shown no gain in [virtual-time-driver.md](virtual-time-driver.md), at a resolution of 8 %. Four full collections took 11 of the 24 s: three preceded a growth of the
old generation, and one of the metaspace. A young collection copies about 290 MB of unfinished segments, however soon it follows the previous one.

So `simulate` starts with 8 % of the memory, and its young generation may grow to a fifth of the heap: 6 GB on a large machine, and 3.8 GB with 24 GB.
The old generation's limit falls from 28 to 24 GB, and from 17 to 15 GB. Starting with 20 % raised the resident memory of `cluster.json` from 0.9 to 4.2 GB, and was dropped.
Compressed references end at 30 GiB; `GAREPLAY_JAVA_OPTS=-Xmx48g` gives a larger heap without them.

The harness was not made more compact. After 3.1 s of a shortened `goal-bowl.json`, the live heap was 8.0 GB, and the classes of the harness, tower, history, checker, report
and driver had 58 MB of it, without the collections that they own. Arrays of `long` had 3.3 GB.

## What remains

- Arrivals, effects and medium access each take about 0.1 s per simulated second. Arrivals do not depend on medium access, so a worker could deliver them meanwhile.
- The tower's worker needs 0.8 s per simulated second. A third of it is the reallocation of rates after each message, which one instant's messages could share.
- A clip request or an event between two windows' boundaries splits the window, and adds a barrier. Rounding those times would change histories.
