# Where the time goes

The main job at full size is `simulate scenarios/match-day.json --set streams.0.segment_ms=200`: 40,000 phones for 44 s, on an idle virtual machine with 32 vCPUs
(AMD EPYC, OpenJDK 17). The threads are the "machines". Each of the 88,000 windows has serial phases and one parallel phase, and the figures are sums over all windows,
from `wall_s_by_phase` and `parallel_phase` in `report.json`. The collector's pauses come from `-Xlog:gc`, and lie inside the phases.

## Before the speed work

da272c7e with the shared checksum of aggregated frames. Seeds 301, 302 and 303; the host withheld 526 vCPU-seconds during the second.

| Quantity | Seed 301 | 302 | 303 |
|---|---|---|---|
| Wall time, s | 436 | 487 | 433 |
| CPU time, core-seconds | 5,979 | 6,066 | 5,850 |
| Serial phases: harness; tower; medium access; effects, s | 47; 21; 7; 45 | 53; 24; 7; 50 | 50; 21; 7; 46 |
| Parallel phase until half; 90 %; all threads had finished, s | 201; 265; 310 | 221; 294; 346 | 193; 258; 302 |
| Until the 90 %: computing; waiting for the window's other tasks or for a wake-up | 64 %; 36 % | 57 %; 43 % | 62 %; 38 % |
| Time in tasks: phones; edges; origins and publisher, thread-seconds | 5,176; 285; 6 | 5,070; 345; 5 | 4,887; 294; 5 |
| Tail after the 90 %, by the last task: phones; an edge; an origin, s | 41; 3; 1 | 48; 3; 1 | 41; 2; 1 |
| Pauses of the collector, s; heap after the last young collection, GB | 54; 20.5 | 58; 18.3 | 51; 19.0 |

Nothing is sent over a network. Disk time is part of the origins' tasks and of the harness, which writes the history.
da272c7e itself, alternating with these runs, took 464, 445 and 466 s, and 6,879, 6,479 and 6,214 core-seconds.

**The limit.** The channel alone costs about 7 core-seconds per simulated second ([channel-speed.md](channel-speed.md)), and cannot be skipped: 308 core-seconds,
or 10 s on 32 cores. The run takes 45 times that. This limit charges the phones nothing, so it is a lower bound that no design reaches.

**Why the last were last.** More work, not a slower core or a fault: in 92 % of the tail the last task is a partition of phones. Partitions near the
few senders of a window receive all its frames, and the others none.

**What follows.** Phones' tasks are 95 % of the parallel work, so each frame must touch less. But the serial phases alone take 120 s, and the target is 155 s.
With free phones the run would still miss it, so the harness, the effects and the tower must shrink or run in parallel too. An earlier profile on 3 threads had put
the serial phase at 2 to 3 % of the CPU time, which is true and misleading: it is 28 % of the wall time.

## After the first speed work

9bf6f2ea, alternating with da272c7e on the same machine. It has the [shorter serial phase](serial-phase.md), [packed segments](packed-segments.md), the shared parse and the
[cheaper window code](joint-decoding.md), but not the [batches](frame-batches.md). The host withheld 69 to 727 vCPU-seconds from da272c7e's runs and 17 to 211 from these, which flatters the ratio
of wall times; against da272c7e's fastest run it is 0.50 to 0.54. About 8 % of the CPU time was saved by the shared checksum, which lowers the bitrate.

| Quantity | Seed 301 | 302 | 303 |
|---|---|---|---|
| Wall time of the process, s: da272c7e; now | 492; 238 | 541; 231 | 443; 222 |
| CPU time, core-seconds: da272c7e; now | 6,997; 4,421 | 7,206; 3,993 | 6,395; 4,007 |
| Serial phases: harness; tower; medium access; effects, s | 7; 7; 8; 11 | 8; 7; 5; 11 | 8; 7; 5; 11 |
| Parallel phase until half; 90 %; all threads had finished, s | 117; 154; 189 | 111; 150; 184 | 108; 143; 175 |
| Until the 90 %: computing; waiting | 75 %; 25 % | 69 %; 31 % | 73 %; 27 % |
| Time in tasks: phones; edges, thread-seconds | 3,507; 265 | 3,076; 278 | 3,130; 253 |
| Tail after the 90 %, by the last task: phones; an edge; an origin, s | 33; 2; 1 | 30; 3; 1 | 28; 2; 1 |
| Pauses of the collector, s; heap after the last young collection, GB | 10; 4.7 | 10; 4.6 | 10; 3.8 |

The run now takes 23 times the limit. The phones' 3,100 to 3,500 thread-seconds stand in the way: evenly spread, they alone are 100 s.

## Single requests

For a fan, the request is a segment. In the latest runs it plays 355 to 378 ms after its capture ends (median), and the slowest 1 % after 928 to 1,327 ms.

## After the allocator and the roster

0b70f00f against cf873cdd, alternately on seeds 901 to 903. Each run had match day on 20 threads beside six smaller venues, so these times are no benchmark of the simulator, and the phases were not split again.
All seven took 6,896, 6,936 and 6,566 core-seconds, against 7,702, 7,353 and 6,815, while carrying more video.

| A segment's wait after its capture, ms | Median, before | Now | p99, before | Now |
|---|---|---|---|---|
| cameras-stand | 182 to 250 | 250 to 262 | 595 to 1,089 | 680 to 784 |
| goal-stand | 214 to 293 | 253 to 288 | 1,014 to 1,354 | 778 to 1,227 |
| match-day | 348 to 405 | 410 to 483 | 866 to 1,259 | 928 to 1,224 |

[Top-ups](top-ups.md) accounts for the tower's bytes, and [the allocator](utility-allocator.md) for the air.

## A stadium of 98,845 phones

`goal-stadium.json` at 3b31bbc3, seed 921, with the [batches](frame-batches.md): 100,000 windows on 23 threads of a shared Xeon machine, beside the test suite for a third of the run. One run, so the times are no benchmark.

| Quantity | Value |
|---|---|
| Wall time; CPU time | 1,139 s; 16,450 core-seconds |
| Serial phases: harness; tower; medium access; effects, s | 30; 18; 20; 27 |
| Parallel phase until half; 90 %; all threads had finished, s | 769; 879; 1,019 |
| Time in tasks: phones; edges; origins, thread-seconds | 15,448; 1,188; 14 |
| Tail after the 90 %, by the last task: phones; an edge; an origin, s | 130; 8; 1 |
| Heap after the last young collection | 40 of 48 GB |

Scaled by the phones, the channel's limit is about 870 core-seconds, so the run takes 19 times that. The phones are 93 % of the tasks and of the tail: with four cameras a phone costs 3.1 ms per second, and on match day about 1.8.
A segment's wait after its capture is 421 ms at the median and 1,854 ms at the 99th percentile.

## At the end of the round

[Paired with da272c7e](release-comparison.md#the-main-job), match day takes 242 to 248 s and 3,517 to 3,604 core-seconds, beside two smaller simulations: half of the release's.
That is 25 times the channel's limit in wall time, and 12 times in CPU time. The phases were not recorded for these runs.
