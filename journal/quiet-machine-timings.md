# Timings on an idle machine

## Problem

The development machine had load averages of 20 to 260, so its wall-clock figures described other work as
much as GaReplay. One process per phone had never passed there, and the edge's p99 could not be measured.

## Hardware and method

A fresh virtual machine for each batch: 32 vCPUs of an AMD EPYC without AVX-512, Debian 12, OpenJDK 17. It ran
only these benchmarks, but its host had other tenants. "Steal" is the total time for which the vCPUs waited
for the host; it was 1 to 15 s per run unless stated. Runs were pinned with `taskset` where they shared the
machine. No run was discarded. The old commit is `fbf4d87`; each table names the new one.

| Batch | Runs | Order |
|---|---|---|
| A | One process per phone, alone; then both edge modes, codec, receive path and `simulate` together | Old commit only |
| B | Two TLS edges, `emulate` and `simulate` together | Old and new alternately |
| C | head-churn.json, alone | Old and new alternately |
| D | Six rejoin.json runs, codec and receive path together (**steal 274 s**); then one process per phone, alone; then two edges together | New commit only, except rejoin.json |
| E | goal-rush.json, codec and receive path together | New commit only |

Figures from different batches were not timed alternately, so small differences between them mean nothing.

## One process per phone

`./gareplay emulate SCENARIO --phones-per-process 1` on 32 vCPUs. No run had a violation.

| cluster.json | Seed | `full_share` | `tower_copies` | `collision_share` | `control_airtime_share` | `wait_p99_ms` |
|---|---|---|---|---|---|---|
| Target | | 0.999 | 1.1 | 0.05 | 0.03 | |
| `fbf4d87`, steal 22 s | 1 | **0.962** | **1.166** | 0.030 | 0.009 | none |
| `fbf4d87` | 1 | 1 | 1.042 | 0.014 | 0.008 | 477 |
| `fbf4d87` | 1 | 1 | 1.071 | 0.018 | 0.008 | 640 |
| `748af7c` | 1 | 1 | 1.024 | 0.010 | 0.008 | 459 |
| `748af7c` | 2 | 1 | 1.024 | 0.012 | 0.008 | 531 |
| `748af7c` | 3 | 1 | 1.024 | 0.010 | 0.007 | 637 |

In the failed run, 94 phones played one segment key-only, at 8 s, and receptions waited up to 369 ms for a core.

| head-churn.json | Seed | `full_share` | `tower_copies` | `failover_p50_ms` | `failover_max_ms` | `wait_p99_ms` |
|---|---|---|---|---|---|---|
| Target | | 0.999 | 1.3 | 300 | 1000 | 600 |
| `fbf4d87`, steal 54 s | 1 | 1 | 1.114 | 184 | 248 | **644** |
| `fbf4d87` | 2 | 1 | 1.053 | 186 | 263 | 539 |
| `fbf4d87` | 3 | 1 | 1.074 | 195 | 219 | 595 |
| `51ff50a` | 1 | 1 | 1.058 | 194 | 229 | 574 |
| `51ff50a` | 2 | 1 | 1.055 | 183 | 254 | 552 |
| `51ff50a` | 3 | 1 | 1.061 | 196 | 240 | 551 |

All twelve reports say `kept_up: false`. The phones average only 5 to 8 cores, but a hundred JVMs receive and
decode at the same moments. On cluster.json the p99 wait is two to three times that of shared processes.

## Agreement of the drivers

cluster.json: `simulate` on one core / `emulate` with default processes on six. All runs had `full_share` 1 and
no violation, and `emulate` kept up. The bounds, 10 % for air bytes and 20 % or 50 ms for the wait, hold.

| Commit | Seed | Air bytes per source byte | `wait_p99_ms` | `collision_share` | `simulate` of 60 s |
|---|---|---|---|---|---|
| `fbf4d87`, steal 198 s | 1 | 2.86 / 2.64 | 213 / 254 | 0.004 / **0.055** | 51.8 s |
| `fbf4d87` | 2 | 2.95 / 2.68 | 212 / 225 | 0.003 / 0.008 | 39.8 s |
| `fbf4d87` | 3 | 2.88 / 2.93 | 211 / 226 | 0.004 / 0.010 | 36.2 s |
| `c3faf07` | 1 | 2.99 / 2.88 | 212 / 220 | 0.003 / 0.007 | 35.8 s |
| `c3faf07` | 2 | 2.95 / 2.85 | 209 / 226 | 0.003 / 0.007 | 32.8 s |
| `c3faf07` | 3 | 3.00 / 2.97 | 220 / 228 | 0.003 / 0.008 | 35.8 s |

In batch A, `simulate` of seed 1 at `fbf4d87` took 36.7, 36.0 and 38.5 s.

## rejoin.json

`emulate` with default processes, four cores each. `full_share` was 1 in all six runs. **The target,
`recovered_share` 1, is missed, and the new commit is worse.** Lag does not explain it: the worst run kept up.

| Commit | Seed | `recovered_share` | Violations | `tower_copies` | `publish_lag_max_ms` | `kept_up` |
|---|---|---|---|---|---|---|
| `fbf4d87` | 1 | **0.998** | **1** | 1.04 | 635 | false |
| `fbf4d87` | 2 | 1 | 0 | 1.05 | 645 | false |
| `fbf4d87` | 3 | 1 | 0 | 1.06 | 663 | false |
| `748af7c` | 1 | **0.907** | **45** | 1.26 | 613 | true |
| `748af7c` | 2 | **0.996** | 0 | 1.13 | 557 | false |
| `748af7c` | 3 | **0.996** | 0 | 1.25 | 685 | true |

In `simulate --payload sample`, seeds 1 and 3 recover everything at `748af7c` and at the parent of `cd4ca72`, but
`tower_copies` of seed 1 rises between them from 1.04 to 1.23. `c5d9270` came after these runs.

## goal-rush.json

`emulate` of `7214bcb` with default processes on 24 vCPUs. **Both runs fail.** The phone process used 9.6 cores
on average, handled over 75 % of receptions late, by up to 3.1 s, and inputs were dropped. The first violations
came at 48 and 52 s. The cause of the backlog was not profiled.

| Seed | `full_share` | `tower_copies` | `clip_start_p95_ms` | `clip_stall_share` | `clip_complete_share` | Violations | Dropped inputs |
|---|---|---|---|---|---|---|---|
| Target | 0.999 | 0.4 | 2,000 | 0.01 | 1 | 0 | |
| 1, steal 16 s | 0.525 | 0.82 | 59,623 | 0.64 | 0.83 | 43 | 81,694 |
| 2 | 0.632 | 0.68 | 45,930 | 0.25 | 1 | 351 | 53,491 |

## Edge

`benchmarks/run edge`: four cores for the edge and eight for the load, 2,000 heads and 2.02 Gbit/s. Median and
range of three intervals of 10 s per run. The p99 target is 20 ms: **met over plain TCP, missed with TLS.**

| Commit and mode | Runs | p99, ms | Cores | Cold start: p99 of the worst interval, ms | Heads removed |
|---|---|---|---|---|---|
| `fbf4d87`, plain, 80 s of warm-up | 3 | 15.0 (13.9 to 16.9) | 2.03 | 242, 160, 391 | not counted |
| `748af7c`, plain | 3 | 16.4 (15.1 to 19.6) | 2.10 | 171, 155, 157 | 0 |
| `fbf4d87`, TLS | 3 | 35.0 (32.6 to 44.0) | 3.06 | 4,698, 2,282, 1,795 | 7,459, 6,285, 253 |
| `c3faf07`, TLS by the JDK | 3 | 35.4 (27.5 to 42.2) | 2.99 | 5,284, 1,824, 1,821 | 0 |
| `c3faf07`, TLS | 3 | 24.7 (22.8 to 26.1) | 2.59 | 206, 250, 277 | 0 |
| `c3faf07`, TLS, ZGC | 3 | 26.5 (23.0 to 33.8) | 2.58 | 294, 221, 180 | 0, 19, 1 |
| `748af7c`, TLS | 1 | 23.3 (23.0 to 23.4) | 2.54 | 210 | 0 |
| `748af7c`, TLS, four I/O threads | 1 | 25.2 (24.5 to 26.3) | 2.45 | 251 | 0 |
| `748af7c`, TLS, no replies to heartbeats | 1 | 30.9 (27.6 to 30.9) | 1.88 | 178 | 0 |

For `748af7c`, only the first warm-up interval was recorded. The first run of rows 3 and 4 had 198 s of steal,
and 66 and 371 connections closed during their start; the load generator does not reconnect. Row 3 uses the
load generator of `c3faf07`. With its own, which never returned a removed head, `fbf4d87` ended with 1,200,
576 and 521 heads (1.96, 1.65 and 0.96 Gbit/s; p99 30 to 35, 39 to 43 and 18 to 20 ms).
[edge-threads.md](edge-threads.md) explains the changes.

## Codec and receive path

`benchmarks/run codec` and `receive-path` on two cores each. Each value is the median of one run's rounds.

| Figure | Target | `fbf4d87` | `748af7c`, steal 274 s | `7214bcb` |
|---|---|---|---|---|
| Dense encode / `gf_vect_mad` | 0.6 | 0.81, 0.76, 0.78 | 1.02 | 0.74, 0.69 |
| Dense encode / `ec_encode_data` | | 0.53, 0.55, 0.54 | 0.51 | 0.49, 0.53 |
| Decode / ISA-L, inverting only the erased columns | 0.5 | 0.79, 0.88, 0.85 | 0.80 | 0.82, 0.88 |
| Decode / ISA-L, inverting the whole matrix | 0.5 | 11.8, 13.7, 12.2 | 12.3 | 12.0, 13.7 |
| Receive path, cache on disk, % of a core | 0.5 | 0.45, 0.37, 0.39 | **1.27, 0.54, 0.55** | **1.76**, 0.38 |
| Receive path, cache in memory, % of a core | 0.5 | 0.35, 0.31, 0.31 | **1.41**, 0.41, 0.42 | **1.49**, 0.30 |
| Live heap, MB | 32 | 0.3 | 0.4 | 0.4 |

Two of the three concurrent codec runs of `748af7c` printed nothing, probably because of JMH's lock file.
Two of the five new receive-path runs were about four times slower in most rounds; [receive-path.md](receive-path.md) has the cause.

## Follow-up at c5d9270, on the loaded development machine

- rejoin.json, seeds 1 and 2, after heads stopped treating feedback for past live video as a request:
  `recovered_share` 1, `full_share` 1, `tower_copies` 1.04 and 1.06, no violation.
- goal-rush.json with `--phones-per-process 250` met every target in one run. The machine and the process size
  both differ from the failing runs, so which of them matters is not known.
  [goal-rush-in-real-time.md](goal-rush-in-real-time.md) has the profile and the fix.

## 41130e10 against 81c4eb3

Three runs of each commit, alternately. A run had to fit in 155 s. It ran `benchmarks/run edge tls` alone and
unshortened, and then three benchmarks together: `ScreenDelayBenchmark` with raw video on 14 vCPUs, the same with RTMP
(new commit only) on 14, and `benchmarks/run receive-path streams.0.segment_ms=200` on four. The screen delay had its
20 s of warm-up, but was measured for 20 s instead of 60. The timeouts were 66 s for it and 60 s for the receive path.

**The new edge cannot carry the load.** The origin sends on a fixed schedule that needs 2.02 Gbit/s of stripes. The
edge delivers about 60 % of that, so its backlog grows by 3 to 5 s per interval. "Input" is the delay before the edge begins
to stripe a generation, and it is nearly all of the delay. The cause was not profiled. Every recorded interval had
2,000 heads, no removal and no disconnection. Each cell lists the three intervals.

| Commit | Run | Steal, s | Gbit/s | p99, ms | Input p99, ms | Cores | First warm-up p99, ms |
|---|---|---|---|---|---|---|---|
| `81c4eb3` | 1 | 106 | 2.02 | **65.4, 42.9, 44.2** | 15, 11, 8 | 2.9-3.3 | 1,081 |
| `81c4eb3` | 2 | 0 | 2.02 | **38.9, 35.2, 36.7** | 15, 9, 11 | 2.6-2.8 | 203 |
| `81c4eb3` | 3 | 1 | 2.02 | **40.7, 46.8, 38.8** | 11, 12, 8 | 2.8-3.1 | 401 |
| `41130e10` | 1 | 74 | **1.12, 0.88, 1.10** | **26,591, 32,260, 36,831** | 26,526, 32,178, 36,700 | 3.5 | 5,055 |
| `41130e10` | 2 | 5 | **1.22, 1.26, 1.22** | **23,953, 27,804, 31,900** | 23,888, 27,755, 31,785 | 3.4 | 5,911 |
| `41130e10` | 3 | 9 | **1.29, 1.18, 0.98** | **25,903, 30,097, 35,324** | 25,821, 30,048, 35,226 | 3.5 | 7,107 |

No screen measurement had a stall. "Timeout" means that no result was printed in time, so the slowest runs are the
missing ones. The RTMP emulation of run 1 had started; why it did not finish is not known.

| Commit | Run | Raw video p50 / p99, ms | RTMP p50 / p99, ms | Receive path, % of a core (rounds) | Cold JVM, % | Allocation, MB/s | Live heap, MB |
|---|---|---|---|---|---|---|---|
| Target | | 800 / 1,000 | 800 | 1 | 1 | | 32 |
| `81c4eb3` | 1 | **979** / 996 | | 0.49 (0.40-0.53) | **1.46** | 4.3 | 11.7 |
| `81c4eb3` | 2 | 626 / 660 | | 0.40 (0.37-0.45) | **1.20** | 4.3 | 12.3 |
| `81c4eb3` | 3 | 715 / 731 | | 0.48 (0.42-0.53) | **1.59** | 4.3 | 12.2 |
| `41130e10` | 1 | 762 / 763 | Timeout | Timeout | | | |
| `41130e10` | 2 | 653 / 655 | 636 / 638 | 0.67 (0.64-0.69) | **2.55** | 7.6 | Timeout |
| `41130e10` | 3 | 708 / 709 | 727 / 728 | Timeout | | | |

The new commit shared the machine with the RTMP emulation and the old one did not, which may inflate its CPU share but not its
allocation. These figures replace two rows of the manual: an earlier 593, 637 and 826 ms with 200 ms segments, and
3,056-3,082 ms (worst p99 3,090) at `6b7445c` with 2 s segments and a playout delay of 600 ms. The loaded machine's seven RTMP runs had a middle run of 804 ms.

A profile of the overloaded edge put a quarter of the protocol thread in one median, which was computed for every comparison of two heads. With it computed once per
share, the edge carries 2.03 to 2.09 Gbit/s again, with a p99 of 417 to 443 ms (one run, at a load of 10 to 20 on 32 cores). The thread is still nearly saturated.
