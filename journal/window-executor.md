# Scheduling the tasks of a window

## Problem

`simulate` runs 2,000 windows per simulated second, each a batch of up to 400 tasks. On a machine with
fewer free cores than threads, a barrier would wait for every descheduled thread in every window.

## Design

A batch ends when its tasks are done, whichever threads took part. Each thread starts on its own
contiguous range and then steals. An idle worker spins for 15 µs, and the caller for 100 µs, and then parks. Threads are woken along
a tree. I did not time a plain barrier or `ForkJoinPool`.

## Experiments

Load on the shared machine changed faster than a run lasts. So the variants alternated every 23
windows inside one run (6 s of `arena.json`, 12 threads). Efficiency is task CPU time over 12 times
the wall time of the parallel phase.

| Task order | Partitions of 128, load average 29 | Partitions of 320, load average 45 |
|---|---|---|
| Contiguous ranges (kept) | 0.803 | 0.481 |
| Strided | 0.769 | 0.503 |
| Strided, longest previous duration first (40ef66c) | 0.747 | 0.500 |

I expected longest-first to win, because a sender's turn keeps the same partitions busy for ten
windows. It lost or tied. A possible cause is that the longest tasks are decodes, which the previous
window does not predict.

| Idle policy | `arena.json` | `stand.json` |
|---|---|---|
| Spin 10 µs | 0.726 | 0.277 |
| Spin 100 µs | 0.757 | 0.302 |
| Spin 100 µs, then yield until 1.5 ms | 0.774 | 0.313 |

Yielding gains 2 to 4 %, and keeps every core busy through the serial phase. That is a bad trade on a
shared machine.

Later, a profile on 32 cores put a tenth of the CPU time in that spinning. With 10 µs for all threads, 17 s of match day took 1,186 instead of 1,263 core-seconds,
and 74 instead of 72 s, in one run each. So only the caller, whose wakeup delays the next batch, keeps 100 µs. With 15 µs for the workers, 40 s of `cluster.json` on 4 threads took
38.9 and 38.9 instead of 46.2 and 42.8 core-seconds, and 18.3 and 18.2 instead of 19.5 and 18.0 s. That pair of limits was not timed on 32 cores.

## What limits scaling

- The longest task of a window is about 4.5 % of its work with partitions of 320, 3.4 % with 192 and
  3 % with 128. That bounds the speed-up at 22, 29 and 33.
- The serial phase takes 0.5 to 2.8 s per simulated second, against 50 to 120 core-seconds of tasks.
- In `stand.json` the longest task is a fifth of a window, so more than five threads gain little.
- At load average 45 on 32 cores, a thread is often descheduled while it holds a task. Efficiency
  falls to 0.5.
