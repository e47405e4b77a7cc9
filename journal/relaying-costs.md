# The cost of the fixes to the relaying

One simulation per seed, with the relaying of 1b9a51d0 and with the fixes, both under the stricter checks. The fixes were not measured one by one.
The campaign seeds predate the fixes for [recovery](bugs/bug-k4-late-recovery.md) of long backlogs and lone heads, and both rows that for [blocked downlinks](bugs/bug-slow-head-downlinks-stall-cluster.md).

| Runs | Figure | Before | After |
|---|---|---|---|
| The first 48 campaign seeds from 810,001 with at most 110 phones | Mean `played_mbps` | 2.46 | **2.35** |
| | Mean `motion_share` | 0.968 | 0.972 |
| | Seeds with a late failover; with a late recovery; that do not recover | 4; 1; 2 | 4; 1; 2 |
| | False takeovers | 182 | 171 |
| `stand.json` for 30 s, seed 201 | `played_mbps`; `motion_share` | 4.08; 1 | 4.08; 1 |

Single seeds differ by far more, in both directions: 810081 fell from 2.2 to 0.3 Mbit/s, where a lone head with a slow downlink limits its zone.

## Large venues

1b9a51d0 and then e3ecb4e2, each under its own checks: seed 201, 200 ms segments, one deterministic run. Later fixes to recovery and to returning edges are not included.

| Scenario | `played_mbps` | `motion_share` | `wait_p99_ms` | `tower_copies` | Longest of the failovers, ms | False takeovers |
|---|---|---|---|---|---|---|
| `stand.json` | 4.01, 4.01 | 1, 1 | 293, 297 | 0.22, 0.22 | None | 0, 3 |
| `arena.json` | 4.03, 4.03 | 1, 1 | 490, 492 | 0.17, 0.16 | 497, 496 | 0, 3 |
| `match-day.json` | 2.59, 2.59 | 0.9988, 0.9982 | 1,014, 1,044 | 0.46, 0.48 | 703, **1,484** | 138, 110 |

On match day, 2 of 111 failovers are late. Whether the stricter clock or the protocol causes that is untraced.

## The promise check after the fixes to recovery

The last two rows ran `promise-check`'s scenarios and its history check, with all simulations in one JVM.

| Build | Simulations | Failed |
|---|---|---|
| Before these fixes | 38 outside CI's slice | `overlapping-clips:basic` |
| With the fixes for crowds and forged feedback | The slice's 24 | None |
| Also with those for slow downlinks | 17 of the slice, `congested-edge-crash:basic` and `overlapping-clips:basic` | [`overlapping-clips:basic`](bugs/bug-k4-late-recovery.md) |
| c5671ae0 | 38 of the 41 with short segments | `forge-feedback:short` |
| 115f6101 | All 123 | None |
| 1469fd99, the final protocol | All 123 | None |

## The campaign on the final protocol

`gareplay campaign --seeds 970001-970040` at 31dc908: 33 hold and 38 recover. None broke integrity or playout, or collapsed the tower. Seeds 970199, 970231 and 970381 also ran, and hold and recover.
The failover clock was corrected once afterwards, in 5c37cc76, and the seeds were not scored again.

| Failure | Seeds | Note |
|---|---|---|
| Failover | 970005, 970006, 970007, 970012, 970026, 970029 | 24 of 636 failovers; not traced |
| Durability | 970006, 970011 | Up to 46 and 37 s; not traced. The first has two clips on a channel that is 89 % busy. In the second, a whole block recovers over a radio of 6 Mbit/s. |
| No recovery of motion | 970006, 970008 | 0.956, and [0.555](bugs/bug-overload-rate-outlasts-overload.md) |
| Idle load | 970005, 970231 | 2.3 and 1.2 Mbit/s on the tower, against a limit of 1. A repeat of the first with counted payloads sent no video then, but time replies, lease renewals and timelines for 1,563 phones. |

## stand.json at 2a5d2172

Seeds 1 to 3, alternately with 1b9a51d0 on an idle machine. Every segment played in full, at the same bitrate, without a violation.

| | 1b9a51d0 | 2a5d2172 |
|---|---|---|
| `wait_p99_ms` | 192 to 195 | 188 to 198 |
| `tower_copies` | 0.196 to 0.199 | 0.196 |
| `control_airtime_share` | 0.0165 to 0.0169 | 0.0170 to 0.0174 |
| `false_takeovers` | 0 | 5 to 6; [none since](bugs/bug-rotation-after-video-stops.md) |

## The headline venues

Seeds 201 to 203, alternately with 1b9a51d0 on an idle machine, each under its own checks; 200 ms segments unless stated. Each cell is 1b9a51d0, and then the fixes.
Match day ran at c5671ae0, and the others at 1469fd99. The protocol has since changed only in the playout of phones whose tower round trip is about a second.

| Scenario | `played_mbps` | `wait_p99_ms` | `tower_copies` | Longest failover, ms | False takeovers |
|---|---|---|---|---|---|
| `cluster.json` | In full; in full | 211-232; 216-245 | 1.06; 1.06-1.07 | None | 0; 0 |
| `stand.json` | In full; in full | 252-293; 290-292 | 0.22-0.26; 0.22 | None | 0; 0 |
| The same at 9 Mbit/s, 2 s segments, 30 s | In full (0.9999); in full | 846-1,093; 691-1,141 | 0.21-0.26; 0.23-0.25 | None | 0; 0-5 |
| `arena.json` | In full; in full | 489-502; 490-503 | 0.17; 0.16 | 513; 516 | 0; 0-1 |
| `match-day.json` | 2.56-3.18; 2.59-2.64 | 983-1,172; 953-1,079 | 0.46-0.71; 0.55-0.66 | 793; **1,992** | 107-138; 125-141 |

On match day, one of 111 failovers is late on seeds 201 and 203, and the control airtime rose from 0.011-0.012 to 0.013.
The median delay from an RTMP camera to the screen was 650 to 756 ms, and 689 to 763 ms at 3a440923, in three alternating runs.

`scripts/test-hosts` and `scripts/test-hosts failover` pass at 9008e0be. In the second, every segment played in full, and the head was replaced in 220 ms.
