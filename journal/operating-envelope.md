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

## After the rebuild

Each run drew 1,000 unseen seeds and was stopped before the slowest ended. None broke integrity.

| Commit | First seed | Finished | Hold | Recover | Playout | Durability | Failover | Collapse |
|---|---|---|---|---|---|---|---|---|
| `c11f2ca` | 30,001 | 995 | 832 | 760 | 2 | 43 | 123 | 1 |
| `55c28d1` | 50,001 | 995 | 803 | 740 | 2 | 34 | 152 | 1 |
| `e34a125` | 70,001 | 989 | 827 | 750 | 1 | 31 | 125 | 0 |
| `c11f2ca`, one rendition | 20,001 | 843 | 587 | 263 | 1 | 53 | 102 | 1 |
| `55c28d1`, one rendition | 40,001 | 794 | 561 | 241 | 1 | 56 | 100 | 0 |
| `e34a125`, one rendition | 60,001 | 922 | 642 | 281 | 2 | 59 | 125 | 2 |

`19db5cc` then changed `LoadLimit` alone, and ran only on the nine seeds of `EnvelopeTest`. What is known of the causes:

- **Collapse:** seeds 20573, 30397 and 50124 all have a limit declared 28 to 30 % too high, and heads that walk. Probably
  they download in a sector whose budget does not count them.
- **Playout:** the five seeds that were read all miss their first scored segment. In 30576, the phone gave its first outcome only
  after that deadline. The others were not traced.
- **Durability:** those that were traced are recoveries of the top rendition that take over 30 s.
- **Failover:** see [head leases](head-leases.md#the-envelope). It is not shown that no design could meet these.
- **Recovery:** mostly 1 to 5 % of misses by a few weak phones, often at the lowest rendition and with airtime to spare.
  Direct downloads are refused ten times as often as they are served there.

Tuning on sampled bowls misled. With 30 phones per block, 20 MHz played 2.5 Mbit/s and the 200 ms wait was 820 ms; with 100
they are 1.6 to 1.9 Mbit/s and 1,000 ms. At an exponent of 2.5, `d` is 0.32 with 10 phones per block and 0.16 with 40, and the
full bowl plays 0.21 with 4,915 false takeovers and 20 % control airtime. 100 slots instead of 58 gave `d` = 0.21, but
`PlanSelector` lengthens a cycle only when heads defer. At an exponent of 4, the tower budget's minimum of slots is the likely limit.

## Density, unequal stands and quiet scenes

The median block had three phones, because one budget of 1,500 phones was divided among the blocks and sizes were log-uniform from 1.

| Option | Assessment |
|---|---|
| Draw density independently of the block count | 400 blocks of 100 cost about 100 core-seconds per simulated second, or 90 minutes for one seed. |
| Sample real bytes in small runs too | About four times cheaper, but every phone of a run up to 1,000 must hash real bytes. |
| A cycle of eight seeds: two large, three dense with at most 2,400 phones, three small | Chosen. Any range has its shares; a draw would miss a third in short ranges. |

Seeds 1 to 1,000 have 482 phones on average, 1,041 at the 90th percentile and at most 2,113. Seeds 294 to 299 took 0.17 core-seconds per
phone on a busy machine, so 1,000 seeds should take about 25 core-hours; the largest start first. A full bowl is not in the campaign.

A quiet scene is a `set` of `size_factor`, so that an older build can run the same file. It is a property of the stream, and may
fall in the phase that is scored for recovery. The sound does not shrink with it: low renditions then consist of their key layer.

Shards are merged from each seed's `scenario.json` and `report.json`, not from a summary file. The same command then judges runs of another
build, and a seed that a timeout killed counts as a failure. The earlier campaigns left those out.

Edges were told the tower's true capacity at each `set`. They now keep the initial value, and get no call at all, since the call alone
would be a hint.

`EnvelopeTest` takes the six contiguous seeds with the fewest phones. At 81c4eb3's protocol, 296 leaves requests unserved, 296 and 297 do not
recover (0.936 and 0.971), and 298 has 12 % idle airtime.

With the first version of the sliding window, 294 (0.989) and 297 (0.926) do not recover, and 296 had not finished after 200 s on three threads of an
overloaded machine. Seeds 294, 295 and 297 to 299 took 1.9 times as long as before, under a different load, so the estimate above is low for that protocol.

## With the window code

Seeds 80,001 to 81,000, 994 finished, under the corrected failover clock:

| Commit | Hold | Recover | Integrity | Playout | Durability | Failover | Collapse | Mean Mbit/s |
|---|---|---|---|---|---|---|---|---|
| `4cf426a` | **863** | **816** | 0 | 0 | **29** | **90** | 0 | 2.00 |
| `81c4eb3` | 833 | 694 | 0 | 1 | 36 | 114 | 3 | 1.66 |

55 seeds leave a request unserved (54 before), and 109 have idle load (76 before). The misses were not traced one by one, so
none is shown to be unavoidable.

Open, with what is known:

- `EnvelopeTest` fails on seed 296. Some blocks of a few phones get almost no live video, and none of a clip. The run appoints 138 remote suppliers and refuses 54,000
  downloads, so the guess is that these blocks find no downloader slot for their first head. The test was left as strict as it is.
- After an origin outage the rendition stays low for up to a minute. `LivePlayout` counts every skip as a miss, also of a segment that was never published, and the margin
  follows. Counting only segments whose manifest the phone holds is the likely fix; it is untried.

## Seeds 90,001 to 91,000

Of 1,000 unseen seeds, 999 ran to their end, none with an exception. Unfinished, and counted as neither holding nor recovering and as 0 Mbit/s: 90428.
The earlier rows used other seeds, so small differences mean nothing.

| Commit | Hold | Recover | Integrity | Playout | Durability | Failover | Collapse | Mean Mbit/s |
|---|---|---|---|---|---|---|---|---|
| `6be9f51` | **909** | **879** | 0 | 0 | **21** | **67** | **1** | 1.95 |

270 of 20,107 failovers were late. 29 seeds leave a request unserved, and 62 have idle load. Seed 90160 collapses the tower: its
downloader limit is declared 30 % too high, and its only fault is a cut of the origin's links. None of the misses was traced.

The seeds ran on 26 machines of 8 vCPUs, in shards balanced by phone count, block count, segment duration and clips. Each machine ran its two largest seeds on two
threads, and the others eight at a time. Equal estimates did not give equal times: after 10 minutes, four shards had finished and one had 9 of 38 results.
The last 14 seeds had no result after 15 minutes, and ran from their start on another machine with the same build and a timeout of 7 minutes.

Eight full-size runs of match-day and arena-20mhz (seeds 301 to 303) were lost unfinished when the machine time ran out, partly because finished machines were
not released. Those scenarios thus have no figures at this commit.

## Seeds 100,001 to 100,150

`03d91a99` ran 150 unseen seeds on one machine; no machine time remained for 1,000. All ran to their end. 143 hold and 143 recover, at a mean of 2.01 Mbit/s.
Five miss failover (26 of 2,586 losses), one durability, and none integrity or playout; none collapses the tower. Seven failures in 150 are compatible with 2 to 9 %,
so the gain over `6be9f51` (9 and 12 %) is likely only for recovery. **Idle load rose** from 6 % of the seeds to 11 %. In six tuning seeds it was 10 to 15 % of the airtime, mostly not control frames. None of these was traced.

Full size at the same commit, seed 401, one run each:

| Scenario | Segments | Mbit/s | Motion; worst cluster | Copies | False takeovers |
|---|---|---|---|---|---|
| match-day | 2 s | 3.16 | 0.9988; 0.943 | 0.32 | 163 |
| match-day | 200 ms | 2.50 | 0.9989; 0.987 | 0.58 | 163 |
| arena-20mhz | 2 s | 3.22 | 0.9998; 0.992 | 0.10 | 12 |
| arena-20mhz | 200 ms | 2.83 | 0.9981; 0.983 | 0.24 | 21 |

With 200 ms segments, match day rose to 3.2 Mbit/s at 14 s, missed 5,800 outcomes in 4 s, and stayed at 2.4 for the rest of the run. `634eae3b` chose the same renditions in the 28 s that it ran.
Other seeds gave 3.19 to 3.24 at `594705f`; whether the seed or an earlier change explains the difference is unknown.

**congested-edge-crash misses failover in all three formats.** In the three clusters traced, the pause came while the cluster was moving between its two edges. Heads were
appointed and released again within milliseconds, or the paused head had been released at one edge and was not yet known at the other. Earlier commits passed or failed
depending on that timing. A cluster should not move while the tower, not its edge, is the cause of the delay; that is untried.
