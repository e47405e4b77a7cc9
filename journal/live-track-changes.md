# Track changes in live HLS, RTP and MPEG-PS

## Problem

After the [decoder's restarts](decoder-restarts.md), four live cases still lost video or sound. Each row is one run with three real origins, except MPEG-PS, which is its regression test.

| Input | Before | After |
|---|---|---|
| MPEG-TS over UDP whose PMT gains AAC at 2 s | Sound from 2.37 s | From 2.01 s |
| The same in RTP, with other codecs and PIDs at 4 s | 86 of 174 frames missing, 0.7 s of sound | None missing, 3.9 of 4 s |
| Live HLS that changes MP2 to AC-3 | 5.4 s of silence, without a warning | No silence |
| Live HLS with an unavailable segment of 2 s | Nothing in `status` | 2.0 s of dropped video |
| MPEG-PS with a new audio id and no system header | 1.3 s of silence | No silence |

## Late audio in MPEG-TS

Silence trails the video only if a part expects audio, and that was decided when the part started. The first packet of the new track then came 0.37 s behind the silence.
The PMT now marks the running part. Silence that is already written, up to 100 ms beyond the decoder's latest picture, delays the new track by at most 80 ms instead of replacing its start.
Letting silence always trail would have delayed every camera without sound by 0.4 s.

## MPEG-PS

A new id may be a replacement or a further track, and only 1 s without a packet of the old id tells. All packets now wait for that decision; holding only the new track's would have let silence pass its sound.
The output pauses for that second. A further track costs only the time to the old one's next packet.

## RTP

The relay cannot be used: its output has no datagram boundaries. RTP is loopback-only and needs no authentication, so Java receives it, reorders it for 100 ms, and passes MPEG-TS to the splitter.
Another payload type goes to ffmpeg after the first packet, and so starts one process start later. That path has no test.

## Live HLS

| Option | Assessment |
|---|---|
| Reconnect at the segment of the change | Not built. The change is found seconds late, when silence has replaced the sound. |
| Keep a local playlist per discontinuity, as for recordings | Not built. It would cover separate audio renditions, but no undeclared change, and every variant would be polled. |
| Java's HTTP client | Not built. Certificates, proxies and authentication would differ from those of every other input. |
| **Download the segments through relays, and split their bytes** | Chosen. A new initialisation section starts a part. |

Each request is a process of about 0.1 core-seconds with its own connection, and a segment takes two or three requests. The decoder still opens the playlist first, to tell a recording from a live source.
Cookies, separate audio renditions, SAMPLE-AES, and `--audio-track` with several variants stay with ffmpeg, which reconnects.

The first version also took over a playlist without segments. If that playlist then became a recording, `publish` never ended.

## Reporting what is still skipped

The origin [finds dropped video in capture times](dropped-video.md), and we assumed that this covers HLS. It does not: three segments of buffer hide a missing one.
Pausing the output for the gap would have made it visible, but would stall viewers and start the backup. The publisher instead counts steps of 0.75 to 65 s in a live segmented source's timestamps,
also across connections, and its probes carry the total. The leader shows the larger of that figure and its own, so two independent losses count as one.
A source whose timestamps jump ahead by such a step without a loss is reported too. A new leader does not know the skips of earlier runs.
