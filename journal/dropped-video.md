# The origin finds dropped video in capture times

## Problem

A publisher on one core saved 6 of 29 s of 1080p50, and `status` named no problem: each segment came within the 3 s that make a camera silent, and phones played all that was published.

## Options

| Option | Outcome |
|---|---|
| Count skipped pictures in the publisher, and report them | Not built. It is exact, but sees one cause; a full spool, a refused segment and a source that drops by itself each need their own counter. The count would also be lost with the leader. |
| Count unused segment numbers | Not built. Numbers are also skipped for outages and format changes, and not within a group of pictures. |
| Compare the saved duration with the time between captures | Chosen. It needs no message, and every replica derives the same total from the log. |

`DropDetector` adds up that difference per run of a publisher. Its minimum over a second removes jitter and bursts. Once that minimum exceeds 0.75 s and no longer shrinks, it counts as dropped.
The limit is above the 0.5 s that a publisher may wait for absent audio, and below the shortest skip of `OverloadGuard`.

## Limits

- A single drop of under 0.75 s, a steady loss of under 1 %, and a drop within the last 2 s of a feed are not counted. Neither are gaps of up to 1.5 s that the publisher fills with the previous picture.
- A file that is published slower than real time counts, although it is saved whole: its viewers stall just the same.
- The time between two runs of a publisher does not count. The camera is reported as silent meanwhile.

## An overloaded publisher loses its SRT sender

With eight renditions of 1080p50 at 24 Mbit/s on one core, the connection broke after 10 to 14 s in both runs whose logs were read. `status` reported the drops, and then the silence.
The decoder alone runs barely faster than real time there, so `OverloadGuard` sees no progress within 1 s, takes the source for slow, and resumes. The backlog grows until, probably, SRT's receive buffer overflows.

Without that timeout, the connection lasted through one run, but each skip took over 10 s, and only 8 segments were saved, against 10. A decoder that is slower than real time would then skip for ever, so the timeout stays.
