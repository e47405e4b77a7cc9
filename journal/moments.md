# Moments

## Problem

One goal took a call per camera, and became unrelated tiles. Each stream's timeline counts only its own saved
video, so equal positions are different instants.

## One record or one per angle

| Option | Verdict |
|---|---|
| A clip entry per angle, with a shared group id | Rejected on paper. Phones keep up with 64 entries, and the origin re-signs 8 pinned and 16 recent replays to keep them in that range: 24 moments of 16 angles need 384. A rename or withdrawal would also reach a phone angle by angle. |
| One entry with a list of angles | Chosen. 16 angles with six renditions take 816 bytes of the 1,440. One signature, one sequence, atomic edits. Released phones ignore the appended list, and play the first angle. |

An angle is addressed as `NAME~INDEX`, and `ClipEntry.listAngles` derives an ordinary entry for it. Requests,
downloads, HLS and thumbnails therefore needed only a lookup. The first encoding had no tag byte before the
list, and failed the test that unknown appended fields are ignored.

Cost: cameras' titles do not fit, so they come from the directory, and an archived camera's angle has none. An angle that
would overflow the record, through many gaps in its numbers, is omitted.

## Alignment

A publisher takes the capture time after the encoder, so it is late by a varying delay. The cutter uses the lowest
difference between capture time and timeline within 1 s of the instant. Gaps in segment numbers looked like the
obvious sign of a pause, but a key frame that is 200 ms late leaves one too, and the angle would lose all video
before it. A pause is therefore a rise of that difference that lasts for 1 s.

The first version cut as soon as the video reached the out point. In the test of an encoder that stalls for 700 ms
across the out point, it took the stall for a pause, and kept only the video after it. It now waits while such a
rise is undecided.

One ffmpeg source with numbered frames fed three publishers over UDP (180p, 360p with 500 ms segments, and 720p),
started 1 to 2 s apart. In six moments the first frames of the three angles differed by at most one frame; the 720p
angle was one frame earlier than the 180p one each time, probably by its encoder's longer delay. Removing that
needs the time at which a frame enters the encoder. Fans' cameras have seconds of unknown delay, and are excluded.

## Delay

With 200 ms segments at spread phases, the last segment ends up to 200 ms after the out point, and two commits follow.
The target of 200 ms is thus out of reach if every angle must contain the out point. An angle may end one frame
early, which leaves 167 ms. The leader waits in its command queue, so the commit of the last segment triggers the
cut without polling; the HTTP handler only sleeps until 200 ms before the out point.

| 16 cameras, 100 moments per run | Median | p95 | Maximum |
|---|---|---|---|
| One rendition of 4 Mbit/s, 3 runs | 169-170 ms | 177-180 ms | 216-251 ms |
| Six renditions, 12.4 Mbit/s each, 4 runs | 170-174 ms | 178-189 ms | 219-312 ms |

In the three runs that recorded it, only the first moment exceeded 200 ms.

## The first moment

`-Xlog:class+load` showed where the first moment is cold after its out point. The leader loads the cutter, the clip and its record,
and links their lambdas and `equals`. Both followers then do that for the parsers, and the answering replica builds Jackson's serialisers.

| Option | Verdict |
|---|---|
| Cut and withdraw a real moment at the start | Not built: it would stand in the log and the audit log, and no camera runs yet. |
| A dry run of the planner on the first video | Not built: it warms only the leader, and delays its protocol thread. |
| **Each replica encodes a sample request, log entry and answer before it opens its API** | Chosen (`MomentWarmUp`). `AngleCutter`, `ClipCutter` and the HTTP response stay cold, because they need a match or a request. |

The gain is not proven. One replica, one edge and 16 cameras of 0.4 Mbit/s shared two cores of a heavily loaded host. Three alternating runs of 20 moments gave:

| Build | First moment, ms | Median, ms | Over 200 ms, of 20 |
|---|---|---|---|
| 9013a67c | 339, 290, 523 | 195, 201, 197 | 5, 10, 8 |
| With the warm-up | 211, 344, 325 | 197, 194, 193 | 5, 6, 7 |

The noise is as large as the effect. With three replicas and eight renditions on four cores of that host, neither build gave a result within 45 s; that was not traced.
