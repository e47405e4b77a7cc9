# The virtual-time driver

## Problem

40,000 phones share one interference field, so clusters cannot be simulated apart. The arena has
about 30 million frame deliveries per simulated second, must finish in 10 minutes on 32 cores, and
must give the same history at any thread count.

All figures come from a 32-core virtual machine that other jobs loaded at the same time (load
average 14 to 60). Wall times are upper bounds, and most are single runs.

## Options

| Design | Outcome |
|---|---|
| One global event queue | Not built: at 75 to 100 core-seconds per simulated second the arena would need 40 minutes. |
| Optimistic execution with rollback | Not built: the production state machines would need snapshots. |
| Conservative windows | Chosen. A 500 µs latency from the application to the radio is the lookahead. |

A window has a serial phase (events, tower, medium access) and a parallel one, whose tasks are the
phone partitions and the individual servers. A node never touches shared state: it emits effects,
which the serial phase sorts by time and node. The history therefore depends on neither the thread
count nor the partition size. Phones cannot affect each other inside a window, so a partition needs
no event queue, only an array of timers and their minimum.

The tower was first planned as one parallel task per sector. It stayed serial at first: in the arena the
tower took 0.17 s and all effects 0.46 s per simulated second. [serial-phase.md](serial-phase.md) moved it.

## Coefficient-only phones against exact phones

stand.json, 1,000 phones, 30 s, 2 threads:

| Mode | Wall time | History without the `sha256` fields |
|---|---|---|
| `--payload all` | 63.1 s | 14,133 lines |
| `--payload sample` | 16.2 s | byte-identical |

`DeterminismTest` repeats the comparison on 60 phones with every action, pollution included.

## Where the arena's time goes

Temporary instrumentation recorded each task's CPU time per window. In the second simulated second,
on 4 threads with 128 phones per partition:

| Quantity | With 400 payload phones | With none |
|---|---|---|
| CPU in phone partitions | 76.7 s | 70.0 s |
| CPU in servers | 1.2 s | 1.1 s |
| Sum of each window's longest task | 2.7 s | 1.8 s |
| Computed greedy schedule on 32 threads | 4.0 s | 3.1 s |

That is 2.4 µs per delivery. A later profile attributes 42 % to the exact rank of coefficient
matrices, about 35 % to cache misses in the phones' hash tables, and under 5 % to the channel. Each
phone is visited at most once per window, so its state is never in the cache.

## Wrong guesses and rejected changes

- **Payload phones would dominate the critical path**, with 8 ms decodes in separate windows, about
  10 s per simulated second. The table shows at most 0.9 s, so decoding on a background pool was
  not built.
- **The first arena profile was taken for a driver problem** (35 s per simulated second on 16
  threads). Members were in a repair storm: 100,000 transmissions a second against 9,000 without.
- **Transparent huge pages**: 70.1 against 71.6 core-seconds for the first simulated second, with
  twice the longest-task time. Not used.
- **Batching a phone's receptions over several windows** would amortise the cache misses. It was
  not built, because it delays reactions and so changes what is measured.
- **The young generation's size matters more than expected**, because first-touch page faults are
  slow in a virtual machine. cluster.json on one thread, two runs each: 32.2 and 25.6 s by default
  (it grew to 4 GB), 25.7 and 23.2 s with 1 GB, 27.7 and 25.8 s with 64 MB.

## Memory over an hour

cluster.json for 3,600 s with `--payload sample` took 274 s on one thread. The heap after each of
the last 20 full collections was between 343 and 375 MB; the upper value rose by 7 MB. Origin disks
are temporary files, the history is streamed, and phones share verified bytes.

Three hours with 10 phones at 0.5 Mbit/s and real bytes on all ran in a 600 MB heap, with every
segment played in full.

## The whole arena on 4 threads

arena.json at commit 47d6052 reached 25.2 of its 30 s before a timeout of 1,000 s ended it, under a
load average of up to 190. It had used 3,093 core-seconds and at most 6.5 GiB of resident memory.
`--payload count` exists for tuning because it skips the rank computation; its gain on the arena
has not been timed.

## The bowl at 20 MHz, profiled again

Six seconds with `--payload count` took 722 core-seconds on 3 threads, at a load of 25 to 35. Of 41,620 samples, 43 % were in the phones' protocol,
17 % in the channel, 15 % in the rank of recoded symbols, 8 % in parsing, and 9 % in the driver, harness and tower. The hottest lines
are the first load from an object: each collaborator that a data frame touches costs 2 to 8 % of the run.

`-XX:MaxRAMPercentage` silently turns compressed references off once the heap may exceed 32 GiB. Three variants ran side by side for 150 s on one thread each,
once, at a load of 25 to 43:

| Variant | Simulated, in steps of 0.1 s |
|---|---|
| As it was, on a machine of 125 GB | 1.0 s |
| `-XX:+UseCompressedOops` | 1.2 s |
| Also transparent huge pages | 1.2 s |

The profiler's split of the inlined receive path is unreliable: a second profile put the same 45 % on other lines. The frame's CRC takes 73 ns of it.

**Prefetching** was tried next, with the same method for 280 s. A partition buffered 64 deliveries, and loaded their objects in independent loops before handling them.

| Variant | Simulated |
|---|---|
| None | 2.5 s |
| The emulator's own objects | 2.6 s |
| Also eleven private fields of `Phone`, found by reflection | 2.9 s |

Neither was kept. The first is within the resolution, and the second ties the emulator to the protocol's private fields. The same misses disappear if the
protocol touches fewer objects per data frame. The serial phase is 2 to 3 % of the CPU time, and half of it is the tower's cache misses.
