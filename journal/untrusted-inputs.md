# What a camera or an upload may control

## Problem

At 81c4eb3 the decoder's log was both a diagnostic and a control channel, and ffmpeg's listeners stood on the network.

- An upload whose title looked like an `ashowinfo` line made the decoder wait for 999,999 samples, until the 213 s timeout.
- An RTMP sender that omitted `publish` was broadcast: the key check was a reaction to a warning that never came.
- Eight discrete channels were downmixed by their nominal layout, talkback included.
- HLS with 6 s segments hit the 3 s stall timeout, and each reconnection started three segments back.

## Frame reports

ffmpeg indents the lines of a metadata value, but prints a key as it is, so an input can write whole lines. Only the last option was built.

| Option | Assessment |
|---|---|
| Anchor patterns at the line's start | A key with a line break defeats it. |
| A random filter name, which the log prints as a prefix | The prefix is printed only at the start of a line. From ffmpeg 7, the audio and video threads interleave partial lines. |
| `metadata=print` to private sockets | Unforgeable, but it has no colour tags, and two sockets lose the order of audio and video. |
| A nonce marker from a following filter | With several frames queued, `showinfo` reports all before the first marker. |
| **A nonce inside the report's single write** | A side branch sets it as the aspect ratio, and `asetrate` as the sample rate. It has 30 bits, so 1,000 wrong reports fail the input. |

The nonce also names the second input, whose line ends the description of the first. What remains without it can state only what
the input could state in its headers anyway: colour tags, the frame rate, "I am live", and a late audio track, which reconnects that
source. Error text ends `publish` only before the input has first been opened.

The ingest tests pass on ffmpeg 5.1. On 9.0, `reconnectsToSourceThatEndsCleanly` lost its first half second of sound in one run of four.
Its source arrives at once, so I suspect a late start of ffmpeg's audio thread; that is not traced.

## RTMP

| Option | Assessment |
|---|---|
| Check the key in a proxy before ffmpeg's listener | Needs the same chunk parser, and leaves an unauthenticated loopback port. Not built. |
| A library | The Java ones that I know are parts of whole media servers. Not tried. |
| **Our own listener, with FLV on ffmpeg's standard input** | About 450 lines. The port stays bound between senders, idle connections exclude nobody, and the sender's metadata never reaches ffmpeg. |

OBS 29 (33 s, an empty scene), librtmp 2.3 and ffmpeg published through it, the last also across the 24-bit timestamp limit.
From a chunk's first captured frame until it is ready, medians at a load of 23 were 258 ms through the listener, 255 ms as FLV over plain TCP,
and 210 ms for raw video without sound. So the listener adds nothing measurable.

`ScreenDelayBenchmark#measureRtmpDelay` gave medians of 1,112, 742, 826, 827, 804, 761 and 732 ms, at loads of 15 to 53 on 32 cores.
One control run with raw video, which takes about 600 ms on an idle machine, gave 988 ms at a load of 40. An idle run is still needed.

ffmpeg's UDP and RTP inputs bind all interfaces whatever the URL's host, so the loopback rule also sets `localaddr`.

## Audio

A live source's channel count is unknown when the filters are chosen, and selecting two channels fails on mono. So `aformat` first admits
every count from 2 to 63, which converts only mono. It needs `9C`: `9c` asks for a default layout, and nine channels have none. The talkback in
the reproduction is now at -91 dB, with the programme unchanged at -13.5. True 5.1 loses its centre, hence `--audio-channels mix`; uploads have no options, so
compressed 5.1 is mixed there. [A declared 5.1 layout is now mixed everywhere](recording-completeness.md#surround-sound).

## HLS

A longer timeout alone would publish each segment as a burst, and the overload guard would take the pauses for a slow host. So
a segmented source is paced like a file, with its initial backlog as the jitter buffer. After a reconnection, pictures are recognised by
timestamp and checksum. A timestamp range was rejected: a source that restarts at 0 after an hour would lose an hour.

## Export

ffmpeg 5.1 writes one sample entry, so a changed size needs `avc3`. Always writing it would cost compatibility for ordinary matches, and
a muxer of our own about 200 lines. A second output of the same ffmpeg hashes each key frame's parameter sets, and four bytes are changed if they differ.

At 4 Mbit/s and a load of 30 to 38 on 32 cores, one run each: 18 minutes (0.54 GB) took 12 s, and three hours (5.4 GB, 54,000 requests) 91 s.
One `cp` of that file took 12 s, and moving the index is a second copy. Parallel requests were not tried: they would compete with a running match
on the origin's event loop.
