# Threads and writes in the edge

## Problem

One edge on 4 cores should serve 2,000 heads at 2 Gbit/s and add at most 20 ms at p99. The state machine is
single-threaded.

## Roofline

Traffic is not smooth: every block needs each generation at the same moment. With 60 kB generations and 400
blocks, 2 Gbit/s is a burst of 24 MB in 2,000 socket writes every 96 ms. Finishing it in 20 ms takes
9.6 Gbit/s. With the 220 kB generations of a large venue, it would take 35 Gbit/s. Between bursts, 2,000 heads
send 40,000 heartbeats per second, and each gets a time reply: twice as many writes as the video needs.

The benchmark puts the blocks out of each other's range, so each needs a whole copy. A real bowl shares
packets between blocks and has two edges per sector, so its edges carry far less.

## Measurements

`benchmarks/run edge plain`, three intervals of 10 s per run, always 2,000 heads and 2.02 Gbit/s. **The 32-core
machine had a load average of 17 to 40 from other work, which also ran on the edge's cores.** CPU time was
repeatable; the delays show the machine as much as the edge. Only the first row has three runs.

| Design | Cores | p50, ms | p99, ms |
|---|---|---|---|
| One `writeAndFlush` per message from the state machine's thread, Netty's flush consolidation, G1 | 2.44 to 2.62 | 13 to 18 | 37 to 53 |
| `WriteBatch`: 64 messages per hand-off, one buffer per run of messages to a connection, G1 | 1.71 to 1.84 | 19 to 22 | 63 to 89 |
| The same with ZGC and a pre-touched heap | 1.96 to 2.02 | 15 to 19 | 37 to 56 |
| The same with the parallel collector and a 256 MB young generation | 1.83 to 1.91 | 14 to 17 | 45 to 50 |

The first design is the parent of the commit "Batch an edge's writes to phones". In its profile the three I/O
threads spent 65 % of their time in the kernel, the state machine's thread was half busy, and G1 paused for 8 to
13 ms about once per second.

## Decision

Batching stays: by itself it saves 0.7 cores. It showed no gain in delay, and the differences between the
collectors are within this machine's noise, so G1 stays too. **The throughput target is met over plain TCP; the 20 ms target
was not met in any run.** The last section has the later results on idle cores.

## Wrong guesses and failures

- I expected encoding to dominate. Socket system calls did, and most of them are heartbeats and their replies.
  Answering only some heartbeats is the next thing to try.
- In one run at a load average above 40, the edge got only 0.6 to 1.4 cores in most intervals. Delays reached
  5.6 s, and in the last interval only 667 heads still received video, although no connection closed. An edge
  needs dedicated cores.
- The table is for plain TCP. With TLS, full load from the first second and a load average of 57 to 93, the edge
  fell 3 s behind during warm-up. It then served only 688 heads (1.21 Gbit/s, 2.4 cores, p99 49 to 76 ms) for the
  remaining 30 s. The likely cause, not confirmed, is that an edge that reads heartbeats late removes and
  penalises healthy heads; the benchmark has no spare phones to appoint. Raising the video load in steps did not
  help (875 heads, 1.86 Gbit/s, p99 60 to 79 ms, then one starved interval at 5.4 s): the edge was already 2 s
  behind at a tenth of the load, so the cost is in the 2,000 new connections, not the video. The penalty lasts
  60 s, so the warm-up now lasts 80 s instead of 20; that variant has not been run. It does not fix the edge,
  which should judge silence by when it last drained its sockets.

## On idle cores

[quiet-machine-timings.md](quiet-machine-timings.md) lists the runs. Plain TCP met the target unchanged, with a p99
of 15 ms. TLS, which every real deployment uses, gave 35 ms and up to 7,459 removals of healthy heads at the start.

| Change | Gain by itself |
|---|---|
| `InputLagMonitor`: heads are judged at the time up to which all I/O threads have read their sockets | Removals fall from 253 to 7,459 per start to 0, with the edge still 2 to 5 s behind. No change in delay. |
| BoringSSL instead of the JDK's TLS | p99 35.4 to 24.7 ms, 0.4 cores less, and a start-up delay of 0.25 s instead of 1.8 s or more. It adds 6 MB of native libraries. |
| ZGC (rejected) | None, although G1 pauses for 6 to 12 ms. |
| Four I/O threads instead of three (rejected, one run) | None. |
| No reply to any heartbeat, as a bound (rejected, one run) | 0.65 cores less, but no lower delay. |

Discarding all evidence while the edge lags, as after a pause, was the alternative to the first change. An edge
that lagged permanently would then never remove a dead head; now detection is late only by the lag.

**TLS still misses the 20 ms target, by 3 to 6 ms.** Neither more threads nor fewer small writes help, so the
remaining limit is not identified. The delay includes the load generator's decryption by the JDK, which was not
separated. Netty's epoll transport and AES-128 were not tried.

Two guesses above were wrong. Heartbeat replies cost CPU time, but not delay. And the 60 s penalty was not why
heads stayed away: the synthetic heads ignored dismissals and status requests, which real phones answer. The
warm-up is now 40 s.
