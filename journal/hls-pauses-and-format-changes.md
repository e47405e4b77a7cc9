# HLS through camera pauses and format changes

## Problem

A paused camera left the playlist unchanged. RFC 8216 requires a new segment within 3 s here, and Media3 fails after 7 s. VLC 3.0.24 exited at the first change of picture size, with "no moov before mdat".

## Pauses

| Option | Verdict |
|---|---|
| `EXT-X-ENDLIST` | Players do not return when the camera does. |
| Fillers in the one live playlist | The page would show a still as live, and a pause would push the last 10 s out of the window. |
| A filler after 3 s without a segment, always | It can precede a late segment that is still within its deadline, whose frames then lack their references. |
| **A second playlist for HLS, filled only after the next deadline** | Chosen |

After 2.8 s without growth, an open HLS segment is completed, which costs nothing. Only then does a filler follow. With 200 ms segments and a playout delay of 2 s, the playlist grew at least every 3 s for each of four positions of the pause. With 2 s segments the first filler comes after 4 s, because the phone cannot know of the pause earlier.

The two playlists share their segments until the first filler. After it each segment is copied once more, about 12 MB for the window at 4 Mbit/s by arithmetic. Fillers are made only within 12 s of an HLS request, so a phone that serves only the page never pays that.

## Format changes

VLC's log shows that it keeps the playlist's first `EXT-X-MAP`, and restarts its demuxer at a discontinuity without loading one. The first segment after a discontinuity now begins with its init segment. One VLC then played through three changes and a pause of 14 s, and a second one that joined after a change decoded at the right size, from the parameter sets in the key frames.

The map and the partial segments are unchanged, and the tests with ffmpeg and hls.js pass. Apple's players and Media3 are untested with the repeated init segment.
