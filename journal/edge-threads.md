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

## First decision

Batching stays: by itself it saves 0.7 cores. It showed no gain in delay, and the differences between the
collectors are within this machine's noise, so G1 stays too. **The throughput target is met over plain TCP; the 20 ms target
was not met in any run.** The later sections have the results on idle cores.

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

**At this point TLS still missed the target, by 3 to 6 ms.** Neither more threads nor fewer small writes helped, and the
remaining limit was not identified. The delay includes the load generator's decryption by the JDK, which was not
separated. Netty's epoll transport and AES-128 were not tried.

Two guesses above were wrong. Heartbeat replies cost CPU time, but not delay. And the 60 s penalty was not why
heads stayed away: the synthetic heads ignored dismissals and status requests, which real phones answer. The
warm-up is now 40 s.

## Where the delay was

Temporary probes recorded when each stripe left the state machine and when its system call returned. Together with
async-profiler and a per-core timeline from `perf record --sample-cpu`, they divided a burst at `e5569f2` like
this (development machine, Zen 5, load average 15 to 40):

| Part | Cost |
|---|---|
| Waiting for the state machine, whose 20 ms tick takes 2.5 ms | 2 to 6 ms at p99 |
| Striping on one thread, with two copies of each symbol per head | 15 ms per burst, 48 MB allocated |
| One write of 12 kB: kernel, BoringSSL, Netty's pipeline | About 10.5 + 3 + 4 us, so 12 ms per burst on three threads |
| G1 pauses, mostly inside bursts, where the allocation is | 7 to 12 ms, 1.5 times per second |
| Two I/O threads on one core while another core idles | Up to 40 ms for their heads |
| The load generator | 1 ms at p50 and 1 to 4 ms at p99 on eight cores; up to 10 ms on four |

The state machine and the I/O threads were equally slow, which is why no single earlier change had helped.

### Roofline

A C program that only writes 12 kB to each of 2,000 loopback sockets from four pinned threads needs 5.7 ms per burst
here (median; 7.6 at p90), or 10.5 us per write. Writes of 40 bytes cost 10.2 us: the cost is per cold socket, not per
byte. On loopback, the sender also runs the receiver's TCP input and wakes its thread, which is about 55 % of the
system call. AES-GCM adds 3.6 us per write in `openssl speed`, so the floor is about 7.5 ms.

## Sharing the writes

Measured on the idle 32-vCPU machine (Zen 3), with eight cores for the load and two benchmarks at a time. Each batch
had a new virtual machine, so only rows of one batch are comparable. Variants ran in rotation, with 10 s of warm-up
and three intervals of 10 s. Rejected variants were switches in scratch builds; `06a5ac2` is the last commit with
connections bound to threads.

Batch 1, with the old load generator. Half of its runs had 60 to 479 s of steal and gave 21 to 65 ms; these are the others:

| Edge | Runs | p99, ms | Handed off, p99 | Cores |
|---|---|---|---|---|
| The design of `e5569f2` | 1 | 27.8 to 40.2 | 30 to 34 | 2.6 |
| Shared source symbols, serialised on the I/O threads (`06a5ac2`), **kept** | 1 | 22.3 to 23.6 | 7 to 9 | 2.5 |
| Plus ZGC | 1 | 22.2 to 28.4 | 5 to 8 | 2.5 |
| Plus epoll, and no leak detection | 1 | 21.8 to 24.6 | 5 to 8 | 2.4 |
| The same with four I/O threads | 2 | 22.8 to 24.8 | 8 to 12 | 2.3 |
| The same with three, and G1 on huge pages | 2 | 19.8 to 26.9 | 4 to 6 | 2.4 |

No setting gets below 20 ms, because each I/O thread has 667 writes of about 27 us, and a fourth thread shares a core
with the state machine. Netty binds a connection to one thread, so the slowest thread ends the burst.

Now `SocketWriter` encrypts and writes on any thread, from two buffers per thread, and `WriteScheduler` keeps one
queue of connections for all threads. Netty still accepts, reads, runs handshakes and holds what a full socket refuses.
A connection that falls behind gets all its queued messages in one system call. Median (range) of all intervals:

| Edge, with the new load generator | Batch 2, four runs | Batch 3, a busier host, six runs |
|---|---|---|
| `06a5ac2` with ZGC | 23.2 (21.0 to 25.5) | |
| Shared queue, three I/O threads | 21.6 (18.8 to 25.3) | |
| Shared queue, four I/O threads | 18.3 (16.8 to 19.3) | 21.9 (19.3 to 27.6); one run did not start |
| Three, and the state machine's thread writes once it has striped, **kept** | 17.3 (16.0 to 18.7) | 19.1 (16.2 to 26.8) |
| The same with four | | 20.7 (17.3 to 25.3) |
| The kept design with G1 instead of ZGC (batch 3: on huge pages) | 18.3 (15.4 to 23.1) | 22.4 (17.6 to 33.9) |
| The kept design with the old load generator | 19.0 (18.4 to 23.4) | |

In batch 2 the kept design had written 99 % of the stripes 12.5 to 18 ms (median 13.5) after it began to stripe. Three
quarters of a write is now the kernel's time.

### The load generator

The faster edge overran the synthetic heads at the start, before the JIT had compiled the JDK's TLS. In such runs the
edge had written 99 % of the stripes within 60 to 160 ms, but the heads read them after 0.8 to 1.3 s, sent no heartbeats
meanwhile, and were rightly removed (117 to 1,885 per start in batch 2). The heads now use BoringSSL and ZGC; the old
generator's G1 paused for 6 to 12 ms every 2 s. The workload and the two timestamps are unchanged.

### Wrong guesses and failures

- AES-128 instead of AES-256: 3.49 against 3.43 GB/s in `openssl speed`, so it was not tried in the edge.
- Pinning threads to cores with `taskset` (one run each, loaded machine): no gain beyond the noise.
- Eight I/O threads: no gain, and 0.25 cores more than four.
- The parallel collector with a young generation of 1 GB: pauses of 14 to 65 ms.
- I expected the JDK's decryption to be a large part of the delay. With eight cores it is under 2 ms.
- The state machine's thread first helped after any 256 messages, which includes the replies to a backlog of
  heartbeats. With 15 % steal its input then lagged by 50 to 200 ms. It now helps only after 1 MiB. A write phase
  first ended after 15 ms, in the middle of a slow burst, and now ends after 30. Neither change was measured by itself.

## Result

The full benchmark, three runs each, on one Zen 3 virtual machine. Two edges and two receive-path benchmarks ran at a
time, the first two rows side by side; steal was 1 to 71 s per run. p99 in ms, median (range) of nine intervals:

| Edge | Old load generator | New load generator | Cores |
|---|---|---|---|
| `e5569f2` | 25.3 (21.0 to 28.4) | 25.3 (21.3 to 42.6) | 2.7 |
| Current | 19.6 (16.1 to 20.3) | 17.7 (15.1 to **24.7**) | 2.3 |
| `baseline` | | 31.8 (29.2 to 4,813) | 2.8 |
| Current, plain TCP | | 15.3 (13.0 to **10,019**) | 2.0 |

The C program needed 6.8 to 7.3 ms per burst on that machine. **The median meets the target, but the margin does not
cover a busy host:** four of the nine TLS intervals exceeded 20 ms, as did seven of 18 in batch 3 and none of 12 in
batch 2. On the loaded development machine, with four cores for the load, the p99 was 21 to 42 ms, and up to 256 ms
with 15 % steal.

The two extreme values come from runs at the same time, in which both edges slowed down together. In the plain one
(47, 64 and 10,019 ms), an eighth of the last interval's bytes was missing, which suggests that one of the generator's
eight threads stalled. That is not confirmed.

What is left on the edge's side is the 5 ms of striping, worth about 1 ms on four cores, and the wait for the tick.

## Back to Netty's public API

`SocketWriter` took the socket out of Netty's `unsafe()` and drove the TLS engine beside `SslHandler`. That served a
load that no edge has: a real sector carries about 100 Mbit/s. Now each message is one `writeAndFlush`, serialised on
the connection's I/O thread, with Netty's flush consolidation. `ba20818` is the last commit with the shared queue.

`benchmarks/run edge tls 0.1 60000 25` (125 heads, 100 Mbit/s), alternating runs of three intervals, on four cores
of a machine with a load average of 17 to 60 from other work. p99 in ms, range of each run:

| Edge | Run 1 | Run 2 | Run 3 | Cores |
|---|---|---|---|---|
| `SocketWriter` | 6.3 to 8.3 | 6.2 to 8.0 | 6.9 to 14.1 | 0.39 to 0.52 |
| Public API, **kept** | 5.6 to 8.4 | **27 to 38** | 7.5 to 13.7 | 0.52 to 0.61 |

In the slow run the load average rose to 60, the edge got only 0.27 cores, and 13 to 16 ms passed before it began to
stripe. Otherwise the delay is the same, for 0.1 cores more and 250 lines less.

With the same 100 Mbit/s spread over 2,000 heads, so in bursts of 24 MB, the public API is probably slower: 51 to
166 ms in one run, against 17 to 24 and 29 to 73 in two. The 2 Gbit/s case was not rerun; going by the tables above,
its p99 returns to about 23 ms on idle cores, which misses the old target of 20.

## The measured scheduler and leases

The benchmark had gone on printing figures for an edge that was stale and never decided a schedule. Its origin now sends
timelines and manifests and returns the edge's messages, and its heads send relay reports. So the new code also has more
to do than `6b7445c`. `benchmarks/run edge tls`, three alternating runs of three intervals on a 32-vCPU AMD EPYC virtual
machine; medians and ranges of the nine intervals:

| Sitting | Code | p99, ms | Cores |
|---|---|---|---|
| Beside the receive-path benchmark | `6b7445c` | 24 (18 to 37) | 2.6 |
| | After `8e38895` | 71 (46 to 341) | 3.0 |
| Alone | `6b7445c` | 17 (16 to 38) | 2.3 |
| | `ae08da5` | **40** (36 to 61) | 2.8 |

Before `a0ebb27` and `ae08da5`, the 20 ms tick took 36 % of the edge's thread with 200 blocks: 12 % rescanning the live
window, 7 % counting all clusters for each cluster, and 7 % the coordinator and its reports. A median per aggregate in
`HeadLinks` took 6 %. The target of 20 ms is still missed, and what remains has not been profiled. Stripes are paced since
`6590c5d`, which may be part of it.

## Optional frames

**The target of 20 ms is missed: `8e643286` has a p99 of 34 ms, against 46 for `81c4eb3`.** Before it, `634eae3b` had 297 ms.
Two costs had been added: paced optional frames, and a quadratic search in the coordinator.

The window code added optional frames, which the edge paced: one message per aggregate, whenever a head had a free turn
within 30 ms. One run on a loaded machine then gave 420 to 440 ms. `2aa486fd`, `d8354ba6` and `986573ac` removed streams,
hash maps, tasks and two quadratic scans; none was measured by itself. `1a3e8a69` left optional stripes out of the
p99, which hid their wait and made the figure incomparable. The main figure covers all stripes again.

### Measurements

`benchmarks/run edge tls` on an otherwise idle 32-vCPU AMD EPYC virtual machine. Each batch had a new machine and three
alternating runs per row, so only rows of one batch are comparable. Medians and ranges of nine intervals, all without
removals or disconnections:

| Batch | Code | p99, ms | Cores | Messages/s |
|---|---|---|---|---|
| 1 | `1f136812`, paced | 98 (86 to 133); without optional stripes 58 (49 to 95) | 3.4 | 264,000 |
| 1 | Quotas with their generation, and combined writes | 36 (33 to 47) | 2.7 | 147,000 |
| 2 | `81c4eb3` | 41 (39 to 72) | 3.0 | |
| 2 | Plus the carry-over and cached start times | 39 (32 to 64) | 2.8 | 147,000 |
| 3 | `81c4eb3` | 45 (39 to 64); p50 15.0 | 3.0 | |
| 3 | Plus a key layer's quota at the next tick: `f01c4931` before its rebase | 42 (35 to 54); p50 12.4 | 2.8 | 147,000 |
| 4 | `81c4eb3` | 46 (34 to 48) | 3.0 | |
| 4 | Paced, with combined writes, `68ea32ba` | **146** (128 to 174); without optional stripes 104 (93 to 128) | 3.3 | 261,000 |
| 5 | `81c4eb3` | 42 (36 to 47) | | |
| 5 | Paced, without combined writes, `634eae3b` | **297** (170 to 535) | | |
| 6 | `81c4eb3` | 41 (35 to 46); p50 12.3 | 2.8 | |
| 6 | Quotas, combined writes, the linear search and a shorter tick, `50fd4704` | 35 (30 to 40); p50 10.7 | 2.7 | 147,000 |
| 7 | `81c4eb3`; one run had 81 s of steal | 46 (39 to 62); p50 14.6 | 3.0 | |
| 7 | Plus fewer empty reviews, `8e643286`, **kept**; one run had 23 s of steal | 34 (29 to 47); p50 10.6 | 2.7 | 147,000 |
| 8 | `8e643286` | 35 (28 to 40); p50 10.3 | 2.6 | 147,000 |
| 8 | The same without combined writes | 44 (33 to 54); p50 14.4 | 2.9 | 147,000 |
| 8 | The same with combined writes, but always paced | 76 (71 to 81); without optional stripes 37 (32 to 43) | 3.3 | 264,000 |

By batch 8, the quotas by themselves gain 41 ms and 0.7 cores, mostly for optional stripes. Combined writes gain 9 ms and 0.25 cores.

- **Quotas with their generation.** Pacing made 138,000 messages per second and a third of the state machine's CPU
  time, and no faster code could have brought a paced stripe under 20 ms. Heads already send optional frames last,
  so in `f01c4931` the edge sends each head one quota and books no turn. It still paces where the tower supplies optional symbols or the
  budget is closed, as in a full bowl. The benchmark has neither case; there, optional stripes still wait for a turn.
  `5f3ce108`, one message per head and tick, would have kept the wait, and was dropped without a measurement.
- **Combined writes.** A connection keeps its messages until its I/O thread writes, and one task serves several
  connections. That replaces Netty's flush consolidation.
- **Cached start times.** The striper recomputes only the booked head's start. The history of one `cluster.json` seed
  was identical; the delay did not change measurably (47 and 47 ms in the batch of JVM settings below).
- **Linear search.** Since `88461db9`, each zone looked for its predecessor among all previous zones. With 400 zones that took
  21 % of the state machine's thread, in one pause every 200 ms. `f2ae85bf` uses an index by block. It was not timed by itself.
- **A shorter tick.** `50fd4704` and `d54fab69` skip rotations and reviews that can have no effect, remove streams and look-ups
  from heartbeats, share the suppliers of source symbols, and cache the blocks in range. They were not timed by themselves. Shortened
  runs of `head-churn`, `mute-heads-then-edge`, `stand` and `sparse-arena` have identical histories at `03ca1cf7` and `d54fab69`.

### What it costs on the air

Quotas change the histories. `cluster.json` for 30 s and `stand.json` for 24 s, with `--payload sample` and seeds from
7,101, on `1f136812`. Means, paced and then with the quotas of `f01c4931`; `full_share` was 1 in every run:

| Scenario, segments | Seeds | `wait_p99_ms` | `tower_copies` | Air bytes per source byte |
|---|---|---|---|---|
| `cluster`, 200 ms | 2 | 222, 221 | 1.102, 1.075 | 3.82, 4.09 |
| `cluster`, 2 s | 6 | 153, 149 | 1.070, 1.045 | 3.48, **3.89** |
| `stand`, 200 ms | 2 | 287, **299** | 0.244, 0.244 | 4.43, 4.32 |
| `stand`, 2 s | 2 | 199, 179 | 0.207, 0.205 | 3.78, 4.04 |

The same for `634eae3b` and `d54fab69`, with 2 s segments and seeds from 7,201:

| Scenario | Seeds | `wait_p99_ms` | `tower_copies` | Air bytes per source byte | Median battery per hour |
|---|---|---|---|---|---|
| `cluster` | 6 | 155, 149 | 1.070, 1.045 | 3.50, **3.93** | 1.38 %, 1.39 % |
| `stand` | 3 | 208, 191 | 0.206, 0.205 | 3.80, **4.03** | 1.47 %, 1.50 % |

The extra frames fill idle turns: a quota no longer lapses when the next generation arrives. No full-size venue was rerun.
The first version, on other scenarios: `three-streams` went from 552 to 431 ms at p99 but from 117 to 155 at p50 (two
seeds). On six seeds, `wide-cluster` (508, 496 ms) and `shadowed-members` (`full_share` 0.997, 0.999) stayed within their noise.

### Wrong guesses and failures

- The first version raised the p99 wait of `cluster` with 2 s segments from 155 to 171 ms (12 seeds). I blamed idle
  beacons that queued optional frames delay; ignoring those frames gave 172 (six seeds, where the two sides were 153 and
  168). Booking their turns gave 188, a quarter fewer frames 176, holding them until the head decodes 164, and moving a
  head's unsent quota to the newest generation 163. Unsent frames used to carry over to the next generation, whose window they then
  spanned. `f01c4931` estimates them and does the same: 162 on 12 seeds.
- A key layer's quota left before its dependent layer arrived, so heads coded wide windows under the key layer's name, which
  `HeadRoleTest` caught. In `f01c4931` that quota waits for the tick. This also removed the rest of the longer wait.
- I blamed combined writes for the rise from 98 to 146 ms, although those figures come from different batches and `88461db9` lies between
  them. `4f935a92` reverted them without a profile, and the next measurement was 297 ms.
- `4d6e5f7a` removed the quotas for an untraced failure of `RenditionSimulationTest`: with the fault at 13.1 s, one group had renditions 0 and 4.
  That occurs only on the quotas' original base, not on `f01c4931`. Of 40 phones, 32 played segment 7 whole in rendition 0, two played its
  key layer, five skipped it, and one played the lowest rendition at the deadline, which is the phones' fallback. The test had inferred
  the edges' choice from what phones played. Since `d0ce6d68` it reads the stripes, which have one rendition per segment in that
  run too, and counts a fallback as a lost group.
- With quotas, `MatchDayTest`'s sample with heavy loss had a `motion_share` of 0.713, above its limit of 0.7. On 24 seeds, the limit failed 9 times
  with pacing (mean 0.667) and 10 times with quotas (0.660). It assumed 15 fixed heads, but 26 to 30 of the 30 phones serve in turn.
  Since `18caa398` the test counts the members that get top-ups within a second: 2 to 4 on those seeds, and 14 to 19 without the
  sample filter. Its limit on motion is now 0.9; without the filter, motion is 0.97 to 1.
- JVM settings, three edges at a time on a busy host (up to 367 s of steal per run), median p99: ZGC 47, four I/O threads 48,
  a heap of 3 GB 45, G1 on huge pages 46, Shenandoah on huge pages 48. None was kept.
- Settings on `d54fab69`, two edges at a time, with two to four runs of two intervals each: unchanged 36 (29 to 43), four I/O threads 33 (29 to 39),
  Netty's pooled allocator without leak detection 40 (31 to 44), both 35 (31 to 41), a heap of 3 GB 33 (32 to 37), G1 on huge pages 32 (30 to 36).
  Every median lies within the unchanged range, so none was kept. A round with 184 s of steal (42 to 54 ms) is left out, and one run
  with the larger heap printed no interval, for an unknown reason.

### What remains

async-profiler on `50fd4704`, with the load on the same four cores of a busy machine. The I/O threads took three times the CPU time of
the state machine's thread, which divides as follows:

| Part | Share |
|---|---|
| The 20 ms tick, over half of it leases | 30 % |
| Heartbeats and reports | 23 % |
| Selecting, and waking the I/O threads | 16 % |
| Striping | 15 % |
| The coordinator | 9 % |

In batch 7 the wait before striping is 10 ms (5 to 17) at p99, so most of the delay follows it. Each generation and each timeline needs
2,000 writes, beside 40,000 heartbeat replies per second. With connections bound to three I/O threads, [sharing the writes](#sharing-the-writes)
measured about 23 ms without timelines. So 20 ms probably needs both the shared write queue and a shorter wait, with the coordinator
on another thread or the clusters divided among threads. Neither was tried here, nor was sending timelines with the heartbeat replies.

A head that broadcasts a generation's record gets it again with its optional quota, because `Striper.sendShare` notes a record only if
it is not broadcast. Removing that copy changes histories, and was not measured.
