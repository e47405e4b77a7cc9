# Saving all of a recording, or failing

## Problem

ffmpeg exits with 0 after it has skipped a DASH period, the segments after an HLS discontinuity, a second `EXT-X-MAP`, a missing segment or the end of a truncated file.
Of 12 s in two DASH periods, `publish` saved 7 and exited with 0. The only check was a heuristic on the decoder's log for MPEG-TS, and each new input needed another rule.

## Decision

Two independent mechanisms, so that a gap in the first is an error and not a loss.

1. **Follow what the container declares.** `HlsSplitter`, `DashSplitter` and `ContainerLayout` divide a recording into parts, and each part gets its own decoder.
2. **Compare.** `CompletenessCheck` compares the decoded frames with ffprobe's listing of all tracks' packets, the listing with what the container or the manifest declares,
   and the written sound with the decoded sound.

## What was tried

| Option | Result |
|---|---|
| Compare with the declared duration | Not built: it includes pauses, subtitles and edits, and says nothing of sound. It remains only for manifests, FLV and MXF. |
| Compare frame counts | Not built: the decoder drops frames of slow motion and merges fields. `TrackCoverage` counts each frame for its step, up to 42 ms. |
| One DASH manifest per period, for ffmpeg's DASH demuxer | Built first; 6 of 7 seeds failed. The demuxer skips the first entry of a `SegmentList` with `startNumber="1"` without a message, so ffprobe missed it too. It also failed on a period's relative `BaseURL`. |
| Translate each period to HLS | Chosen. Java knows every segment, and one demuxer serves both formats. |
| Download manifests with Java's HTTP client | Not built: it would differ from the decoder in authentication, certificates and proxies. ffmpeg downloads them, and its log gives the redirects. |
| Ignore all packets of up to 8 bytes, for MPEG-4's uncoded pictures | Hid the loss of an audio track: silent AAC is that small. Now only for video. |
| Count packets without a timestamp by their duration | Refused 3 complete files in 15: ffprobe's H.264 parser cuts MPEG-2 on the same PID into many packets. They count nothing. |
| Count from the first key frame | Refused a capture that joins a stream with intra refresh, whose first 0.7 s give no picture. That refresh is exempt. |

## What the property test found

`SplicePropertyTest` joins numbered frames and tones in 13 containers. Besides the above:

- A part without audio let silence run 100 ms ahead, which displaced the next part's first sound.
- A part whose timestamps overlapped the previous one's by under 100 ms lost its first frames as jitter.
- After a change of the sample rate, ffmpeg 5.1 scales one frame's timestamp by the ratio of the rates. That frame held back 2.5 s of sound.
- A restart of timestamps at a change of the audio track lost all later video.
- In MPEG-PS, a change of one track cost a frame of video or 120 ms of sound.
- Truncated MPEG-PS, and an HLS segment that lacks only its last frame, passed the check.

Still open, below the check's tolerance:

- A change of size within one track costs the one or two pictures that the decoder and the deinterlacer hold, and with a jump of timestamps up to 100 ms of sound. The test allows exactly these.
  `-reinit_filter 0` would need deinterlacing after scaling, and was not tried.

## Cost

The check took 70 to 500 ms for 56 files of up to 6 s, most about 100 ms, on a loaded machine. A recording at a URL is downloaded twice.
The six phone recordings of [upload-normalisation.md](upload-normalisation.md) pass it.

## Surround sound

The default was the first pair, so 5.1 lost its speech. A live source's layout is unknown when the filters are chosen, and can change. So `aformat` admits every channel count but 3, 5, 6 and 7,
which ffmpeg then downmixes. Two attempts failed: naming a sample format there made ffmpeg convert all layouts, talkback included, and ffmpeg refuses `stereo` beside `2C`; the target is 2.1.
SMPTE 302M and PCM without a layout get 5.1 from ffmpeg itself, so the decoder restarts once with the first pair.
