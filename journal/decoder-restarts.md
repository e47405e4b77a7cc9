# Restarting the decoder without the connection

## Problem

One ffmpeg held the connection, probed it for 200 ms and decoded it. ffmpeg decodes only the tracks that its probe has found, so every
late or changed track needed a new process, and thus a new connection. Each case had its own workaround: two longer probes, remembered
LATM PIDs, an invented AAC track for RTMP, and a muted second connection. These cases were left:

| Input | Before | After |
|---|---|---|
| RTMP or SRT sender after 25 s of waiting | Dropped: the wait counted towards the first picture's 15 s | 25 of 25 segments |
| MPEG-PS at 20 kbit/s, at a listener | 48 of 360 frames | 360 |
| Private audio that starts 1 s late | Silence | 7 of 7 s |
| A file or upload whose PIDs change and return | The middle was lost | 5 of 5 s |
| The same with the audio codec | The middle was silent | 14 of 14 s |

## Options

| Option | Assessment |
|---|---|
| Sockets in Java | Not built, except for RTMP. SRT has no pure Java library, and the URL options, TLS behaviour and authentication of ffmpeg would change. |
| **An ffmpeg with the `data` demuxer and muxer as a relay** | Chosen. It copies any protocol's bytes. Its trace log has HTTP's length, which replaces a second request. |
| One decoder per track | Not built. Late audio would need no repetition of video, but the timeline measures its waits in the order of the multiplex, which two processes lose. |
| Restart at the next key frame | Not built. It loses up to a group of pictures of the new sound. |
| **Split the bytes in Java, and repeat the last group of pictures** | Chosen. |

Java reads only the framing of MPEG-TS, MPEG-PS and FLV, and writes a header that declares the selected tracks that have packets. A change of
video starts a part at once. After a change of audio, the new part repeats the video since its last entry point. The cut is the latest decoding
time: every picture that is presented before it has reached the old decoder whole, and the later ones are taken from the new decoder.

## What failed

- **A second request for every HTTP body with a length.** A server with one thread never answered it. Only servers that accept ranges, and playlists, get one.
- **Declaring a late FLV track with an empty tag.** ffmpeg skips a tag of one byte. The track's first real tag now moves to the front.
- **Restarting at the first packet of new audio.** At a splice, that packet may precede the new video. It then had a part of its own, and MP3 lost its first frame. The decision now waits for the next video packet.
- **Ending the repetition at any step back.** In MPEG-PS, the first repeated picture can get a later picture's timestamp, and 28 frames were published twice.
- **Treating spliced MPEG-PS like MPEG-TS.** Its frames span packets. The splice property test lost a frame (seed 274) and 120 ms of sound (885), so a jump of the clock reference now starts a part.
- **The options that follow a changing aspect ratio,** on ffmpeg 9 with MPEG-PS in a pipe: three frames got the timestamps of earlier ones. MPEG-PS goes without them, so from ffmpeg 7 each of its parts keeps its first aspect ratio.

## Cost

720p30 FLV at 8 Mbit/s over TCP, one rendition, three alternating runs on four cores of a host at a load of 35:

| | Before | After |
|---|---|---|
| First byte to first chunk | 435, 458, 452 ms | 455, 458, 416 ms |
| A chunk's first frame to the chunk, median | 258, 258, 259 ms | 259, 260, 261 ms |
| The relay, over 10 s | | 110 to 120 ms of CPU, 10 MB of private memory |

A source that announces audio and sends none starts up to 0.5 s later. A change of audio decodes one group of pictures again, which takes up to 32 MiB;
that pause was not measured. Where spliced audio overlaps, it keeps its samples and may trail the picture by up to 80 ms, as before.

RTSP remains with the decoder, because it is no single stream of bytes. `TrackMonitor` reconnects it after a change, and
it also reconnects once if its audio has no decoder. [Live HLS, RTP and unannounced tracks](live-track-changes.md) came later.
