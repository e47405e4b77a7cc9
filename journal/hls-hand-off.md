# Camera-to-screen delay and the HLS hand-off

The page described here was replaced; see `live-edge-player.md`.

## Problem

A segment can be played only once it is complete and verified. With 2 s segments and a 600 ms playout delay, no player that survives a segment arriving at its deadline can be under 2.6 s plus encoding. The target is 3.5 s. HLS players poll the playlist and aim for three segments of buffer.

## Method

`ScreenDelayBenchmark` draws the capture time into raw frames, encodes them with the real camera command (720p, 4 Mbit/s), and reads the time back from the frames that headless Chromium presents. A run lasts 30 s after 10 s of warm-up. The hand-off mode replaces the network with a script: full segments arrive 150 ms after capture end, and every third segment is key-only at 600 ms. Variants ran alternately on a shared 32-core machine at a load average of 17 to 26.

## Results

| Player | Median delay of three runs (ms) | Stalls |
|---|---|---|
| hls.js with its default buffer target, polling | 5,267, 3,653, 3,280 | 0, 0, 1 |
| Blocking reloads and `liveSyncDuration`, no controller | 2,837, 3,353, 2,732 | 0, 0, 1 |
| Controller, polling | 3,111, 3,161, 3,162 | 0, 30, 30 |
| **Controller and blocking reloads, 300 ms margin** | 3,127, 3,104, 3,108 | 0, 0, 0 |
| The same with a 100 ms margin | 2,908, 2,922, 2,912 | 0, 0, 0 |

We expected the first row to be above 6 s. It is lower because the page joins a stream that has only one or two segments, so hls.js cannot start three segments back. It understates what a fan joining mid-match would see.

Without the controller, the delay depends on when the page was opened, and a stall corrects one that is too low. With polling, the result depends on the phase between the poll timer and the segments: two of three runs stalled continually. Each change is needed.

The 100 ms margin gains 200 ms and did not stall here. We kept 300 ms because phones are slower than this machine and none was measured.

Through the whole system (publisher, three replicas, two edges, 100 phones, emulated channel):

| Load average | Median (ms) | p99 (ms) | Stalls |
|---|---|---|---|
| 50 | 3,062 | 3,113 | 0 |
| 148 | 3,119 | 3,186 | 0 |
| 202 | 3,235 | 5,585 | 3 |

The cause of the last run's stalls was not isolated; the machine had six runnable threads per core.

## Design

The server stamps each segment with `EXT-X-PROGRAM-DATE-TIME`, estimated from the earliest arrival on the current timeline. The page compares the playhead with that schedule every 100 ms. It corrects small errors with a 5 % rate change, seeks if it is over 500 ms late, and holds the picture if it is over 200 ms early.

Holding was wrong after a camera switch. In the demo the phone has usually overheard the other stream, so its picture appeared after 39 to 257 ms (12 switches), and then stood still for 2.2 s at the default playout delay. After a switch the page now builds its buffer by playing at 75 % speed. The cost is a possible stall if a segment arrives late in those first seconds. In 12 further switches the picture was never held; it appeared within 242 ms in eleven and after 1,720 ms in one.

Partial segments, the usual low-latency HLS technique, cannot help: no part may play before the hash of the whole segment is published.
