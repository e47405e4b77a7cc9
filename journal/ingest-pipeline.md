# One ingest pipeline, with the timeline in Java

## Problem

Release 0.1.0 ran one ffmpeg command from source to fMP4. On real processes, absent audio froze the video or added 12 s of delay, a silent source hung `publish`, timestamp jumps lost video, and HDR from a URL was not tone-mapped. The common cause: one command must fix its filters and tracks before it has seen the source, and its muxer waits for both tracks.

## Options

| Option | Assessment |
|---|---|
| Tune the command (`max_interleave_delta`, `rw_timeout`, `setpts`) | Not built. The header still waits for the first audio frame, independent `setpts` repairs cannot tell an audio gap from a jump, and the options differ between versions. |
| Probe a URL, then connect again | Not built. Listeners and cameras that accept one connection cannot be probed. |
| Raw frames to Java in NUT or Matroska | Not built. Muxers clamp timestamps that step back, and wait for both tracks. |
| **Raw video on a pipe, PCM on a socket, timestamps from `showinfo`** | Chosen. The tracks never wait for each other, and the timeline is plain code that tests drive without ffmpeg. The price is a parser for ffmpeg's log. |
| All renditions in one encoder process | Not built. ffmpeg 5.1 runs encoders one after another. |
| **One process per rendition, FLV out, our own packager** | Chosen. FLV frames leave at once, and audio is encoded once. |

The tests pass on ffmpeg 5.1, 6.1, 8.1 and 9.0. conda-forge's builds lack SRT, so it is tested on 5.1 only.

## Delay and CPU

A 720p30 FLV with sound, replayed in real time over TCP; time from the arrival of a chunk's first frame until the chunk is ready. Three alternating runs on a shared 32-core machine at a load of about 20.

| Build | Median | p95 | Cores |
|---|---|---|---|
| 0.1.0 | 700, 695, 691 ms | 713, 709, 702 | 0.96, 0.95, 0.92 |
| New, one rendition | 261, 260, 261 ms | 273, 271, 272 | 1.14, 1.23, 1.08 |
| New, six renditions | 261, 260, 260 ms | 274, 273, 277 | 3.29, 3.32, 3.23 |

The old build's extra delay is probably the decoder's frame threads, which are now off for live sources; that change was not measured alone. The floor is 167 ms, the sixth frame. `yadif` holds one frame (33 ms), and the AAC encoder needs 43 to 64 ms of audio beyond the chunk. Without sound the median was 230 ms, and 271 in a later run under heavier load. Sending a chunk before its last audio frames would not move the playable edge, and the wait for audio hides `yadif`, so both stay.

A 60 s upload of 1080p50 took 220 core-seconds, and 65 s at a load of 100.

## A pulled cable

Real origin, two edges, three phones and Chromium, with the camera in another network namespace. The camera sends a key frame every 2 s, drops its audio for 8 s, and later loses its link for 10 s. One run each, at a load of 16 to 35.

| Transport, segments | Delay before the pull | First new picture after the return | Delay 5 s after the return |
|---|---|---|---|
| TCP pull, 200 ms | 0.56 s | 2.6 s | 0.56 s |
| RTSP pull from MediaMTX (no audio), 200 ms | 0.53 s | 2.8 s | 0.56 s |
| SRT push, 200 ms | 0.81 s | 0.6 s | 0.82 s |
| RTMP push, 200 ms | 0.64 s | 4.5 s, with the sender's own 2.2 s probe | 0.63 s |
| TCP pull, 2 s | 2.35 s | 4.4 s | 2.62 s, settling at 2.83 |
| RTSP pull, 2 s | 2.42 s | 4.3 s | 2.42 s |

The 2.83 s came from the player allowing for the 0.5 s that video had waited for the lost audio. That wait now follows the source's own packet interval, down to 150 ms. With that, at a load of up to 100, TCP pull was back after 3.2 s at 2.51 to 2.54 s (2.51 before) with 2 s segments, and after 1.6 s at 0.69 s (0.71 before) with 200 ms.

In the first runs, at a load of 100, the publisher needed many seconds to catch up on its start, and the player took that for jitter and stayed 3 to 5 s behind. Both the player and the publisher (see below) have changed since.

## A slow host

At first one thread wrote each picture to all six encoders. A picture takes 22 refills of a pipe, so on a busy host the scheduling waits added up: on noisy input, chunks were 2.2 and 4.7 s behind after 18 s. With one writer per encoder, in alternating runs at a load of 30 to 55, they stayed at 0.16 and 0.21 s. The delay table predates this change; after it, six renditions had medians of 260, 260, 261 ms and p95 of 271, 272, 277 ms.

A host that is simply too slow used to fall behind without limit. A first guard counted only the time blocked on the encoders, and never fired on two cores, where decoding was as starved. The guard now compares wall time with timestamps, and skips to the present at 3 s. On two shared cores it fired every 7 s.

## Colour

The colour space is known only from the first decoded frame, so conversion is in Java, per frame, on 8-bit pictures (HDR is dithered to 8 bits first). The old per-channel curve desaturated colours. One gain from the largest channel keeps 70 % (HLG) and 85 % (PQ) of a green whose saturation is 83 %.

## Wrong guesses

- `setparams` tags the encoder's output. ffmpeg 5.1 needs `-colorspace` and its siblings; that was part of the untagged-colour fault.
- `asetnsamples` could give fixed-size audio blocks. With it, ffmpeg 5.1 reported 4 s of audio too late to show that a still picture had sound. Sizes now come from the log.
- An audio block that fits nowhere can be dropped once a later one fits. When audio leads the video and both jump back by less than the lead, that lost up to 0.5 s.
- A symmetric tolerance of 0.6 frames. It took the odd frames of a 50 fps source, so a 2 s file became 2.04 s, and one of 64 s would have been refused.
- A 200 ms probe finds the frame rate. RTMP and SRT pulls from MediaMTX turned 50 into 30, so five pictures' timestamps now decide when the declared rate is no standard one.
- ffmpeg checks an RTMP stream key. It only warns, so the decoder acts on the warning.
