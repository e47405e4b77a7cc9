# A crowd on real servers

## Problem

Every figure for a whole crowd came from virtual time, where a server's work takes no time. The targets for real processes are
100,000 sessions with a p99 of 20 ms from the origin to a block's first stripe on 24 cores, no block without stripes for 1 s and one
move per phone and fault, and 40,000 cuts in 5 s. **Servers and generator fit on 32 cores up to about 40,000 sessions; [this section](#on-32-idle-cores) has those runs.**

## The generator

`benchmarks/run crowd`, `crowd-faults` and `fan-rush` start three replicas, two edges per sector, four cameras and worker processes
of up to 8,000 phones. The audience is 70, 15, 10 and 5 % per camera.

- **Light phones.** A whole `Phone` needs a radio and decodes video, and the client's link has two threads per connection. A light phone
  has the production `EdgeSelector` and messages. Its status, heartbeat and delivery reports and its connection's backoff copy the production
  intervals, and must follow when those change. One object per block replaces the radio. There are no deputies, top-ups or replays.
- **One history.** Workers write events with wall-clock times to files, and `HistoryChecker` derives every figure from them.
  It holds enrolments, moves, first stripes, manifests, cuts and acknowledgements, but not single heartbeats. [Several hosts](crowd-on-several-hosts.md) use the same commands.
- **Verification.** A head gets a part of each generation, so a worker pools its heads' symbols, decodes against the signed hash, and encodes
  every symbol again. Manifests must have a camera's hash, and every acknowledged segment is downloaded at the end.
- **Partitions on loopback.** Each server runs in its own group. One nftables rule collects that group's flows, and others drop them on input.

### Wrong guesses

- The first verifier reported 53 % of the symbols as wrong. They were window symbols, which span earlier generations. It now rebuilds each window.
- Symbols of a generation that the edges supplied only in part stay unverified: 1 to 2 % in the steady state, and up to 24 % of a run with flapping.
  The benchmark counts more than 10 % as a miss. Solving window symbols jointly would lower that.
- The generator first reported its own lag as up to 35 s, and I blamed certificate validation. The probe was a task at a fixed rate, which accumulates
  its delays on a busy loop. With a fixed delay, the p99 is 6 ms in the steady state and 1.7 s during enrolment. Validation stays off; its cost was not measured.

## First measurements

Servers and generator shared 4 cores of a 32-core machine with a load average of 50 to 130 from other work, partly on the same cores.
**CPU time is the more reliable figure, and even that rose by half with the load. Delays and moves show the machine as much as the servers.**
Each run is listed; all have one sector, five heads per block, no wrong record and no lost acknowledgement. Since the verifier's fix, no symbol was wrong.

| Phones | Runs | Cores: origins | Both edges | Generator | First stripe p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 2,000 | 5 | 0.40 to 0.62 | 0.64 to 1.01 | 0.32 to 0.60 | 6.6, 7.0, 8.4, 16, 35 | 16, 28, 28, 81, 1,711 |
| 5,000 | 2; CPU from one, partly with the profiler | 0.46 | 1.22 | 0.66 | 5.1, 7.5 | 17, 23 |

Two of the runs with 2,000 phones had the gradual return described below, and three the input queue. The run with 1,711 ms was still flapping.

| Figure | Measured | Roofline |
|---|---|---|
| Edge CPU per session | 240 us/s at 5,000. From 2,000 (0.74 cores) to 5,000, 160 us/s more per session | The edges made 5.9 writes and 5.5 reads per session and second. At the 10.5 us of a [bare loopback write](edge-threads.md#roofline-1) for each, at most 120 us/s; the writes alone are 62 |
| Servers for 100,000, **extrapolated** | 16 cores for sessions, 4 for twenty edges' fixed work, and the origins' fan-out | 6 to 12 cores of system calls |
| Origin to first stripe | p50 5 to 8 ms in the quieter runs | About 1 ms: 125 writes per edge and generation |
| Enrolment; phones start within 10 s | 16 to 47 s for 2,000, 33 and 45 s for 5,000 | 10 s |
| Longest stripe gap: leader killed, paused, cut off | 700, 597, 645 ms, one run | One election |

### Profile of an edge

async-profiler for 15 s, with 2,500 of the 5,000 phones on the edge. Shares of the process's CPU time:

| Part | Share |
|---|---|
| I/O threads: writing, reading, selecting | 20, 17, 9 % |
| State machine: the 20 ms tick; of that, updating heads | 14 %; 6 % |
| State machine: the origin's messages, mostly striping | 11 % |
| State machine: phones' messages | 7 % |
| Encoding window symbols, within the tick and striping | 6 % |
| JIT compiler, collector | 5, 4 % |

The state machine's thread takes 41 %, so it would saturate at about 10,000 phones: a sector of the default size, after one edge has failed.
Handling a message costs a sixth of moving it and its answer. Fewer and larger control messages are therefore the next step, not faster handlers.

### The fan rush

Each cut is a new TLS connection to the first replica, as in the player. One run each, with code that the origins had not compiled yet:

| Cuts in 5 s | Saved | p99 of those, ms | Publication lag p99, ms | Origins' cores, before and during |
|---|---|---|---|---|
| 1,000 | 756; the others got 503, for a reason that was not traced | 1,504 | 897 | 0.60, 2.22 |
| 2,000 | 1,352 | 6,810 | 2,107 | 0.60, 2.07 |

The first row is at least 8 ms of CPU time per cut, so 40,000 in 5 s would need 64 cores on this route. Over the edge session, a cut would be one more message
and its answer: about 21 us, or 0.2 cores.

## Flapping

With 2,000 phones, a fault of edge 0 should move 1,000 phones once. Moves, most moves of one phone, and the longest stripe gap in ms:

| Step | Unchanged, load 50 to 130 | Unchanged, load 110 to 120 | Both changes, load 85 to 110 | Both changes, beside simulations on the same cores |
|---|---|---|---|---|
| Enrolment and warm-up | | 33,930 | 25,789 | 460 |
| Killed | 1,000; 1; 585 | 1,000; 1; 597 | 912; 1; 624 | 998; 1; 624 |
| Restarted | 1,936; **5**; **1,496** | 12,290; **12**; **1,836** | 1,494; **7**; 612 | 707; **3**; **1,508** |
| Paused | 1,000; 1; 484 | 996; 1; 666 | 1,000; 1; 487 | 101; 1; **1,170** |
| Resumed | 1,000; 1; 289 | 16,716; **17**; 987 | 1,000; 1; 351 | 7,953; **12**; **4,433** |
| Cut off | 924; 1; 501 | 999; 1; 636 | 828; 1; 520 | 931; 1; **1,673** |
| Reconnected | 984; **3**; 551 | 8,015; **8**; **3,285** | 958; **2**; 378 | 7,318; **10**; **2,535** |

The outer columns had the generator that validated certificates. The spread between equal builds is as large as any gain, so these runs show
that phones flap, and not that either change cures it. Leaving a failed edge takes one move; returning and enrolling do not. The code has four causes:

1. Phones' messages were tasks on the edge's loop, which runs tasks for up to 1 s before it polls the origin's sockets again. A backlog made the edge stale.
2. All heads return at the first fresh answer, and redirect their blocks. The handshakes silence the edge, so the heads leave again.
3. A redirected member leaves after 200 ms of silence, which is less than its handshake may take.
4. Any fresh answer of the preferred edge makes a phone return, however late it is.

[Phones at a busy edge](edge-selection.md) has the fixes, and the options that failed.

## On 32 idle cores

`benchmarks/run crowd` and `crowd-faults` on a 32-vCPU AMD EPYC virtual machine, with sectors of 10,000 phones. Each row is one run. The allocator and the supply changed between the rows too, so they do not isolate a change.

| Phones | Commit | Cores: origins | Edges | Generator | Enrolment, s | Moves in it | First stripe p50, ms | p99, ms |
|---|---|---|---|---|---|---|---|---|
| 40,000 | cf873cdd | 1.1 | 14.5 | 9.3 | 60 | 153,328 | 18.7 | 71 |
| 40,000 | Edge selection, subscriptions, handshake threads, and smaller thread pools | 0.9 | 12.2 | 8.6 | 24 | 12,128 | 12.3 | 28 |
| 100,000 | The same | 0.8 | 20.1 | 10.5 | Incomplete after 120 | 181,715 | 1,589 | 7,133 |
| 40,000 | d9c6bdcd: also paced polling and deferred symbols | 0.9 | 11.3 | 7.6 | 28 | 21,884 | 9.9 | 22 |
| 60,000 | The same, with 111 s of steal | 1.0 | 15.8 | 10.5 | 84 | 115,144 | 28 | 134 |
| 30,000 | ec97b430 | 0.9 | 9.3 | 5.7 | 19 | 2,626 | 9.3 | 34 |
| 40,000 | ec97b430 | 1.1 | 10.6 | 6.8 | 25 | 17,048 | 12.1 | 45 |

No run met the p99 of 20 ms. None had a wrong symbol, a wrong record or a lost acknowledgement, but 5 to 35 % of the symbols stayed unverified, where the limit is 10.
The run of d9c6bdcd with 40,000 phones had one block without stripes for 1.4 s in the steady state, which was not traced.

**100,000 sessions do not fit.** At 40,000, a session costs the edges 280 us/s and the generator 190, which extrapolates to 28 and 19 cores. The servers alone would miss the limit of 24.

### Roofline

A session causes about 5.9 writes and 5.5 reads a second. In a profile, a write takes 8.8 us, of which the kernel has 4.3, and a read with its share of the poll 7.6. For 100,000 sessions that is 9.4 cores.
Coded symbols add 4.5, and the rest of the state machine 7.5. The kernel's part alone is about 3.6. A faster transport can therefore gain little; the messages must become fewer.

| Change | Gain | Cost |
|---|---|---|
| `PacedIoHandler` polls busy sockets once a millisecond, and runs writes at once | With the next row, at 40,000: the I/O threads stay at 7.0 cores although they now encode. The generator's fall from 7.2 to 6.3. | A phone's message waits up to 1 ms |
| `DeferredSymbols` moves the encoding to the I/O threads | The loops fall from 4.3 to 3.2 cores. Encoding was 38 % of a loop that needed 1.2 cores for a whole sector. | None in simulations, whose histories are identical |
| Handshakes on their own threads, plans in the background | Not measured alone | A channel changes its thread once |
| The generator offers only X25519, as the JDK does | A handshake costs an edge 0.22 ms instead of 0.39 | Phones with a post-quantum key exchange cost the 0.39 |

Most of the enrolment's CPU time is compilation in 14 or more cold processes, which separate machines would not share. On three cores it took over half of the machine for two minutes.

### Faults

`crowd-faults 40000` at ec97b430, one run. The failed edge has 5,000 phones. Longest stripe gap in ms, moves, and most moves of one phone:

| Server | Killed | Restarted | Paused | Resumed | Cut off | Reconnected |
|---|---|---|---|---|---|---|
| Leader | 875; 60; **2** | 229; 6; **2** | 927; 108; **2** | 231; 3; **2** | **1,059**; 18,605; **3** | 346; 493; 1 |
| Edge | 604; 4,975; 1 | 426; 5,214; **3** | 577; 5,006; **2** | 354; 5,000; 1 | 521; 4,768; 1 | 375; 4,958; **3** |

An edge's faults move about as many phones as it has, but a few move up to three times. The moves after the leader was cut off were not traced; edges that become fresh at different times would cause them.

## The delay of the first stripe

Three alternating runs of `benchmarks/run crowd 40000` for each commit, on an otherwise idle 32-vCPU AMD EPYC virtual machine. The first run of 98d618df had 65 s of steal.

| | 98d618df | 058bcb16 |
|---|---|---|
| First stripe p50, ms | 31.5, 10.6, 8.9 | 6.75, 6.75, 6.5 |
| p99, ms | 55.6, 23.8, 20.8 | 20.5, 20.5, 26.0 |
| p99 without optional stripes | Not recorded | 19.25, 19.75, 17.75 |
| Cores of the servers | 13.3, 11.8, 11.1 | 12.2, 11.9, 11.0 |
| Cores of the generator | 8.3, 7.1, 7.0 | 7.9, 7.8, 7.0 |
| Enrolment, s; moves in it | 31, 24, 22; 10,636 to 28,988 | 26, 24, 19; 9,426 to 18,872 |

**The p99 still misses 20 ms, and the CPU time did not fall.** The new build measured from 60 s after the start, and the old one from 52 to 61 s. A fourth run of the new one, before its rush, had a p99 of 46 ms.

- The leader queued a generation for its I/O threads, but woke them only after it had encrypted and replicated all six renditions. It now wakes them at once. This is the only change on that path, and so the likely cause of the lower p50.
- Turning off Netty's leak sampling, and one TLS record per event of a light phone, gained nothing that these runs can show.
- Two more tries, each on one of two equally loaded edges with 1,500 phones, in cores: writes that wait for the poll's interval 0.511 against 0.507, and Netty's pooled allocator 0.524 against 0.539. Neither was kept.
- With 8,000 phones the p99 was 75 ms at a p90 of 12, in every second. I first suspected pauses. The tail ends at one segment's duration, which fits optional symbols: an edge holds them back for free turns, under the newest generation's name. The report now also prints the p99 without them.

A profile of an edge with 4,000 phones, in thousandths of a core, of 819 in all:

| Part | Time | Of that |
|---|---|---|
| I/O threads: writing | 260 | Window symbols 96, the system call 89, TLS 44 |
| I/O threads: reading and polling | 184 | TLS 36, the system call 27, polling 30, sleeping 28 |
| State machine | 238 | Phones' messages 62, heads 40, striping 36, delivery samples 23 |
| Compiler and collector | 86 | |

System calls and the cipher are 185, and the symbols 96, so the roofline for these messages is a third of the time. No other part exceeds a tenth.
The delivery samples are taken in one go every 200 ms, so about 3 % of the generations wait for them. With arrays instead of boxed counts, those of 5,000 phones take 1.4 to 2.1 ms instead of 4.9 to 5.5,
in three alternating runs of a loop with cold caches and equal results. That came after the runs above, and its effect on the p99 is not measured.
A session cost 200 us/s in that run, and 275 with 40,000 phones. The difference was not traced.

## Next steps

1. Fewer messages. Heads' heartbeats with their answers are a third of all system calls, and members' delivery reports a twelfth. Neither was batched: both intervals belong to the failover and the rate control.
2. Encode a tick's window symbols together. `Encoder.writePayloads` shares its tables between rows, but needs the symbols of several clusters.
3. A redirected phone can find its old connection in TCP's retransmission backoff after a partition, leave after 230 ms, and return: 2 of 1,000 moved three times. Off duty, it could wait as it does for a handshake.
4. With too few cores the enrolment does not degrade, but collapses: a run of 40,000 with 1,078 s of steal never enrolled all, and had gaps of 24 s. [Three of its causes](edge-selection.md#collapse-of-a-cold-enrolment) have changes, and [so have the others](enrolment-admission.md).
