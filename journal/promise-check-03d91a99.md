# The promise check at 03d91a99

[promise-check.md](promise-check.md) has the method and the earlier findings. Each part ran once, with the code, limits, workloads
and seeds of the check at 6be9f511.

**No run showed a wrong byte, lost acknowledged data, or a missing, late or reordered outcome. The check as a whole fails:
three simulations break the failover promise, and a fourth skips video during a failover.**

| Part | Result |
|---|---|
| `simulate` | **119 of 123** passed, with 785,054 scored outcomes. Outside `congested-edge-crash`, failover took at most 864 ms. 50 of 50 mutations detected. |
| Processes, 2,000 ms | Passed: 77 faults, failover at most 826 ms, 32 of 32 mutations. 1,648 `full`, 5 `reduced`, 10 `key_only`, 187 `skipped`. |
| Processes, 200 ms | Passed: 75 faults, 833 ms, 33 of 33. 11,177 `full`, 3,340 `reduced`, 276 `key_only`, 1,537 `skipped`. |
| `match` | Passed: 21 faults, 10 of 10. 589 `full`, 111 `skipped`. |
| `emulate` | 4 of 4 passed; failover at most 262 ms. |

The real-time parts ran after `simulate`, for 1,035 s on 12 of 32 vCPUs. Their printed peak load, 3.0 to 5.8 per core, also counts the jobs on the other 20.

## Failures

Both are earlier findings that did not occur at 6be9f511. CI's slice has none of the four runs; `promise-check/run SCENARIO:FORMAT` repeats one.

| Finding | Run | Violation |
|---|---|---|
| 32 | `congested-edge-crash:basic` | Head 133 was replaced after 3,490 ms, and head 222 never. |
| 32 | `congested-edge-crash:ladder` | Head 128 was never replaced. |
| 32 | `congested-edge-crash:short` | Heads 136 and 253 were never replaced. |
| 34 | `low-battery:short` | Phones 23 and 6 each skipped one segment of 200 ms. |

**Finding 32.** Five of 54 failovers miss, and `check` reports the same five. All belong to the pause of two heads per cluster at 33.7 s, which is 8.4 s after
both edges crashed, with the tower at 6 Mbit/s. In each case the cluster's other lost head was replaced within 410 ms, and at least two phones
sent a head's video during the pause. docs/promises.md lists this limit. The cause was not traced.

**Finding 34.** Both heads lose their tower link at 18.7 s, and are replaced within 826 ms. The skips are explicit, in order and in time, so the four
promises hold; the check's own `stall` rule fails.

## Findings 38, 43 and 44

All three scenarios pass in all three formats.

| Finding | State | Evidence |
|---|---|---|
| 38 | Fixed by ea7a05d2 | At that commit, `cluster-rejoin:basic` loses six heads and replaces all within 274 ms. At 03d91a99 it loses only five, so it no longer tests the defect. `LostSubstituteTest` has a case for it, and passes. |
| 43 | Fixed | The slowest of 8 withholding heads is replaced after 1,430 ms (`basic`), 1,432 ms (`ladder`) and 1,451 ms (`short`); the limit is 2 s. |
| 44 | Fixed | `walking-heads:basic` has no `steady-state` violation, and its last 26 s are all `full`. Its `motion_share` is 0.91, against 0.79: for 12 s of the walk it is below 0.7. |

## Earlier commits

The same scenarios and seeds, one run each. The first two columns are the slowest failover.

| Commit | `congested-edge-crash:basic` | `congested-edge-crash:ladder` | `low-battery:short`: skips, `full_share` | `cluster-rejoin:basic` |
|---|---|---|---|---|
| 6be9f511 | 435 ms | 472 ms | 0, 0.94 | **Fails** |
| aa6ccee6 | **1,321 ms** | 456 ms | 0, 0.94 | **Fails** |
| 484f0348 | 589 ms | 471 ms | 0, 0.53 | **Fails** |
| ea7a05d2 | 432 ms | **Never** | 0, 0.53 | Passes |
| fe5962bf | 430 ms | **Never** | 0, 0.53 | Passes |
| 8e643286 | **4,056 ms** | 488 ms | **2**, 0.65 | Passes |
| 03d91a99 | **Never** | **Never** | **2**, 0.76 | Passes |

Finding 32 appears and disappears, so these runs attribute it to no single commit, and one passing run does not show that it is fixed.
The fall in `full_share` at 484f0348 breaks no rule, and rests on one seed.

## Promises and coverage

| Source | Promise | Coverage |
|---|---|---|
| Brief | Integrity, durability with recovery after 60 s, playout | Independent rules, on simulations and real processes |
| Brief | Failover within 1 s | Independent for faults that select heads. **Gap:** only `check` times a head that is lost with other phones, as in `cluster-rejoin`. Processes are timed only while the servers are healthy. |
| Brief | Losing 3 of 5 heads stalls no cluster | **Partial.** Of the scenarios that disable heads, only `low-battery` and `spent-tower-budget` reject a skip. |
| Brief | No broadcast storm or feedback implosion | **No rule.** The reports' `collision_share` has a median of 0.025. It is at most 0.27, except 0.52 to 0.75 in `edge-flapping`, which has a jammer. `control_airtime_share` is at most 0.039. |
| Brief | The tower does not collapse | A rule on the harness's own counter |
| Brief | Recoding, several heads per segment, stronger protection of key frames | **No rule** |
| Brief | 40,000 phones; 1,000 emulated across machines | **Not covered:** at most 270 phones, on one machine |
| Robustness | Kills, pauses, cuts, and old or empty disks cost only time | Covered; power loss only in simulation |
| Threat model | Encryption, revocation, pollution, forgery, withholding | Covered |
| Threat model | Replayed records, flooding of an edge, a leaked key | **Not covered** |
| Origin | Elections, relaying by followers, exclusion, `--disk-is-current`, backup, the spool, match time, the timeline | Covered |
| Origin | Full disks, corrupt files, failed writes, a replica of another match, a second publisher on one stream, one replica, the limits | **Not covered** |
| Origin | Cuts, titles, pins and withdrawals | Covered |
| Origin | Stopped and removed streams; fans' cameras, merged cuts and approval | **Not covered** |

No rule judges a 404 during the run. Each process run had one for an acknowledged segment: 194 ms after the acknowledgement, from a follower that was cut
from the leader, and 248 ms after it, during a backlog, from a replica that had restarted 6 s earlier. Both replicas served the segment later.
[Reads are local](../docs/http-api.md), but that page names only a cut-off replica as a source of old data.
