# What the origin's fixes cost a commit

The fixes add a rename per segment file, receipts in heartbeats, and a publisher id and incarnation in log entries. They were measured together, not one by one.

`scripts/IngestBenchmark.java 16 20 1 4000` loaded three replicas on one otherwise idle machine with 32 cores (AMD EPYC). 1b9a51d0 and 3759a12f ran alternately, three times each.

| | 1b9a51d0 | 3759a12f |
|---|---|---|
| Last-ranked stream, capture to acknowledgement, p50, ms | 110.5, 59.8, 60.6 | 71.8, 67.3, 64.8 |
| The same, p99 | 232, 279, 204 | 324, 205, 292 |
| CPU seconds of all processes | 84.9, 75.3, 76.7 | 84.6, 79.9, 82.3 |

The medians rose by 11 % in p50 and 7 % in CPU time, and both lie within 1b9a51d0's own range. Later fixes of the publisher are not included.

## With the commit of each deadline

An acknowledgement now waits for [a second commit](bugs/bug-k18-two-deadlines.md). By the same method:

| | 1b9a51d0 | 73c40e61 |
|---|---|---|
| Last-ranked stream, capture to acknowledgement, p50, ms | 110.1, 60.3, 60.9 | 61.7, 68.6, 73.5 |
| The same, p99 | 304, 299, 262 | 317, 417, 543 |
| CPU seconds of all processes | 84.9, 89.4, 91.6 | 87.8, 99.3, 104.3 |

The median p50 rose by 13 %, within 1b9a51d0's range. The medians of p99 and CPU time rose by 39 % and 11 %, beyond it.

## A full match

Each version's own origin saved 4 hours of 16 streams in virtual time: 1,152,000 segments of 200 ms and 100 bytes. No two committed together, so each deadline has
its own entry, which is the worst case. The unchanged programs then started on those directories, in memory, on three cores of a loaded machine.

| | 1b9a51d0 | b1aa4f08 |
|---|---|---|
| Log entries; size | 1.15 million; 283 MB | 2.30 million; 408 MB |
| Live heap | 207 MiB | 309 MiB |
| A single replica's start until healthy, two runs | 17 s, 18 s | 30 s, 36 s |
| Start of three replicas on the same cores, one run | 45 s | 78 s |
| Restart of one of them beside a publisher, one run | 24 s | 48 s |

The three-replica runs used the default heap of a host with 1 GiB, and publishing continued during the restart. By extrapolation, the log's limit
of 2,000,000 segments needs about 520 MiB, against 350 before, so it now needs a host with 2 GiB. The manual had named no size, and now does.

A log at that limit (1,999,899 segments, 4 million entries) was then measured with `-XX:MaxRAM=2g` and the launcher's defaults, on three loaded cores.
A single replica led 36 s after its API started, and ran for 400 s. `match backup` took 255 s, `match restore` 326 s and `match new` 16 s, with at most 568 MiB after a full collection.
