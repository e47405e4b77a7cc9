# Why the receive path was sometimes four times slower

## Problem

`benchmarks/run receive-path` gave 0.37 to 0.45 % of a core in four runs and 0.54 to 1.76 % in four others
([quiet-machine-timings.md](quiet-machine-timings.md)). The target is 0.5 %.

## Cause

96 runs of the old benchmark under async-profiler, in six batches of 16 at a time on a new 32-vCPU virtual machine
(Zen 3), alternating `7214bcb` and `e5569f2`:

| Batch | % of a core, cache on disk | `clear_page_erms` in the slowest runs |
|---|---|---|
| 1 | 0.55 to 2.17, above 1 in 13 runs | 36 to 40 % of the samples |
| 2 to 6 | 0.41 to 0.78 | At most 3 % |

The replay ran in the JVM that had just simulated 100 phones. G1 kept allocating in untouched parts of that large heap,
and in a new virtual machine the first touch of a page also faults in the host. That time counts as the thread's. The
Java methods had similar sample counts in slow and fast runs. So the factor of four was a defect of the benchmark.

The values of 0.54 to 0.6 are real, though: that is the speed of a Zen 3 core when all 32 vCPUs are busy.

## Changes

| Change | Kind | Gain by itself |
|---|---|---|
| The replay runs in its own JVM with `-Xmx32m`, from a memory-mapped recording | Benchmark | No slow runs; see the result. The heap limit is enforced instead of estimated. Garbage collection, which was not counted before, adds about 6 %. |
| `DiskContentStore` writes a generation with one system call; `Files.write` makes one per 8 KiB | Product | 0.28 (0.28 to 0.38) to 0.25 (0.24 to 0.34), five alternating runs on Zen 5 |
| Coefficient vectors have their own loops in `RowMultiplier` | Product | None for a member; see below |

The variant with the cache in memory is gone: 28 MB of video does not fit into that heap.

## A wrong guess that found another defect

I suspected the JIT, and could indeed make decoding three to four times slower. C2 unrolls a loop, and therefore
vectorises it, according to its profiled trip count, and `Recoder.recodeVector` sent rows of 1 to 32 words through the
payload's loops. The slow profiles above do not show this, but a process that recodes small generations first
would stay slow for its lifetime. AVX2, three launches each, after one second of recoding vectors:

| Symbols in the recoded generation | Decode 19 of 64, before, us | After | One vector, before, us | After |
|---|---|---|---|---|
| No recoding | 59 to 62 | 60 to 81 | | |
| 8 | **151 to 163** | 63 to 67 | 0.8 to 0.9 | 0.4 to 0.5 |
| 16 | **163 to 167** | 58 to 63 | 1.5 to 1.7 | 0.6 to 0.9 |
| 44 | 60 to 62 | 59 to 80 | 4.7 to 5.3 | 2.3 to 3.1 |
| 220 | 55 to 61 | 57 to 74 | 20 to 24 | 18 to 35 |

SHA-256 used its intrinsic in slow and fast runs alike.

## What remains

Shares of the replaying thread before the disk change: decoding 23 %, disk writes 18 %, the two levels of SHA-256 15 %,
Ed25519 10 %, copying frames 7 %. The figure is for compiled code. The first minute of video, replayed into a new JVM
within a second, costs over 1 % without the compiler's threads; the benchmark prints that too.

## Result

The new benchmark on each commit's code, on a new Zen 3 virtual machine beside two edge benchmarks. Medians of the runs:

| Commit | % of a core | First round | Live heap of the process, MB |
|---|---|---|---|
| `baseline` | 0.42, 0.39, 0.42 | 1.2 to 1.4 | 12 |
| `e5569f2` | 0.43, 0.41, 0.46 | 1.3 to 1.6 | 12 |
| Current, with 11 % more frames than `e5569f2` | 0.41, 0.40, 0.36, 0.35, 0.32, 0.39 | 1.1 to 1.7 | 12 |

The slowest of the 180 measured rounds was 0.56. On the same machine, the old benchmark still had rounds above 1 in four
of six runs, and a median of 1.39 in one run of the current code. One run on the loaded development machine, on cores
that a build also used, gave **0.55**.

## Short segments

With 200 ms segments a member verifies five manifests a second instead of half of one, and timelines in both cases. Three
alternating runs on a 32-vCPU AMD EPYC virtual machine, on six cores beside the edge benchmark:

| Code | Segments | % of a core | First round | Live heap of the process, MB |
|---|---|---|---|---|
| `6b7445c` | 2 s | 0.34, 0.46, 0.40 | 1.3 to 1.9 | 12 to 13 |
| After `8e38895` | 2 s | 0.56, 0.49, 0.39 | 1.6 to 1.9 | 12 to 13 |
| | 200 ms | 0.56, 0.44, 0.38 | 1.4 to 2.1 | 12 |

I expected the signatures to cost a visible share. The two durations do not differ by more than the runs do, so nothing was
changed for the target of 1 %. The slowest round with 200 ms was 0.65. With 2 s, the first two runs are above all of
`6b7445c`'s; the first also misses the earlier target of 0.5 %.

## With batches

da272c7e and f346d0a7 with the smaller segments, alternately on one core of a loaded Xeon, with 200 ms segments:

| Code | % of a core | First round | Wakeups a second |
|---|---|---|---|
| da272c7e | 0.71, 0.61, 0.56 | 2.3, 2.3, 2.5 | One per frame |
| [Batches](frame-batches.md) | 0.72, 0.74, 0.64 | 2.5, 2.6, 1.9 | 120, for 1,176 frames |

A frame waits 3.8 ms on average and at most 8.0 ms, in virtual time. The replay charges nothing for a wakeup, and its one phone fits the cache, so it shows neither gain of the batches;
the new code was slower in each pair, by less than the rounds of one run differ. The aim of half the CPU time is missed. Of the replaying thread, decoding takes about 20 %, the disk cache 20 %,
Ed25519 14 %, SHA-256 14 % and decryption 5 %. Keeping the newest contents in memory would save the 8 % that reads them back.
