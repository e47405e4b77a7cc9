# Normalising fans' uploads

## Problem

Phone recordings come rotated, in HDR, at variable frame rates, with location tags, and with PCM audio or none. They are also untrusted input to ffmpeg.

## Decisions

**Tone mapping without `zscale`.** The first version used `zscale` and `tonemap`, and passed on Debian's ffmpeg 5.1. conda-forge's 9.0 has no `zscale`, and refused the iPhone sample with "Filter not found". Detecting the filter would have left two paths. The one path now is a 12-bit lookup table (inverse HLG or PQ, then a Reinhard curve), a gamut matrix and a gamma table, all built into ffmpeg. It works per channel and ignores Dolby Vision metadata, so saturated highlights shift in hue. The capture tests pass on both versions.

**An allow list of demuxers.** A protocol allow list cannot protect local files, because the upload itself is a file. The test shows it: without restrictions a two-line `ffconcat` upload transcodes a neighbouring file, and with them it is refused.

**Headers are not trusted for the duration limit.** A browser's WebM has no duration. The normaliser transcodes at most 33 segments and refuses the result if it exceeds 32. An honest header is refused sooner: 130 ms for a 112 MB, 120 s file.

**Portrait stays portrait.** Letterboxing into 1280x720 would leave 405x720 pixels of picture. Each segment has its own init segment, so 720x1280 costs nothing in the protocol.

## Results

Six public recordings from the androidx/media test data, ffmpeg 5.1, on a loaded machine. All are upright and no location tag remains.

| File | Video duration | Result | Time |
|---|---|---|---|
| dolbyVision-hdr.MOV | 107 ms | 100 ms | 0.8 s |
| h265_with_metadata_track.mp4 | 100 ms | 100 ms | 0.5 s |
| portrait_4k60.mp4 | 300 ms | 300 ms | 1.5 s |
| sample_android_slow_motion.mp4 | 525 ms | 533 ms | 0.6 s |
| sample_sef_slow_motion.mp4 | 2,100 ms | 2,100 ms (2,067 on 9.0) | 0.9 s |
| sowt-with-video.mov | 2,000 ms | 2,000 ms | 1.1 s |

Time grows linearly: 1.9 s for 6 s of 1080p50 and 17.8 s for 60 s. Codecs are limited to four threads each, because the origin publishes live segments on the same host.

Uploads now share the live path, which replaced the filters above; see `ingest-pipeline.md`.
