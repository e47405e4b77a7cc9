# The cost of the fixes to the relaying

One simulation per seed, with the relaying of 1b9a51d0 and with the fixes, both under the stricter checks. The fixes were not measured one by one.
The campaign seeds predate the fixes for [recovery](bug-k4-late-recovery.md) of long backlogs and lone heads, and both rows that for [blocked downlinks](bug-slow-head-downlinks-stall-cluster.md).

| Runs | Figure | Before | After |
|---|---|---|---|
| The first 48 campaign seeds from 810,001 with at most 110 phones | Mean `played_mbps` | 2.46 | **2.35** |
| | Mean `motion_share` | 0.968 | 0.972 |
| | Seeds with a late failover; with a late recovery; that do not recover | 4; 1; 2 | 4; 1; 2 |
| | False takeovers | 182 | 171 |
| `stand.json` for 30 s, seed 201 | `played_mbps`; `motion_share` | 4.08; 1 | 4.08; 1 |

Single seeds differ by far more, in both directions: 810081 fell from 2.2 to 0.3 Mbit/s, where a lone head with a slow downlink limits its zone.
`arena.json` and `match-day.json` were not run.
