# Figures of earlier commits

The manual's [benchmarks](../docs/benchmarks.md) are from one commit. These are older, and most were not measured again. **Bold** marks a missed target.

## Virtual time

### Four cameras in a bowl and a stadium

Each has one run, from before the [reserve for several cameras](bowl-headroom.md). `goal-stadium.json` ran whole at `3b31bbc` on the unseen seed 921, and broke no promise. `goal-bowl.json` ran for 36 s near `00809df`, on seed 21 and with `--payload count`.

| Figure | goal-bowl, 40,000 phones (target) | goal-stadium, 98,845 phones (target) |
|---|---|---|
| `played_mbps` | 2.58 (2.2) | **1.44** (1.65) |
| `motion_share`; worst cluster | **0.9932**; 0.906 (0.999) | **0.9919**; **0.833** (0.999; 0.98) |
| `wait_p50_ms`; `wait_p99_ms` | 590; **1,849** (p99 1,200) | 421; **1,854** (450; 1,200) |
| `clip_mbps`; `clip_start_p95_ms` | 2.44; **2,650** (1.8; 1,500) | 1.51; 2,314 |

### One camera

Except for that of `0a7fc5d`, these rows predate the present allocator, supply and roster.
Only the rows that say so were measured with the [shared checksum](../docs/channel.md) of aggregated frames; the others overstate bowls at 40 and 80 MHz.
Each row is `gareplay simulate scenarios/NAME.json --set seed=N --set streams.0.segment_ms=MS`, with seeds from 201; tuning used others. `benchmarks/scenarios` runs a wider sweep.
Runs are deterministic, with encryption on. Unless a row names its commit, the figures
of match-day and arena-20mhz are from `03d91a9`, and the others from the earlier `594705f`. They and the campaigns below predate the present send window and checks, whose [cost](relaying-costs.md) is about 4 % of the bitrate in small venues. Unless stated, no run collapsed the tower or broke a promise.

| Scenario | Seeds | Segments | `played_mbps` (target) | `motion_share`; worst cluster | `tower_copies` | `81c4eb3` |
|---|---|---|---|---|---|---|
| uneven-stands | 3 | Both | 4 in full | 1; 1 | 0.41-0.48 | Motion 0.69-0.88 |
| match-day at `0a7fc5d`, with the shared checksum, seeds from 901; **one** head of 333 is never replaced | 3 | 200 ms | **2.27-2.59** (3.1) | **0.9974**-0.99999; **0.975**-0.999 | 0.30-0.49 | 1.75 |
| match-day | 1 | 2 s | 3.16 (3) | **0.9988**; **0.94** | 0.32 | 2.04-2.18 |
| arena-20mhz | 1 | 200 ms | **2.83** (3) | **0.998**; **0.98** | 0.24 | |
| arena-20mhz | 1 | 2 s | 3.22 (3) | 0.9998; 0.992 | 0.10 | 1.62-1.89 |
| basic-rate | 3 | Both | 2.37-2.45 (2.2) | 1; 1 | 0.13-0.16 | 1.8 |
| The same for 300 s | 1 | 200 ms | 2.42 | **0.997**; 0.996 | 0.17 | |
| half-time | 3 | Both | 3.54-4.04 (3) | **0.993**-0.9996; 0.984-0.998 | 0.60-**1.03** | 2.3 |
| arena at 5.5 Mbit/s | 2 | 200 ms | In full | 1; 0.999 | 0.19 | |
| The same | 2 | 2 s | In full | **0.997-0.998**; **0.97** | 0.17 | 0.997 at 4.6 |
| arena, exponents 2.5, 3.5 and 4 | 1 | Both | 4 in full | 0.9999-1; 0.996-1 | 0.14-0.48 | 0.21, 0.998, 0.88 |
| arena-replay | 2 | Both | 3.95-4.09 (3.8) | 0.9999-1; 0.999-1 | 0.17-0.19 | 3.6 |

In arena-replay at most 0.3 % of the plays stall (`81c4eb3`: 11 to 15 %), and clips start within 615 ms (p95) at 0.8 Mbit/s. Match day has 20-**40** false takeovers (target 20).

| Scenario, 2 s segments | Phones | `full_share` | `wait_p99_ms` | `tower_copies` | Other |
|---|---|---|---|---|---|
| cluster | 100 | 1 | 152-158 | 1.06 | 200 ms segments at `1469fd9`: wait 216-245, 1.06-1.07 copies |
| slow-tower | 100 | **0.967**-1 | 1,311 or more | 1.24 | Failover at most 796 ms |
| wide-cluster | 100 | 1 | 646-1,657 | 1.07-1.13 | |
| shadowed-members | 100 | 0.999-1 | 664-918 | 1.07 | |
| head-churn | 100 | 1 | 620-676 | 1.09 | Failover at most 836 ms; 200 ms segments: wait 548-563 |
| mute-heads-then-edge | 100 | 1 | 171-217 | 1.12 | Failover at most 813 ms |
| rejoin | 100 | 1 | 1,037-1,286 | 1.11 | All recovered |
| pollution | 100 | 1 | 271-339 | 1.07 | |
| old-replays, 200 ms | 40 | 1 | 298-752 | 1.23-1.31 | Clip start p95 611-756 ms; no stall |
| one-replay, both lengths | | 1 | 633-1,109 | 0.24 | The clip completes |
| shadowed-dense | 196 | 0.9997-1 | 576-935 | 0.14 | 200 ms segments: **0.993**-0.997 |
| stand | 1,000 | 1 | 200-206 | 0.19 | 200 ms segments at `1469fd9`: wait 290-292, 0.22 copies |
| radio-blackout | 1,000 | **0.51-0.59** | | 1.14-1.21 | `81c4eb3`: 0.72 |
| goal-rush | 1,000 | 1 | 237-245 | 0.22 | Clip start p95 900-934 ms; no stall |
| three-streams | 1,000 | 1 | 401-468 | 0.22 | |
| sparse-arena | 3,832 | 0.9998 | 1,057-1,082 | 0.26 | Worst cluster **0.95-0.97** |
| tier | 10,000 | 1 | 539 | 0.14 | |
| arena | 40,000 | 1 | 637 | 0.15 | Failover at most 535 ms; 200 ms segments at `1469fd9`: wait 490-503 (target 650), 0.16 copies |
| arena-goal-rush | 40,000 | 1 | 300 | 0.22 | Clip start p95 **3.1 s**; stalls **0.024** |

These have three seeds up to 200 phones or at `1469fd9`, and otherwise one or two. On tuning seeds and later commits, `key_share` is 1 on radio-overload and on
starved-tower, where the edge is not told of the fall.

### Capacity, beside the baselines

The highest bitrate tried at which every seed kept `full_share` at 0.999. The baselines date from earlier commits. The stand's 9 Mbit/s was confirmed at `1469fd9`, for 30 s on three seeds.

| Venue | Target | GaReplay | Best baseline |
|---|---|---|---|
| Cluster | 12 Mbit/s | **10** (12 gives 0.99) | 6 and 7 give 0.996-1; 8 fails |
| Stand; with 200 ms segments | 9; 8 | 9; 8 | About 5, by `single-sender` |
| Arena; with 200 ms segments | 5.5 | **4**; 5.5 | 0.25, by `per-cluster` |

On one cluster at 4 Mbit/s:

| Protocol | `full_share` | `wait_p99_ms` | Control airtime | Tower collapses |
|---|---|---|---|---|
| `per-cluster`, `single-sender` | 0.998 | 448 | 0.004 | 0 |
| `periodic-feedback` | 0.993 | 685 | 0.083 | 0 |
| `flood` | 0.01 | | 0.005 | 0 |
| `unicast` | 0 | | | 3 |

### The operating envelope

The [campaign](../docs/experiments.md) on unseen seeds. `31dc908` ran only 40, from 970,001, under stricter checks. `03d91a9` ran only 150, from 100,001. `6be9f51` ran 90,001 to 91,000; one did not finish and counts as failed. `81c4eb3` ran different seeds, 80,001 to 81,000, without the slowest 6.

| Commit | Hold | Recover | Integrity | Playout | Durability | Failover | Collapse | Mean Mbit/s |
|---|---|---|---|---|---|---|---|---|
| `31dc908`, of 40 | **33** | **38** | 0 | 0 | **2** | **6** | 0 | 1.90 |
| `03d91a9`, of 150 | **143** | **143** | 0 | 0 | **1** | **5** | 0 | 2.01 |
| `6be9f51` | **909** | **879** | 0 | 0 | **21** | **67** | **1** | 1.95 |
| `81c4eb3` | 833 | 694 | 0 | 1 | 36 | 114 | 3 | 1.66 |

Integrity to Collapse count failed seeds. Of 1,000, the targets are 0, or 5 for failover, and 970 should recover.

## Real time

### Camera to screen

In Chromium, three runs each; [the journal](live-edge-player.md) has the method. The first rows are three phones
on loopback multicast, alternating with MediaMTX on a loaded 32-vCPU machine at raised priority. The last are
`benchmarks/run screen-delay` on an idle one; the first [measured 20 s](quiet-machine-timings.md#41130e10-against-81c4eb3). No run stalled.

| System | Median (ms) | Worst p99 | Target |
|---|---|---|---|
| 200 ms segments | 447-499 | 532 | 800 and 1,000 |
| 2 s segments | 2,263-2,393 | 2,460 | 2,900 |
| `6b7445c` | 4,400-4,410 | 4,457 | |
| MediaMTX LL-HLS, defaults | 1,092-2,072 | 2,073 | |
| MediaMTX LL-HLS, held 0.4 s behind | 442-477 | 589 | |
| MediaMTX WebRTC | 116-126 | 232 | |
| 100 emulated phones, 200 ms segments | 653, 708, 762; `81c4eb3`: 626, 715, **979** | 763 | 800 and 1,000 |
| The same with an RTMP camera and sound, at `3a44092` | 689, 749, 763; `1b9a51d`, alternating: 650, 723, 756 | 782; 758 | 800 |
| Raw video, 2 s segments, an earlier commit | 2,429-2,440 | 2,459 | 2,900 |

### Separate machines

[The journal](multi-machine-runs.md) lists all runs.

`stand.json`, 200 ms segments, eight 8-core machines; ten heads, an edge and the origin leader crash. Two runs:
`full_share` 1, `kept_up`, failover within 324 ms. The p99 wait, 775-865 ms, is **43-71 %** above `simulate` (target 20 %), mostly
after the edge's restart. One run had **three playout violations** from a race in the emulator, since fixed.

At `6be9f51`, five power cuts of one to three origin machines during ingest lost none of 600 acknowledged segments and 152 clips.

### The picture

[Cameras](../docs/cameras.md#cores-and-presets) has the cores per camera, and [the journal](picture-per-bit.md#result) each rendition's SSIM and PSNR from `benchmarks/run picture`.

## CPU and delay

An idle virtual machine with 32 vCPUs (AMD EPYC, OpenJDK 17); ranges of two or three runs. The codec and the cached replay
were measured at `6b7445c`.

| Figure | Command | Target | Measured |
|---|---|---|---|
| Dense encode, 64 symbols, over ISA-L `gf_vect_mad` | `benchmarks/run codec` | 0.6 | 0.69-0.74 |
| Decode at 30 % loss, over ISA-L | | 0.5 | 0.82-0.88 |
| A member's receive path, share of a core, 200 ms segments, one loaded core, three runs | `benchmarks/run receive-path` | Half of `da272c7e` | **0.64-0.74 %**, 1.9-2.6 % in a cold JVM; `da272c7e`, alternating: 0.56-0.71, 2.3-2.5 |
| Its process's live heap, disk cache, at `81c4eb3` | | 32 MB | 12 MB |
| Edge p99 delay with TLS, 4 cores, 2,000 heads, 2 Gbit/s | `benchmarks/run edge tls` | 20 ms | **34 ms** (29-47); `81c4eb3`, alternating: **46 ms** (39-62) |
| The same with 125 heads and 100 Mbit/s, loaded machine | `benchmarks/run edge tls 0.1 60000 25` | 20 ms | 6-14, and **27-38** in one run |
| `simulate` of 60 s of the cluster, one core of a full 8-core machine | | 60 s | 26-**62** s |
| `simulate` of match day with 200 ms segments, 32 cores, three seeds | | 150 s | **222-238** s |
| `simulate` of `goal-stadium.json`, 23 threads, 48 GB, one run | | 30 minutes | 19 minutes |
| `simulate` of the arena, 8 cores | | 600 s | **633-770** s |
| `plan`, 6 busy cores, one run: 100,000 seats; the arena's bitrate at the selected width against every seat | [`gareplay plan`](../docs/plan.md#time-and-accuracy) | 600 s on 8; 10 % | **722 s**; 2.95 against 2.96 Mbit/s |
| Origin with 3 hours and 5,000 clips, loaded machine, one run | [`benchmarks/run origin`](../docs/origin.md#tests) | | Cut, rename or pin 7-9 ms; 64 s preview 0.3 s; backup 17 s; with one replica lost, a second restarts in 3-4 s |
| 200 uploads of 15.6 MB in 60 s beside a live camera, 8 cores, two runs | `benchmarks/run uploads` | No failure; previews within 60 s more; approval 10 s | None; 45 and **73 s**; 7.8 and 9.5 s |
| 40,000 sessions and their generator on 32 cores at `058bcb1`, three runs | `benchmarks/run crowd 40000` | At 100,000: first stripe p99 20 ms; 24 cores | **20.5-26 ms**; 11-12 cores |
| 100,000 sessions on 15 machines at `111ae5e`, [three runs](crowd-on-hosts.md) | [`bin/crowd`](../docs/load-tests.md#on-several-hosts) | The same; enrolment 60 s | **1.6-5.6 s**; **28-33 cores**; **160 s or never** |
| The same with faults, one run | `benchmarks/run crowd-faults 40000` | No gap of 1 s; one move per fault | 604 ms for an edge, **1,059** for the leader; up to **3** |
| 40,000 cuts in 5 s, 32 cores, one run at `058bcb1` | `benchmarks/run fan-rush` | All; p99 500 ms; publication lag p99 100 ms; no move | All; 233; 50; **316** |
| 16 streams to 200 edges, one run at `058bcb1` | `benchmarks/run fan-out` | Lag p99 100 ms | **2.9 s** |
| Restart after 12 hours of 16 streams, 24 cores, tmpfs, six runs | `benchmarks/run restart` | 10 s | One replica 6.3-8.0 s; all three 8.3-**11.7 s** |
| Issuing or revoking 40,000 and 400,000 tickets, overloaded machine | `gareplay ticket` | | 3-4 s and 8-12 s |
| Start of a cached replay, 8 vCPUs of a loaded machine | `benchmarks/run cached-replay` | 100 ms | Client API 1-3 ms (worst 12); HTTP 4-9 (25); first frame in Chromium 34-78 (**122**) |
