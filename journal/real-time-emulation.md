# Real-time emulation

## Problem

Heads have turns of 1 to 4 ms and align them on receive times. In real time, 1,000 phones must also
decode 4 Gbit/s between them on 8 cores, and they all finish each generation at the same moment.

All figures come from a 32-vCPU AMD EPYC virtual machine that had other work (load average 25 to
260), with the run pinned to 4, 8 or 10 vCPUs. Each row is one run, and the protocol changed between
rows, so small differences mean nothing. Old and new were not timed alternately.

[goal-rush-in-real-time.md](goal-rush-in-real-time.md) later replaced the per-phone inboxes and the shared queue.

## Structure

- **Harness in the medium.** A separate coordinator would have needed every measurement sent
  between processes. With the harness, the channel and the tower on one thread, the virtual-time
  code is reused unchanged. That thread uses about 0.25 cores for 1,000 phones.
- **Timestamps at both ends.** The sender stamps a frame, the channel runs 0.5 ms late, and the
  phone gets the true receive time beside the current time. In cluster.json, 0.4 to 0.9 % of frames
  still arrive too late for their time. Running phones on a logical clock would have hidden lag
  from the results, so it was not built.
- **Queue length.** The medium confirms a transmission about 1.5 ms after it starts, which is two
  frames. Counting unconfirmed frames would shorten every turn, so the radio extrapolates.
- **Lost hosts** become a `cut` dated to their last report. Dating it to the detection would turn
  the 2 s between into missing outcomes. The first version marked a restarted host's phones online
  before their JVM was up, which gave 39 violations; it now waits for the first report. Head
  replacements before the detection can still count as `false_takeovers` (36 in `scripts/test-hosts`).

## stand.json on 8 cores

Runs of 22 to 42 s, except the last (60 s).

| Change | Collector | `full_share` | `false_takeovers` |
|---|---|---|---|
| Six fixed loops, one more for phones that send | ZGC | 0.005 | 2,556 |
| Four sender loops; the run gets priority over other work | G1 | 0.57 | 964 |
| Any tower message drains the whole inbox on a sender loop | ZGC | 0.003 | 1,178 |
| Same | Parallel | 0.67 | 187 |
| Tower messages overtake frames; only heads stay on sender loops; edges are connected before time 0; C1 for servers | Parallel | not scored | 4 |
| Timers and tasks in one FIFO | Parallel | 0.93 | 208 |
| Same | Shenandoah | 0.13 | 298 |
| Same | ZGC | 0.09 | 422 |
| Threads share one queue | Parallel | 0.98 | 42 |
| Warm-up on six clusters; uncommon traps disabled (reverted) | Parallel | 0.97 | 46 |
| One C2 thread in the medium and in the phone process | Parallel | **1.0** | 1 |

The last run used 5.7 cores (phones 4.6, medium 0.7) and 7.5 GiB, with `wait_p99_ms` 608 and
`tower_copies` 0.161. Its report still says `kept_up: false`: 57 % of receptions waited over 20 ms
behind other phones' decoding, and `collision_share` was 0.086 against about 0.02 in virtual time.

Wrong guesses:

- A low-pause collector seemed necessary. Near saturation, throughput mattered more: Parallel's
  25 to 55 ms pauses every 2 s are shorter than the protocol's timeouts. Other load was also higher
  during the Shenandoah and ZGC runs.
- Running due timers before tasks starved some phones for 16 s.
- The 3 to 6 s backlog at the start looked like deoptimisation. Per-thread CPU times showed C2
  threads using 4 of the 8 cores, ahead of the low-priority member threads. A warm-up by simulation
  does not cover the socket paths.

In the phone process, decoding takes about 40 % of the time, JVM stubs (hashing, copying) 22 %, and
the per-phone inboxes about 9 %.

## One process per phone

| Compilers | Scenario, cores | `full_share` | Phones' cores |
|---|---|---|---|
| C1 and C2 | cluster, 8 | 0 | 7.2 |
| C1 only; receptions batched for 3 ms | head-churn, 10 | 0.16 | 6.3 |
| C2 only for decoding and hashing; batched | head-churn, 10 | 0.81 | 6.5 |

The last run had no violation and `failover_max_ms` 326, and used 13 GiB. It misses the 0.999 target:
a hundred JVMs did not fit in 10 contended cores. Batching was not measured by itself.

## Agreement with virtual time

cluster.json, `simulate` / `emulate` on 4 cores. `full_share` was 1 in all six runs.

| Seed | Air bytes per source byte | `wait_p99_ms` | `collision_share` |
|---|---|---|---|
| 1 | 3.00 / 2.74 | 218 / 230 | 0.002 / 0.008 |
| 2 | 2.89 / 2.71 | 212 / **371** | 0.003 / 0.009 |
| 3 | 2.89 / 2.91 | 209 / 246 | 0.002 / 0.017 |

Seed 2 misses the 50 ms bound; two of its cores were shared with a 100-process run. The median wait
is about 50 ms longer in real time, where decoding, hashing and fsync take time.

rejoin.json gave `full_share` 1 but `recovered_share` 0.944, and so 25 durability violations: wiped
phones received one segment per 2.3 s and had not finished when the run ended. In virtual time,
recovery took 39 of the 61 s available.

goal-rush.json did not fit in 8 contended cores: 6.8 cores on average, a backlog of up to 6 s,
`full_share` 0.892 with playout violations, `clip_start_p95_ms` 15,610 and `clip_complete_share` 1.
Violations began at segment 3, before any clip, so the start-up backlog still returns under load.
