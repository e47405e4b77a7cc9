# Picture per bit

## Problem

With several cameras, most fans watch 0.4 to 2.4 Mbit/s. Those renditions were x264 `veryfast` at 540 lines or fewer, and a trial with VMAF had matched the 2.4 one with 1.24 to 1.42 Mbit/s of `medium` at 720 lines.
The target was a third fewer bits at every rendition, with H.264 as phones already play it and no more delay.

## Method

No VMAF was at hand: neither Debian's nor conda-forge's ffmpeg has it. Figures are **SSIM in dB / PSNR in dB** of luma, after scaling back to 720 lines. At these bitrates, a third of the bits is about 1.5 dB of either.

No package has football either. `benchmarks/picture-clips` makes clips of 6 s from footage that was compressed before:

| Clip | Source | Use |
|---|---|---|
| `tuning-pan` | OpenCV's pedestrians on grass, tiled, with a synthetic pan | Tuning |
| `tuning-cockatoo` | imageio's handheld close-up | Tuning |
| `fast-pan` | Later frames of the pedestrians, with a synthetic pan of up to 830 pixels a second and a roll | Check |
| `fixed-camera` | Later frames of the pedestrians, enlarged | Check |
| `phone` | A phone's 1080p from Debian's forensics samples, forwards and backwards | Check |
| `rendered-match` | The built-in synthetic match, enlarged, with noise | Check |

Two of the four share their scene with a tuning clip. One setting, `aq-strength`, was chosen from the tuning figures, but after a first check had shown a lower PSNR on `fast-pan`.

## Result

**The target is missed.** Only `phone`, and only by PSNR, saves a third at every rendition in the table. The old 2.4 rendition needs 1.1 to 1.65 Mbit/s on the two smooth clips, and 2.1 to 2.4 on the two detailed ones.
One run each of `benchmarks/run picture`, on a shared Xeon host, with the three origins on the publisher's cores.
The Mbit/s at which the new ladder on eight cores matches an old rendition, interpolated, by SSIM / by PSNR:

| Old rendition | `fast-pan` | `fixed-camera` | `phone` | `rendered-match` |
|---|---|---|---|---|
| 4.0 | 3.94 / over 4 | 3.76 / 3.90 | 3.02 / 2.16 | 1.39 / 1.16 |
| 2.4 | 2.17 / 2.06 | 2.39 / 2.27 | 1.65 / 1.41 | 1.45 / 1.13 |
| 1.6 | 1.51 / 1.49 | 1.46 / 1.46 | 1.15 / 0.90 | 1.23 / 1.10 |
| 0.8 | 0.67 / 0.68 | 0.62 / 0.64 | 0.54 / 0.48 | 0.64 / 0.60 |

| Rendition | `fast-pan` | `fixed-camera` | `phone` | `rendered-match` |
|---|---|---|---|---|
| Old 4.0 | 16.04 / 40.96 | 17.49 / 43.54 | 20.08 / 47.50 | 14.56 / 41.66 |
| Eight cores, 4.0 | 16.10 / 40.77 | 17.70 / 43.65 | 20.51 / 48.89 | 15.20 / 44.40 |
| Four cores, 4.0 | 15.94 / 40.61 | 17.72 / 43.68 | 20.17 / 48.50 | 14.90 / 43.74 |
| Old 2.4 | 13.68 / 37.69 | 16.07 / 41.45 | 19.28 / 46.46 | 14.60 / 41.44 |
| Eight cores, 2.4 | 14.14 / 38.54 | 16.08 / 41.68 | 19.76 / 47.74 | 14.91 / 43.69 |
| Four cores, 2.4 | 13.72 / 37.44 | 16.48 / 41.76 | 19.45 / 47.31 | 14.84 / 42.49 |
| Old 1.6 | 11.94 / 35.79 | 14.29 / 39.64 | 18.74 / 45.48 | 14.46 / 41.20 |
| Eight cores, 1.6 | 12.25 / 36.25 | 14.65 / 40.06 | 19.24 / 46.82 | 14.68 / 42.85 |
| Four cores, 1.6 | 12.08 / 35.65 | 14.96 / 40.13 | 18.97 / 46.43 | 14.69 / 42.13 |
| Old 0.8 | 8.87 / 31.52 | 11.37 / 35.82 | 17.65 / 43.54 | 13.33 / 36.49 |
| Eight cores, 0.8 | 9.65 / 32.58 | 12.76 / 37.48 | 18.35 / 45.27 | 13.80 / 38.44 |
| Four cores, 0.8 | 9.06 / 31.50 | 12.34 / 36.40 | 17.97 / 44.46 | 13.52 / 36.89 |
| Old 0.4 | 6.72 / 28.35 | 8.46 / 32.11 | 16.27 / 41.16 | 11.64 / 33.23 |
| Eight cores, 0.4 | 7.07 / 28.85 | 9.47 / 33.21 | 17.11 / 42.94 | 12.24 / 34.79 |
| Four cores, 0.4 | 6.89 / 28.36 | 9.48 / 32.85 | 16.68 / 42.03 | 11.98 / 33.73 |

- On `fast-pan`, the top rendition has 0.2 dB less PSNR than before. On four cores, that clip and `phone` were measured after a step down to `superfast`, at which `fast-pan` is up to 0.35 dB worse than before.
- The median time from a segment's first frame until it is saved rose from 276 and 280 ms to 288 and 297 on eight cores (`phone` and `fast-pan`). On four it was 287 to 305 against 288 to 296. The cause was not traced; the encoders have fewer threads, and the cores are busier. The delay to the screen was not measured again.
- The largest segment is 1.2 to 1.6 times the mean, and was 1.1 to 1.6.
- Four busy loops that started beside a publisher on eight cores caused one step down, and no frame was lost.
- Exports with changes of preset, and key-only, frozen and filled segments, decode to the same pictures in ffmpeg and OpenH264. ffmpeg's wrapper of OpenH264 loses a picture at most changes of size, as it did before.

## Each change by itself

1,480 kbit/s of video, the share of the 1.6 rendition. The old 2.4 rendition has 12.39 / 35.28 and 19.53 / 45.55.

| Setting | `tuning-pan` | `tuning-cockatoo` | Cores | Kept |
|---|---|---|---|---|
| Old: `veryfast`, 540 lines | 10.82 / 33.79 | 18.18 / 43.56 | 0.3 | |
| 720 lines | 10.80 / 34.52 | 19.08 / 44.33 | 0.5 | Yes |
| And `faster` (the base of the next five) | 11.13 / 35.03 | 19.90 / 45.38 | 0.6 | Yes |
| Macroblock tree without lookahead | 11.56 / 35.26 | 19.85 / 45.31 | 0.6 | Yes |
| `aq-mode=2` | 11.31 / 34.87 | 20.18 / 45.89 | 0.7 | Yes |
| One slice instead of four | 11.24 / 35.10 | 20.21 / 45.78 | 0.6 | Two to four |
| One frame of lookahead, which also spends 3 to 7 % more bits | 11.53 / 35.44 | 20.04 / 45.60 | 0.6 | No: 33 ms |
| `medium` | 11.14 / 35.01 | 20.13 / 45.75 | 1.2 | No |
| All kept, `psy=0`, two slices: `faster` | 11.73 / 35.15 | 20.29 / 46.03 | 0.7 | |
| `fast` | 11.84 / 35.33 | 20.69 / 46.63 | 1.0 | Yes |
| `medium` | 11.89 / 35.40 | 20.74 / 46.70 | 1.3 | No |
| `slow` | 12.03 / 35.66 | 20.70 / 46.80 | 2.1 | No |
| Final: `fast`, `qcomp=0.5`, `aq-strength=0.8`, four slices | 11.74 / 35.54 | 20.46 / 46.48 | 1.2 | |

- We expected the preset to give most of the gain. Beyond `fast` it gives nothing that a core is worth.
- `psy=0` suits these metrics. It was kept because `veryfast` has no psychovisual RD either, so both sides are alike; whether viewers would prefer it on was not tested.
- `umh`, `trellis=2`, `ipratio=2` and Lanczos scaling each gave under 0.15 dB. Capped CRF raised the largest segment to 1.75 times the nominal one.

## Sizes

With `fast`; the chosen size is bold. Detail wants more lines, and blurred motion fewer.

| Rendition | Lines: `tuning-pan`; `tuning-cockatoo` (PSNR) |
|---|---|
| 1.2 | **720**: 33.70; 44.97. 540: 32.91; 43.05 |
| 0.8 | 720: 31.52; 41.49. 540: 31.27; 40.83. **432**: 30.92; 41.19, for half the CPU time of 720 |
| 0.6 | 540: 29.96; 38.95. 432: 29.86; 39.56. **360**: 29.54; 40.17 |
| 0.4 | 360: 28.08; 37.48. **324**: 28.10; 37.74. 270: 27.70; 37.96 |

All renditions keep the source's frame rate: the packager needs equal frame counts, and a lower rate was not tried.
Below 1 Mbit/s the sound has 64 kbit/s instead of 96, which gives the video of the 0.4 rendition 11 % more. That was chosen from the shares, without a listening test.

## Why the low renditions rarely save a third

The old 0.8 rendition has 7.98 / 30.06 and 16.46 / 40.87. With a quarter fewer bits:

| 512 kbit/s of video | `tuning-pan` | `tuning-cockatoo` |
|---|---|---|
| Final | 7.58 / 29.69 | 16.01 / 40.41 |
| `veryslow` at 432 lines, three times the CPU time | 7.72 / 30.31 | 15.75 / 40.17 |
| Three B-frames and ten frames of lookahead at 432 lines, which add over 0.3 s | 8.30 / 30.67 | 15.46 / 39.55 |

So even x264's slowest preset does not save a quarter. The higher renditions gain mostly because they had too few lines, and the low ones already had about the right number.
B-frames help only one clip, and the phones' skip frames and trimming assume that there are none.

## Bursts

The model's key frames of 15 % are not this encoder's: with its rate buffer of 250 ms, they already were 4 to 6 % of the bytes. `faster` at 1,480 kbit/s on `tuning-pan`:

| Rate buffer | Picture | Largest 200 ms, over the nominal | Key frames |
|---|---|---|---|
| 180 ms | 11.36 / 34.68 | 1.32 | 4.0 % |
| **250 ms** | 11.73 / 35.15 | 1.48 | 5.4 % |
| 350 ms | 12.03 / 35.47 | 1.64 | 7.5 % |

A peak that is 11 % lower costs 0.4 dB, which is about 10 % of the bits. Per byte of the largest segment nothing is gained, and per byte on average it loses, so the buffer stays.
Intra refresh was not built: switches, replays and the key layer all need whole key frames. Uploads are fetched in groups of 2 s, so they get 500 ms and x264's lookahead (12.71 / 36.50 with `fast`).

## The ladder

Eight renditions from 4 to 0.4 Mbit/s cannot have steps under 28 %. The new ones, 1.2 and 0.6, split the two steps of 50 %, and the old six stay, so that no zone gets less than before.
For a capacity that is uniform in its logarithm, a zone loses 15 % on average instead of 23, and at worst 33 instead of 50. The origin stores and sends 14.2 Mbit/s per camera instead of 12.4.

## Choosing the presets

| Option | Assessment |
|---|---|
| A trial encode at the start | Not built. It delays the start, and sees neither the footage nor a second camera that starts later. |
| The encoders' CPU time against the core count | Not built. It misses other programs, and a single encoder that its threads limit. |
| **The time that the slowest encoder takes per picture** | Chosen. It includes all of these. |
| Sizes that change with the level | Not built. Nearly every stream would change its format after 4 s, in exports too. The core count chooses them once. |

Each level's processes start half a second early, and take over at a key frame. With equal `ref` and `stitchable`, their parameter sets are equal, which `RenditionEncoder` checks.
On four cores, the first version left `veryfast` during the start of the JVM; it now needs 0.7 s of accumulated delay. The second kept a backlog of 0.8 s at a load just under 1, so delay now accumulates from 0.95.

A host that suddenly becomes more than about twice too slow still drops video, because the step waits for a key frame.

## Captions

The pictures pass Java as raw frames, without their side data. Parsing the bitstream in Java would have covered only the three containers that it demultiplexes, so the decoder has a third output: each picture as one macroblock of H.264, with its captions.
No picture waits for that output, so captions can lead their picture by the decoder's queue of a few frames. Those of the last frames [were lost at first](bugs/bug-last-captions.md). Chromium does not decode them from Media Source Extensions, so the page does.
