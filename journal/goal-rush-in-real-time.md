# The goal rush in real time

## Problem

`emulate` of goal-rush.json gave `full_share` 0.53 to 0.63 on 24 idle vCPUs, and no 1,000-phone run kept up.

Machine A has 32 vCPUs of a Zen 5 EPYC, with other work on half of them and other tenants on its host. Machine B is
a fresh virtual machine with 32 vCPUs of a Zen 3 EPYC. Runs were pinned with `taskset`. "Steal" is the total time
for which the vCPUs waited for the host. Unless stated, a row is one run on A and rows were not alternated, so
differences below about 300 ms of clip start mean nothing.

## Causes

A profile of `e5569f2` on 16 vCPUs, from 22 to 52 s:

| Part | Share of the phone process |
|---|---|
| Null space updates, from `getDeficit` | 21 % |
| Payload decoding | 21 % |
| Parking and waking threads | 11 % |
| SHA-256 | 7 % |
| The one thread that copied 1.3 million receptions a second into per-phone queues | 6 %, or 0.65 of its core on average |
| Garbage collection | 2 % |

The overload sustained itself. Late phones asked for repair, heads answered with recoded symbols, each of those
cost every incomplete phone a null space update, and the run lost 27,927 inputs and had 1,632 false takeovers.
Member threads were limited to 12, so more cores did not help. On 8 vCPUs the same commit did *better*
(`full_share` 0.996), which shows a threshold and not a lack of cores. The heap was a wrong guess: pauses were
10 to 30 ms, with one full collection of 155 ms.

A second cause appeared only afterwards, when a run that kept up still had a clip start of 2,260 ms. Replays get
the airtime that live video leaves, so 8 % fewer frames make them about 15 % slower. A trace of transmissions
showed turns that were up to 2 ms out of place. The medium stamped tower messages with the channel's time; when
it was late, they arrived sooner than the minimum delay, and a phone's clock bounds forget such a sample at only
0.1 ms per second.

## Changes

goal-rush.json, seed 1. Each row adds to the one above it.

| Change | vCPUs | `full_share` | Clip start p95, ms | Late receptions | Worst lag, ms | Phones' cores |
|---|---|---|---|---|---|---|
| `e5569f2` | 16 | 0.802 | 24,321 | 0.70 | 3,238 | 9.1 |
| Null space, reused arrays, delivery log (`61501af`) | 16 | 1 | 1,317 | 0.017 | 111 | 4.4 |
| `e5569f2` | 8 | 0.996 | 3,217 | 0.63 | 2,054 | 5.4 |
| The same three, 6 member threads | 8 | 0.9994 | 2,150 | 0.37 | 1,872 | 3.6 |
| 8 member threads | 8 | 1 | 1,996 | 0.31 | 1,475 | 3.8 |
| Threads steal overdue phones | 8 | 1 | 2,154 | 0.28 | 538 | 3.5 |
| No rank check before a first decode; smaller heap | 8 | 1 | 1,925 | 0.30 | 698 | 3.7 |

The first three were not separated in real time. The codec and content changes were timed by themselves in
`simulate`, on 38 s of goal-rush.json with one thread, all twelve runs at once. The histories are identical.

| Change | User CPU seconds, seeds 1 to 3 | Other effect |
|---|---|---|
| `e5569f2` | 303, 300, 289 | |
| Null space packed eight vectors to a word | 303, 295, 294 | The rank after each of 168 symbols: 0.35-0.38 ms against 1.9-2.8 |
| Reused arrays, shared joined segments | 283, 287, 297 | With the log, allocation fell from 1.5 to 0.4 GB/s |
| No rank check before a first decode | 277, 266, 281 | The check had succeeded in 95 % of attempts |

The null space thus matters only once repair has started to escalate, and most of the steady gain is the log's.

Radio timing, seed 3, 16 vCPUs, the first 46 or 48 s. The trace figures cover 28 to 34 s.

| Variant | Video frames per 2 s | Overlapping | Late sender timers | Clip start p95, ms |
|---|---|---|---|---|
| `simulate` | 4,530-4,619 | 0.013-0.027 | | 1,562 |
| 16 member threads, 8 sender threads | 4,175-4,268 | 0.038-0.045 | 0.059 | 2,238 |
| 60 sender threads | 4,067-4,201 | 0.040-0.048 | 0.055 | 2,447 |
| 60 sender threads, members under `SCHED_IDLE` | 4,506-4,572 | 0.058-0.078 | 0.015 | 2,209 |
| Wall-time tower stamps, 16 sender threads, `SCHED_IDLE` | 4,316-4,495 | 0.025-0.030 | 0.018 | 1,902 |
| Wall-time tower stamps, 16 sender and 12 member threads, **kept** | 4,318-4,435 | 0.019-0.029 | 0.033 | 1,943 |

The stamps cut `clock_error_p99_ms` from 1.4-1.8 to 0.31-0.37; `simulate` has 0.29. `SCHED_IDLE` needs `chrt`,
and had 8 % of late receptions against 3 %. On B, 12 member threads in place of 16 raised late receptions from
7 to 10 % and lowered late timers from 4.7 to 2.7 %.

With one process per phone, the phone now runs on its radio's thread, and the medium answers clock probes from
its sending threads. head-churn.json, seed 1, 16 vCPUs:

| Variant | Late receptions | Late frames to the medium | Phones' cores | `wait_p99_ms` |
|---|---|---|---|---|
| `e5569f2` | 0.029 | 0.048 | 6.1 | 578 |
| Polling every 4 ms | 0.064 | 0.057 | 6.8 | 610 |
| Both changes, and larger survivor spaces | 0.002 | 0.010 | 5.1 | 529 |

Pre-touched heaps and C2 for the servers' hashing and Base64 loops cut the publication of a 4 MB clip from
187-233 ms to 150-153 ms.

## What did not help

| Attempt | Result |
|---|---|
| A lower priority for phones that expect no video (`7c53a45`) | Clip start 2,291 against 1,925 ms and stalls 0.058 against 0.007, side by side on 8 vCPUs |
| Giving a late member each frame's reception time as the current time | Clip start 2,828, 2,601, 2,618 against 3,729, 3,113, 2,342 ms: no pass, and outputs could be backdated |
| Tables for 24 or 40 sources, groups of 4 or 6, C2 unrolling options | No gain beyond the noise on 8 or 16 threads |
| A Vector API prototype of the kernel, with its tables in L1 | 41 rows from 62 in 40-51 us with AVX-512 and 67-107 us with AVX2, against an estimated 85 us. It needs an incubator module and a second kernel. |
| Accepting a timer 5 ms late, not 1.5 ms, in `simulate` with 6 % of late timers injected | 3 % more frames and 30 % more collisions; clip start 1,391, 1,561, 1,945 against 1,505, 1,815, 1,821 ms |

## The limit

All 1,000 phones decode and hash all video on the air, at about 4 core-seconds per megabyte. The rush raises the
video from 0.5 to 1.1 MB/s for about 12 s. With frame handling and 1.3 cores for the medium and the servers, that is
8 to 9 cores, and 8 vCPUs had under 0.5 idle. In saturation, 34 % of the phone process is the payload kernel, which
is bound by L2 bandwidth ([codec-kernel.md](codec-kernel.md)), 17 % is SHA-256 and 10 % is elimination.

`kept_up` needs more than enough cores on average. All phones finish a generation or a segment together, which
is 0.3 to 0.6 core-seconds of work, and frames that arrive meanwhile are late after 20 ms.

## Results

These are all runs with the final driver, at `b841020`, `e5374e9` and `9c97536`. During many of them the hosts
were busy: A needed up to 1.8 times the CPU time for the same run. B's steal covers a whole batch. **Runs with
high steal fail, at any number of vCPUs.** Bold values miss a target.

| goal-rush.json | Seed | Steal, s | `full_share` | Clip start p95, ms | Stalls | `kept_up` |
|---|---|---|---|---|---|---|
| B, 32 vCPUs | 1 | 1,435 | 1 | **4,936** | **0.29** | false |
| | 2 | 826 | 1 | 1,760 | 0 | true |
| | 3 | 452 | 1 | 1,838 | 0.001 | true |
| B, 16 vCPUs | 1 | 1 | 1 | 1,569 | 0 | false |
| | 2 | 1 | 1 | 1,744 | 0 | false |
| | 3 | 3 | 1 | **2,013** | 0.001 | false |
| A, 16 vCPUs | 1 | 1 | 1 | 1,521 | 0 | true |
| | 1 | 64 | 1 | 1,406 | 0 | false |
| | 2 | 99 | 1 | **2,183** | **0.013** | false |
| | 1 | 314 | 1 | **15,209** | **0.34** | false |
| A, 8 vCPUs | 2 | 16 | **0.68** | **14,113** | **0.14** | false |
| | 1 | 110 | **0.29** | **45,935** | **0.16** | false |

On 16 and 32 vCPUs there was no violation, all clips completed, and `tower_copies` was 0.16 to 0.22. On 8 there were
violations. Before the wall-time stamps, B with 8 vCPUs gave `full_share` 0.998 and 0.990, with violations and clip
starts of 2,878 and 2,715 ms. `simulate` gives clip starts of 1,172, 1,444 and 1,556 ms for the three seeds.

| stand.json, 8 vCPUs | Steal, s | `full_share` | `wait_p99_ms` | Late receptions | Cores |
|---|---|---|---|---|---|
| B, seeds 1 to 3 | 1-3 | 1 | 442-464 | 0.44 | 4.5-4.7 |
| A, seed 2 | 21 | 1 | 735 | 0.50 | 6.2 |
| A, seed 1 | 88 | **0.69, violations** | none | 0.92 | 6.2 |

| head-churn.json, one process per phone, 16 vCPUs | Steal, s | `full_share` | `tower_copies` | `wait_p99_ms` |
|---|---|---|---|---|
| B, seeds 1, 2, 3, 5, 6, two runs at once | 452-1,435 | 1 | 1.06-1.12 | 733-1,368 |
| B, seed 4 | 1,435 | **0.959** | 1.21 | none |
| A, seeds 7, 9, 10 | 0-20 | 1 | 1.08-1.09 | 690-870 |
| A, seeds 8, 2, 1 | 119, 124, 326 | **0.74, 0.87, 0.06** | **1.52**, 1.30, **2.39** | none |

None of these twelve had a violation or kept up, and `failover_max_ms` was at most 500. The one run that kept up
with this design is in the table of changes, from before A's host became busy.

rejoin.json on 4 vCPUs of A passed and kept up in all 16 runs: seeds 1 to 12 at `2b9da49`, and 1 to 4 at `e5374e9`.
`recovered_share` and `full_share` were 1, and `tower_copies` 1.03 to 1.13. cluster.json, seeds 1 to 3, kept up with
`wait_p99_ms` 223 to 236 and 2.81 to 3.03 air bytes per source byte.

## Unseen seeds at 2220e8e

Both machines had 32 vCPUs and no other work. B's steal was 1 to 4 s per run; A's was not recorded. Every run had
`full_share` 1, complete clips and no violation.

| Machine | A | A | A | B | B | B | B | B | B |
|---|---|---|---|---|---|---|---|---|---|
| Seed | 101 | 102 | 103 | 104 | 105 | 106 | 107 | 108 | 109 |
| Clip start p95, ms | 1,561 | **2,682** | 1,296 | 1,529 | **2,071** | 1,790 | 1,368 | 1,248 | 1,328 |

Only seed 102 did not keep up, and only it had stalls (**0.13**). Seed 105 kept up and still missed, so the host does
not explain every miss: replays need more margin in airtime.

head-churn.json with one process per phone, seeds 101 to 103 on A, had `full_share` 1; one run kept up.

## After the replay changes

The cause was mostly the order and the start rule, not airtime; see [the start of replays](replay-start.md). Every run below had
`full_share` 1, complete clips and no violation. On B, old and new alternated, with two runs at once on 16 vCPUs each:

| Clip start p95 in ms, seed | 301 | 302 | 303 | 304 | 305 | 306 |
|---|---|---|---|---|---|---|
| `acb2122` | 1,732 | **2,421** | 1,347 | 1,591 | 1,547 | 1,778 |
| `07cece6`, no stalls | 1,059 | 1,095 | 686 | 843 | 759 | 780 |

These are all runs at `5e609e0`. Seeds 102 and 105 were repeated on A to separate the seed from the host.

| Machine, vCPUs | B, 32 | B, 32 | B, 32 | B, 32 | B, 32 | B, 32 | A, 16 | A, 16 | A, 18 shared by two |
|---|---|---|---|---|---|---|---|---|---|
| Seed | 1 | 102 | 105 | 401 | 402 | 403 | 102 | 105 | 404 |
| Steal, s | 7 | 817 | 383 | 131 | 36 | 1 | 261 | 261 | 57 |
| Clip start p95, ms | 561 | **17,254** | **7,877** | 1,232 | 1,024 | 782 | 868 | 909 | 1,024 |
| Stalls | 0 | 0 | **0.08** | 0 | 0 | 0 | 0 | 0 | 0 |

Beside the last run, `acb2122` gave 1,642 ms. High steal still fails. The old code once passed with 826 s of it, so the new
pause at a downlink lag may make replays more sensitive to a stalled host; that was not measured. The prototype, on 12 vCPUs
with 671 s of steal, gave 7,298 ms and two violations.
