# Pipelined ingest of short segments and renditions

## Problem

The publisher sent one segment and waited for its acknowledgement. With 200 ms segments, any commit
above 200 ms builds an unbounded backlog. A ladder also multiplies the records per segment.

## Decisions

- **One file and one log entry per segment**, for all renditions. An entry per rendition would take
  3.5 million entries for three hours of 16 streams with four renditions; the log holds 2 million.
- **Go-back-N over numbered chunks**, 32 segments or 2 MiB ahead. Entries are proposed in order, so the
  saved segments are a prefix of the spool, and a new leader needs to look up only the oldest token.
- **A fixed bound of 8 MiB on uncommitted bytes.** I sketched a window that adapts to commit latency,
  and dropped it: it cannot tell a slow follower's disk, where more in flight helps, from a slow link.
- **Clip entries without hashes.** 320 hashes do not fit in a frame, and the signed manifests have them.
- **Announcements stay, with a flag.** Holding a one-chunk segment back until its manifest would delay it by
  a commit. `segmentComplete` lets the edge send the symbols at once and skip the broadcast instead.

## Measurements

`scripts/IngestBenchmark.java`, three replica processes and the publishers on one disk of a shared
32-core machine at load 20 to 57, one run each. All streams' segments arrive at the same instant.

| Load | Capture to acknowledgement, p50 / p99 |
|---|---|
| 1 stream, 4 + 2.4 + 1.2 + 0.4 Mbit/s | 29 / 136 ms |
| 16 such streams (three of them read) | 104 to 112 / 356 to 489 ms |
| 16 streams of 25 Mbit/s | 108 to 113 / 182 to 276 ms |
| The same at six times real time, 2.4 Gbit/s | Backlogs of 1.4 to 12 s that drained; no election |

In virtual time, fsyncs of 900 ms delay each 200 ms segment by under 3.7 s, without a growing backlog.

Three hours of 16 streams with four tiny renditions, on tmpfs, were saved in 21 minutes without an
election: 680 segments a second, where the match needs 80. The leader's event loop was the limit, and 15 of 21
stack samples in it were Ed25519 signatures, 12 per segment. Passing the public key to the signer should halve
that; I did not, as it is about a tenth of a core at the real rate.

| After 864,000 segments | |
|---|---|
| Log | 484 MB |
| Live heap | 200 MB |
| Restart of all replicas until healthy | 18, 18 and 31 s |
