# The start of a cached replay

A cached replay must start within 100 ms and cost no tower video. The only figure was one sample of
98 ms. `benchmarks/run cached-replay` now takes 20 samples of each case. It ran on 8 vCPUs of a
32-vCPU machine, together with the emulated venue; other work kept the load average between 2 and 65.
Chromium decoded and composited in software.

## Where the time went

We expected the phone to be the cause, because it assembles and hashes a whole clip in one call. It
was not: the listener receives the first segment while the others are assembled. Over all six runs:

| Interface | Medians (ms) | Worst (ms) |
|---|---|---|
| `requestClip` to the first segment | 1.1 to 3.1 | 12 |
| Playlist, init segment and first segment over HTTP | 3.5 to 8.9 | 25 |

The benchmark's phone caches in memory. A `gareplay phone` process with its cache on disk and real
720p video took 6.5 to 7.6 ms over HTTP (worst 19 of 80), with 10 or 5,000 clips listed. After a
restart of that process, the first playlist took 126 ms and the next two 12 ms. The JVM was cold, and
the disk cache holds no manifests; the two causes were not separated.

The time went in the page. A trace of hls.js's events showed 100 ms without activity whenever the
playlist arrived before the MediaSource opened: hls.js 1.4.12 then waits for its next timer tick. So
the faster the server answered, the later the replay started.

## Options

Each variant ran in turn against the demo, in a new browser, on a busy host. Times are in ms.

| Variant | A page's first replay, three runs | Median of 21 later ones |
|---|---|---|
| Unchanged | 204 to 261 | 196 |
| Load the playlist after the MediaSource opens | 139 to 165 | 124 |
| `startFragPrefetch` | 136 to 205 | 93 |
| **`startLoad` when the MediaSource opens** | 151 to 209 | 96 |
| The same, buffering one segment only | 113 to 209 | 96 |

`startFragPrefetch` only moves the race to the init segment. In a second series of ten browsers each,
creating the native controls after the first frame cut the first replay's median from 117 to 79 ms
by itself. Both changes were kept.

## Result

Click to first frame in ms, as median (worst). The old and the new page ran alternately.

| Case | Old, three runs | New, three runs |
|---|---|---|
| A page's first replay | 185, 168, 166 | 57, **101**, 95 |
| 10 s, new clip, including that first replay | 50 (185), 51 (168), 46 (166) | 38 (57), 52 (**101**), 68 (95) |
| 10 s, same clip again | 138 (158), 142 (170), 136 (146) | 35 (44), 45 (58), 57 (70) |
| 64 s, new clip | 59 (81), 62 (107), 56 (67) | 78 (**122**), 42 (56), 62 (86) |
| 64 s, same clip again | 141 (152), 143 (168), 139 (145) | 56 (96), 34 (42), 50 (64) |

A new clip's playlist usually lost the race anyway, so those medians did not improve. A page's first
replay has no margin, and a busy host exceeds the target.

## Tower video

The first check expected 0 bytes after the live stream had ended, and found 3,948. The edge keeps
rotating heads and sends each new one a test symbol. The check now counts the new heads: one run had
none and 0 bytes, and four had one and 1,388 to 1,396 bytes. The phone sent no replay request.
