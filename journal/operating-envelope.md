# The operating envelope

## Problem

The campaign drew 1 to 6 clusters on a clean channel with a tower of at most 50 ms, and 283 of its last
286 seeds passed. The same protocol played 8 % in full at a steady 100 ms. The emulator had no way to
express most of what goes wrong at a match.

## Models

| Choice | Alternative | Reason |
|---|---|---|
| Heights and body losses are separate loops that run only once a phone has one | Always compute them | The default path does no extra work, and `head-churn.json` kept a byte-identical history. `ChannelBenchmark`, alternating on a busy machine: 9.5 to 11.1 s per simulated second before, 9.6 to 12.0 after, with equal totals. |
| A scanning radio holds its queue | It drops frames | A driver that is off channel queues; the frames then leave out of turn, which is the harder case for a schedule. |
| Scans and stalls start on whole milliseconds | Exact times | 40,000 phones with a scan every 30 s would split 2,700 windows a second, more than the 2,000 that exist. |
| One jitter draw per possible transmission | Per frame | Per-frame draws would break up aggregates, which jitter in the host does not do. |
| An unmeasured signal strength is NaN | A plausible constant | A constant would be used unnoticed. |
| `leader_only` follows the leadership | It stays on one replica | Otherwise an election ends the fault. |
| A camera's crash keeps unsynced spool writes | They are lost | The publisher closes the partial segment from its spool, so the source's hash would depend on the last sync. |

## Campaign

| Choice | Alternative | Reason |
|---|---|---|
| Every fourth seed is large | A random fifth | Any range of seeds has its share. |
| Each limit of a property has a probability of 10 % | Uniform | A uniform draw never reaches the limit. Without this, 400 seeds had at most 392 blocks. |
| Block size is limited to 1,500 over the occupied blocks | Up to 250 everywhere | Every phone decodes real bytes, which dominates the cost. |
| The playout delay is always 2 s; `whole` ingest is a temporary fault | Drawn as before | Neither is part of the envelope. |

The first 16 seeds, with one rendition, 2 s segments and no server faults beyond the earlier ones, took
4 to 190 s of one core each, 77 s on average, on a busy machine. Against the protocol before its rebuild,
5 held and 2 recovered: 7 broke failover, 3 durability, 1 collapsed the tower and 9 left requests
unserved. None broke integrity or playout.
