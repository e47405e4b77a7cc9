# A busy host replaced sound that had arrived with silence

- **Found by:** One failure of `TrackChangeTest` in CI, whose first 100 ms were silent. The row with MPEG-PS failed again at the first try on two busy cores.
- **Cause:** A pack of that stream holds 16 pictures, and their audio follows it. That exceeds the timeout of 0.5 s of video, so the sound survived only by the [extension for bursts](bug-k34-ffmpeg-9-loses-first-sound.md), which ended after 150 ms on the wall clock. The start of the encoders falls into that time.
- **Wrong guess:** A lost RTP packet. That row had its own defect, below.
- **Test:** `SlowDecoderTest`, `RtpReorderQueueTest`.

| Change | Pause of the pipeline | Pauses of the decoder |
|---|---|---|
| None | Loses the first 0.1 s | Loses sound |
| The 150 ms count only the waits for the decoder | Complete | Loses 0.5 s of tone in 3 s |
| **Also: the extension applies to each picture that precedes an audio packet which the splitter has passed on** | Complete | Complete |

The second rule reads no clock. It covers MPEG-TS, MPEG-PS and FLV; for other containers, Java does not see the packets, and only the first applies.

An unlimited wait for such audio was not built: a track whose packets do not decode would then delay all video by 3.5 s, instead of once by 1 s.

The module's 557 tests ran on one core while a random process paused for up to 0.4 s, twice a second. Three failed before the change, all with MPEG-PS and for this cause.
With the first rule switched off, the 206 tests of live sources still pass, so none of them keeps its sound by the clock.

## RTP

The reordering timeout of 100 ms ran on the reader's clock. After a pause of the reader, as behind a full pipe, it skipped packets that were already queued.
It now compares arrival times, and only a later packet ends it, so a pause of the sender between two swapped packets loses neither. Without a further packet, it ends after 1 s.

## The other clocks

| Decision | State |
|---|---|
| `OverloadGuard` skips video that is an input timeout late | With a short timeout, one pause of the host cost video that it could have caught up. The limit is now at least 3 s. |
| An HTTP source without a duration is a recording if it arrives at twice real time | Unchanged: nothing else tells it from a camera. A decoder that pauses for half of the sound so far makes it drop a still period. |
| MJPEG gets its timestamps from its arrival | Unchanged: it has no others. |

`CameraTest.loopsFileNoFasterThanRealTime` started its clock after the camera's, so a pause between the two could fail it. It now starts first, and allows 1 ms instead of 10.
