# Publishers state capture times and discontinuities

## Problem

`AngleCutter` saw only the time at which each segment left its encoder, and guessed which rises of that time were pauses. Independent tests found angles 12 to 66 frames off, truncated angles, and slates.

## Options

| Option | Outcome |
|---|---|
| Widen the guess: any segment may follow a pause, and look further ahead | Not built. It cannot see a slate, the wait for absent sound, or a pause within a long segment. |
| Replace the capture time by the picture's time | Not built. Segment numbers and the schedule follow the capture time, so phones would expect a segment up to 0.5 s before it can exist. |
| Keep that time, and add a delay and one discontinuity per segment | Chosen. |

## Design

`CaptureClock` dates each picture by its timestamp, plus the least delay at which any picture has arrived. That offset may rise by 1 % of the duration, for slow clocks.
A discontinuity is an interval, so one field expresses a jump (empty), a dropout that a repeated picture fills, a slate (the whole chunk), and a retraction (a negative start).
The origin adds one wherever a segment's predecessor is not the camera's previous one, which covers stops, restarts and standbys.

A lasting rise of the delay is the one thing that the publisher cannot know: the path may be longer, or the source's clock may have paused. After two periods of 1.25 s with the same lag, it takes the new offset and retracts those periods.
A lag that keeps growing is this host's overload, and keeps the timestamps.

The first pictures of a connection arrive late, so the origin takes the lowest offset within 5 s. Its only other rule reads a rise of over 100 ms as a pause, for video of earlier releases, and withdraws that pause if the offset returns within 5 s.

## Measured

`MomentPropertyTest` passed 30 seeds, each with six segment durations. The scripts of the independent test found every angle within 5 frames; with absent sound the difference was 1 frame, where it had been 12.

## Limits

- A moment awaits a retraction for at most 5 s after its out point. If the source's clock has paused for over 2 s, the moment can precede it, and that angle is early by the pause.
- A lag that settles while a new connection's backlog is still arriving can shift an angle that is cut just then.
- `MomentPropertyTest` models the switch to a slate, because `FailoverCamera` runs on threads. `FailoverCameraTest` has its cases.
