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

Two further complete recordings were refused:

| Recording | Cause | Change |
|---|---|---|
| A capture cut from intra refresh with three B-frames | x264 declares the refresh in pictures, and the decoder counts only reference pictures. It started after 1.4 s, and the exemption ended at the next recovery point, after 1 s. | The exemption spans five periods, unless the decoder starts exactly at one of the later key frames, as it does after groups that it cannot decode. |
| Seed 1508: silent video on the PID of earlier sound | ffprobe keeps a PID's first medium, and its MP2 parser cut the pictures into 0.9 s of sound. | The listing reads each PES packet's stream id, and counts those as a further video track. Ignoring them would have hidden their loss in HLS. |

## What the property test found

`SplicePropertyTest` joins numbered frames and tones in 13 containers. Besides the above:

- A part without audio let silence run 100 ms ahead, which displaced the next part's first sound.
- A part whose timestamps overlapped the previous one's by under 100 ms lost its first frames as jitter.
- After a change of the sample rate, ffmpeg 5.1 scales one frame's timestamp by the ratio of the rates. That frame held back 2.5 s of sound.
- A restart of timestamps at a change of the audio track lost all later video.
- In MPEG-PS, a change of one track cost a frame of video or 120 ms of sound.
- Truncated MPEG-PS, and an HLS segment that lacks only its last frame, passed the check.

## A short pause in MPEG-PS

Of seeds 2000 to 2800, the 185 with MPEG-TS, MPEG-PS or HLS of MPEG-TS ran. Three of the 62 with MPEG-PS lost up to 120 ms of sound, which the check allows: 2276, 2575 and 2666.
In each, the timestamps pause for 0.8 s at a change of the video, and the new piece's first pack is sound. Only a jump of the clock by 1.5 s marked a splice, so that pack went to the old part, and the new one started within a frame.

| Option | Result |
|---|---|
| The standard's limit of 0.7 s for a step of the clock | All three still failed: the clock steps by only 0.3 to 0.5 s. |
| A system header after a padded packet | Not built: a muxer that pads each packet would restart the decoder at every group. |
| **A step of the audio's timestamps that exceeds the previous one by 0.2 s** | All three pass, and so do 46 further seeds with pauses of 0.2 to 0.6 s. As before, the packet must start with a frame. |

Where the video changes while one stream of sound goes on, its frame at the boundary can still be cut. The property test has no such source.

## A change of size

It cost one or two pictures, below the check's tolerance, and the sound beside them. Of 60 frames with one change, ffmpeg 5.1 output:

| Codec | No filter | `yadif` | `yadif` with fillers |
|---|---|---|---|
| H.264, HEVC | 60 | 59 | 60 |
| MPEG-2, MPEG-4 Part 2 | 59 | 58 | 59 |

So there were two causes. ffmpeg rebuilds its filters without flushing them, and its MPEG decoders discard their delayed picture.

| Option for the filters | Result |
|---|---|
| `-reinit_filter 0` | Not built: `yadif` needs one size, so it would follow the scaler, which blends the fields or halves their lines. |
| `yadif` only for sources that are interlaced | Not built: a source can become interlaced at any picture, and would then still lose one. |
| A filler after each picture | Chosen. `framepack=frameseq` emits two references to a picture at once. The second is marked progressive, so `yadif` only holds it, and `framestep` drops it. |

`yadif` then no longer sees the next picture. That was expected to cost quality, and did not: against the progressive original, PSNR went from 41.1 to 41.7 dB on the built-in match, and from 36.0 to 36.1 dB on `testsrc2`.

For MPEG-2, `SequenceTracker` starts a part at a sequence header with another size, or with another aspect ratio, which loses the same picture. It was first left out of MPEG-PS, whose splices already start parts; seed 66 has a splice without a jump of the clock.
Elsewhere, a change of size in these codecs demands as many frames as packets. The property test no longer allows any loss.

## Damage in MPEG-TS

ffprobe resynchronises exactly as the decoder does, so both agreed on a file with zeros. A scan for sync bytes had been rejected because it would delay the first picture; it does not if it runs with the check, at the end.
`TransportStreamCheck` reads the recording through the same demuxer, and fails on skipped bytes, on a continuity counter that jumps anywhere but at an entry point, and on packets of the wrong medium.

- Zeros at the end are an error even if a recorder wrote them as padding: an interrupted download of a preallocated file can have the same bytes.
- Counting inside the first pass would save a download, but needs a result from each `Source`, and misses a file whose damaged start leaves it to ffmpeg's demuxer.
- In HLS, ffmpeg owns the segments. `resync_size=32` makes ffprobe report the damage; 188 missed one of three test cases.
- Sound that took over the video's PID was selected correctly, but its part also repeated the last video, on the same PID. A part's audio now has a reserved PID, and that sound is saved; if its timestamps restart, it is an error. ffprobe 9 refuses such a file.

## A playlist that cannot be opened

Only ffmpeg's description of an open input told a recording from a live source, so a recording without any segment was retried like a camera. After a failure to open, the playlist is now read for `EXT-X-ENDLIST`.
Reading it before each connection would delay every live source. A URL that gives no playlist at all is still retried, because it may be a stream that has not started.

## Cost

The check took 70 to 500 ms for 56 files of up to 6 s, most about 100 ms, on a loaded machine. A recording at a URL is downloaded twice.
The six phone recordings of [upload-normalisation.md](upload-normalisation.md) pass it.

## Surround sound

The default was the first pair, so 5.1 lost its speech. A live source's layout is unknown when the filters are chosen, and can change. So `aformat` admits every channel count but 3, 5, 6 and 7,
which ffmpeg then downmixes. Two attempts failed: naming a sample format there made ffmpeg convert all layouts, talkback included, and ffmpeg refuses `stereo` beside `2C`; the target is 2.1.
SMPTE 302M and PCM without a layout get 5.1 from ffmpeg itself, so the decoder restarts once with the first pair.
