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

An acknowledgement now waits for [a second commit](bug-k18-two-deadlines.md). By the same method:

| | 1b9a51d0 | 73c40e61 |
|---|---|---|
| Last-ranked stream, capture to acknowledgement, p50, ms | 110.1, 60.3, 60.9 | 61.7, 68.6, 73.5 |
| The same, p99 | 304, 299, 262 | 317, 417, 543 |
| CPU seconds of all processes | 84.9, 89.4, 91.6 | 87.8, 99.3, 104.3 |

The median p50 rose by 13 %, within 1b9a51d0's range. The medians of p99 and CPU time rose by 39 % and 11 %, beyond it.
