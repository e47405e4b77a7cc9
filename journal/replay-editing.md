# In and out points, merged cuts, and the end of a camera

## Points finer than a group of pictures

A replay must start at a key frame, which comes every 1 or 2 s. The operator wants 200 ms or better.

| Option | Verdict |
|---|---|
| Encode the cut again | Exact, but a new stream: no phone has it cached, so every goal costs its whole airtime again, and seconds of ffmpeg. |
| More key frames | Costs every viewer bitrate all the time. |
| Keep whole segments, and sign two offsets (chosen) | 13 bytes with rank and ordinal. Players skip the lead-in. The trimmed video still reaches phones, so a point hides nothing, and the thumbnail is the key frame. |

Positions count saved video. Capture time jitters, and is compressed by a source that is faster than real time; segment numbers change their length with the format.
The index now holds each segment's end, key frame and format, so a cut reads nothing from the log. It used to read one entry per segment, on the replica's event loop, for every fan's request.

## Fans' cuts

Fans who tapped in different seconds got one clip each. A cut now returns any published clip that covers it, or extends a fans' clip, up to 30 s.
A clip grows only at its end: phones count its segments from the start, and may be playing it. So a request that starts earlier than the clip gets its own, and an event can leave two.

Phones keep up with the newest 64 entries, and each extension is one. A minute of taps would have hidden the official replay from every late phone. The leader therefore signs
pinned and the newest 16 official replays again just before they leave that window. The alternative, a second catalogue for official replays, needs a second sequence in beacons and statuses.
Since a sequence no longer gives the order, entries carry an ordinal.

## Ended and withdrawn cameras

Both were one state, which stopped the stream and so hid its replays; the next camera removed the stream, which showed them again. Hiding depended on a directory entry that had to go at some time.
Now an end removes the stream and keeps the replays. A withdrawal stops the stream, which hides them at once, then withdraws each, and only then removes the stream. One entry holds one record,
so these steps are derived from the state, and the next leader finishes them. Feeds of 81c4eb3 carry no stream id, and are left as they were.

The edge had a fault of the same kind: withdrawing one cut of a removed stream made all its other cuts unavailable.

An operator's camera keeps its directory entry, with a flag, because `export` and the segment routes find a finished stream by name.

## A fan's camera and a lost replica

ffmpeg's state dies with its replica. Another could continue the same WebM only with its header and a resynchronisation at the next key frame, which browsers send rarely, and Safari sends MP4.
Transcoding on two replicas doubles the CPU time. Instead the log names the host, and the sender starts a new recording under the same name and approval. An end names its host, so the old one cannot end a feed that has moved.
