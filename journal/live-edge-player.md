# Playing at the live edge

## Problem

The page played every frame at a fixed time: one segment, plus the whole playout delay, plus 300 ms after capture (`hls-hand-off.md`). At the defaults that was 4.4 s, although most segments are verified within 0.3 s. Shorter segments alone would have left 2.5 s. The page also depended on hls.js 1.4.12, which does not run on iPhones.

## Getting segments into the browser

| Option | Result |
|---|---|
| A newer hls.js with the page's own rate control | Its current release was not available as a Maven artifact, so the build would have needed Node.js or a 500 kB file in the repository. Each part costs a playlist reload and a second request. |
| A WebSocket or one endless response | Needs framing and reconnection; HttpCore has no WebSocket. Not built. |
| **One long poll per segment, into Media Source Extensions** | The next request is waiting long before its segment exists, so it adds no delay. The same 80 lines play live video, clips and instant replays, also through `ManagedMediaSource`. |

HLS with low-latency parts remains for other players and for browsers without Media Source Extensions. hls.js is now only a test player.

The server keeps one continuous timeline, and rewrites timestamps after a pause, restart or switch. ffmpeg 5.1 ignores `EXT-X-DISCONTINUITY` and used to drop a fragment there; it now decodes every frame.

## Sizing the buffer

Variants of the page played the same 200 ms segments side by side in headless Chromium. Waits were 50 ms plus a lognormal (median 120 ms, sigma 0.4); "spikes" adds 500 ms to one segment every 40 s. The delay is read from a time code in the pixels, and a stall is one picture shown for 150 ms. Each run lasted 80 s, on a shared 32-core machine at a load average of 25 to 39.

| Variant | Median / p99 (ms) | Stalls | With spikes | Stalls |
|---|---|---|---|---|
| No allowance for waits | 575 / 739 | 10 | 584 / 952 | 13 |
| Longest wait of the last minute | 791 / 890 | 0 | 1,068 / 1,151 | 1 |
| **Second-longest wait** | 725 / 840 | 1 | 801 / 1,100 | 2 |
| The same, catching up at 5 % only | 772 / 925 | 0 | 801 / 1,083 | 2 |
| The same, without the 40 ms margin | 724 / 823 | 1 | 751 / 1,084 | 2 |
| The same, without holds | 742 / 790 | 0 | 801 / 1,100 | 2 |

The longest wait lets one spike cost a minute of delay. A late segment also delays those behind it, so these do not count as waits; nor do skips, which no buffer would have saved.

Two faults of that rule appeared on real processes. Waits were measured against the lowest offset of the whole minute, so a camera's start-up backlog counted as jitter and kept the page 2 to 5 s behind. And 15 s of interference kept it 2 s behind for a minute afterwards. A wait is now measured against earlier arrivals only, and the worst *incident*, not the worst segment, is left out once it has ended. With the final rule and thresholds, seeds 2 and 3 below gave 776 and 790 ms without a stall, and the run with spikes 862 ms with three.

## Holding

The last row above suggested that holds are useless. A 170 s run with spikes showed otherwise: five underflows froze the picture for up to 950 ms, against 368 ms with holds. Our wrong guess was the threshold. We started at 140 ms of buffer, but Chromium did not underflow at 70 ms, and an early hold turns a slightly late segment into a stall.

| Hold below + margin (ms) | Seed 2, median | Seed 3, median and longest picture | Spikes, 170 s: stalls, longest picture |
|---|---|---|---|
| No hold, 180 | 808 | 840, 51 | 3, 950 |
| 140 + 40 | 825 | 840, 133 | 4, 368 |
| 100 + 80 | 808 | 840, 101 | 3, 333 |
| 70 + 110 | 808 | 856, 51 | 2, 317 |
| 100 + 50 | 775 | 823, 167 | 4, 366 |

We chose 80 + 70. Phones with larger audio buffers may need more; none was measured.

## Result

A 640x360 camera at 1.1 Mbit/s, one origin, two edges and three phones on loopback multicast, at commit 16893dd. MediaMTX is unicast on loopback. Three alternating rounds of 40 s, on 32 shared AMD EPYC cores at a load average of 42 to 116; every measured process ran at nice -15. At normal priority and a load of 86 to 211, all systems stalled and had a p99 of seconds, except one WebRTC run.

| System | Median of each run (ms) | Worst p99 | Stalls |
|---|---|---|---|
| Commit 6b7445c | 4,405, 4,410, 4,400 | 4,457 | 0 |
| The page, 2 s segments | 2,393, 2,282, 2,263 | 2,460 | 0 |
| **The page, 200 ms segments** | 497, 499, 447 | 532 | 0 |
| Our HLS parts, hls.js defaults | 1,929, 1,027, 1,154 | 1,930 | 0 |
| Our HLS parts, hls.js held 0.4 s behind | 497, 444, 471 | 763 | 7, 0, 0 |
| MediaMTX LL-HLS, hls.js defaults | 1,260, 2,072, 1,092 | 2,073 | 0 |
| MediaMTX LL-HLS, hls.js held 0.4 s behind | 477, 455, 442 | 589 | 0 |
| MediaMTX WebRTC | 116, 126, 119 | 232 | 0 |

The player alone gains 2.1 s, and short segments another 1.8 s. On a perfect link, a well-chosen fixed delay on hls.js is as fast as the page; the page needs no such choice.

`benchmarks/run screen-delay` (720p with six renditions, 100 phones on the emulated channel, 60 s) at commit 56547ab, nice -15, load 25 to 57:

| Segments | Median of each run (ms) | p99 | Stalls |
|---|---|---|---|
| 200 ms | 819, 720, 921 | 837, 2,352, 2,423 | 0 |
| 2 s | 2,661, 2,444, 2,596 | 2,745, 2,512, 3,313 | 0 |

With 200 ms segments this misses the targets of 0.8 s and 1.0 s in two runs of three each.
A fourth run, at a load of 77, gave 2,340 ms with 11 stalls, and was catching up when it ended. We did not isolate whether the host or the relay made segments late in these runs.

## An RTMP camera on twelve cores

`ScreenDelayBenchmark#measureRtmpDelay` at c4b9eeda, unshortened, on 12 reserved vCPUs of a busy machine. The camera presents a stream key,
and its own encoding of 720p with sound counts.

| Run | Median / p99 (ms) | Stalls | Frames of 1,800 | Duration with the build (s) |
|---|---|---|---|---|
| 1 | 698 / 732 | 0 | 1,797 | 102 |
| 2 | 628 / 746 | 0 | 1,796 | 92 |
| 3 | 679 / 681 | 0 | 1,798 | 91 |

[The earlier timeout](quiet-machine-timings.md#41130e10-against-81c4eb3) did not recur, and its cause is still unknown. It was a limit of 66 s
from outside the benchmark, for 40 s of playback beside two other benchmarks. The runs above need 11 to 22 s beyond their playback, so a slow start would
suffice. A camera failure would have looked the same; the benchmark prints one since 447f0783.
