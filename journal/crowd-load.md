# A crowd on real servers

## Problem

Every figure for a whole crowd came from virtual time, where a server's work takes no time. The targets for real processes are
100,000 sessions with a p99 of 20 ms from the origin to a block's first stripe on 24 cores, no block without stripes for 1 s and one
move per phone and fault, and 40,000 cuts in 5 s. **None has been run at full size, and the small runs below miss most of them.**

## The generator

`benchmarks/run crowd`, `crowd-faults` and `fan-rush` start three replicas, two edges per sector, four cameras and worker processes
of up to 8,000 phones. The audience is 70, 15, 10 and 5 % per camera.

- **Light phones.** A whole `Phone` needs a radio and decodes video, and the client's link has two threads per connection. A light phone
  has the production `EdgeSelector` and messages. Its status, heartbeat and delivery reports and its connection's backoff copy the production
  intervals, and must follow when those change. One object per block replaces the radio. There are no deputies, top-ups or replays.
- **One history.** Workers write events with wall-clock times to their standard output, and `HistoryChecker` derives every figure but CPU time from them.
  It holds enrolments, moves, first stripes, manifests, cuts and acknowledgements, but not single heartbeats. Only `Deployment` knows the hosts;
  several hosts need a remote command there, and synchronised clocks.
- **Verification.** A head gets a part of each generation, so a worker pools its heads' symbols, decodes against the signed hash, and encodes
  every symbol again. Manifests must have a camera's hash, and every acknowledged segment is downloaded at the end.
- **Partitions on loopback.** Each server runs in its own group. One nftables rule collects that group's flows, and others drop them on input.

### Wrong guesses

- The first verifier reported 53 % of the symbols as wrong. They were window symbols, which span earlier generations. It now rebuilds each window.
- Symbols of a generation that the edges supplied only in part stay unverified: 1 to 2 % in the steady state, and up to 24 % of a run with flapping.
  The benchmark counts more than 10 % as a miss. Solving window symbols jointly would lower that.
- The generator first reported its own lag as up to 35 s, and I blamed certificate validation. The probe was a task at a fixed rate, which accumulates
  its delays on a busy loop. With a fixed delay, the p99 is 6 ms in the steady state and 1.7 s during enrolment. Validation stays off; its cost was not measured.

## Measurements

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

### Kept: the input queue

`InputQueue` passes phones' messages to the loop in batches of 128, and the origin's sockets and the tick run in between. That removes cause 1 and changes no
simulated history. Its test shows the order. Its gain under load was not measured by itself. An edge without CPU time still becomes stale.

### Not kept: the gradual return

The commit "Return blocks to a restarted edge one at a time", which the next one reverts, changes `EdgeSelector` for the other causes:

- After more than 1 s away, a block returns 300 ms later for each earlier block of the same edge. A phone that left by mistake returns at once,
  and one whose backup is silent or stale does not wait.
- An answer that is 200 ms slower than the own edge's causes no return, and suspends the countdown.
- A redirected phone that has not recently heard the new edge gives it 3 s.

Its `EdgeReturnTest` gives each handshake a cost in virtual time. Some of 120 phones moved three times before, and each exactly once afterwards.
`EdgeFailoverTest` and `StaleServerTest` passed; the rest of the protocol's tests ran only in part, and the emulator's not at all. One paired seed, 8801, before and after:

| Scenario | `full_share` | `false_takeovers` | Slowest failover, ms |
|---|---|---|---|
| `head-and-server-faults`, `origin-link-cuts` | Identical histories | | |
| Eight blocks, one edge down for 7 s | 1, 1 | 1, 1 | |
| `edge-flapping` | 0.321, 0.322 | 35, 34 | |
| `congested-edge-crash` | 0.572, 0.598 | 21, 26 | 439, **4,215** |

That scenario also [misses without the change](bugs/bug-k1-congested-edge-change.md) on some seeds, but by far less. The 3 s wait, on a tower that queues for seconds,
is the suspect. It was not traced, so the change was reverted.

## Next steps

1. Trace that failover. Try the wait for members only, so that standbys never have it.
2. The gradual return does nothing for enrolment: a member that leaves a busy edge returns within the second, again and again. Members have no deadline
   of 1 s, so they could use a longer timeout, and back off after each return.
3. Handshakes share the I/O threads with heads' heartbeats. Members that have not noticed a short outage all reconnect within a second, with their delivery reports.
   Give handshakes their own threads.
4. Run all three benchmarks at full size on an idle machine.
