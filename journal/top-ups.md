# The window, the tower's supply and the top-ups

## Problem

With four cameras on a stand, the tower peaked at 83 to 97 Mbit/s and the p99 wait was 1.1 to 1.4 s. The tower's bytes by kind, on
`cameras-stand.json` with 350 phones (seed 1), showed where to start:

| Mbit/s | Cold start, 2 to 4 s | Steady, 12 to 26 s |
|---|---|---|
| Live stripes | 33 | 40 to 44 |
| Live top-ups | 33 | 5 to 27 |
| Records and control | 5 | 4 |

- The tower supplied every needed frame, 3.3 copies, although the heads of a stand hear each other.
- A top-up ignored the window symbols that the phone held, unless that cost over 100 ms of its downlink. It averaged 34 kB.
- Every phone waited for the last moment, so each top-up delayed about four segments beyond 900 ms.
- Repair took 5 to 25 % of the air, and displaced the optional frames, which span windows and so serve all weak phones at once.

## Options

All figures are single seeds with `--payload count`, which computes the exact rank of recoded symbols. The stand has 350 phones, and its load is held at 80 % of the airtime.
Each row adds to the last one that is not marked as lost.

| Stand | Wait p50; p99, ms | Stripes; top-ups, Mbit/s |
|---|---|---|
| Before | 188; 857 | 34; 0.8 |
| No feedback on the radio | 175; 908 | 35; 1.0 |
| Top-ups count window symbols | 176; 853 | 35; 0.3 |
| Early top-ups | 173; 678 | 34; 1.8 |
| The tower supplies 1.5 copies | 190; 1,142 | 17; 2.6 |
| Lost: only 72 % of the frames are needed, and the edge paces the rest into free turns | 172; 1,484 | 17; 2.7 |
| Heads pace the optional frames, and 75 instead of 50 % of their frames span windows | 227; 660 | 17; 2.1 |
| **Optional frames of decoded generations first** | **240; 583** | **17; 1.5** |
| Lost: all of a head's frames span windows | 239; 676 | 17; 1.2 |
| 2.1 copies | 218; 544 | 22; 1.2 |

Fewer copies alone double the tail, because a head can span a window only after it has decoded it. The edge's pacing
of optional frames left turns empty. Together the changes halve the tower's bytes and shorten the tail, for 50 ms of the median.

On a strip of 40 blocks with spatial reuse, one camera and a tower delay of 40 to 200 ms, half the supply raised the median from 392 to 469 ms and the top-ups from 6.9 to 11.7 Mbit/s.
So the tower supplies more than the minimum while stripes take under a fifth of it. At full supply, the strip's p99 fell from 1,131 to 969 ms and its top-ups from 12.5 to 6.9 Mbit/s.

## The cold start

The remaining peak of 62 Mbit/s was in the fourth second. The assumed delivery is twice the real one on a stand, so repair took 46 % of the air, and 2,100 requests a second went to the edge.
The airtime that the slow start withholds now carries redundancy for other blocks' slots: 31 Mbit/s. Doing so for a lone block too delayed whole 2 s segments. Waiting for the phone counts came 2 s late, and left 45.

## Beside clips

Two random goals with weak towers (`campaign --family goal`, scenarios 5 and 7 with `seed=1`, 42 s) froze 2 and 6 % of their segments. Clips displaced all optional frames, so weak phones asked the edge.
It refused 80 % of the requests: clips' manifests counted against the fixed share for direct downloads, and clips held the slots.

| Change | Motion, 5; 7 | `goal-stand.json`: peak; clip start p95 |
|---|---|---|
| Before | 0.980; 0.944 | 54 Mbit/s; 474 ms |
| One virtual queue for all bytes, and a margin of live frames beside clips | 0.992; 0.993 | 52; 565 |
| **Clips take at most 20 % of the tower, and two thirds of the slots** | **0.997; 0.992** | **39; 641** |

Scenario 7 has a playout delay of 1 s, segments of 8 symbols and about two free slots per block. Live requests alone exceed those slots. Its clips start after about 20 s with or without these changes.

## What failed

- **Newer video overtakes the frames that only weak phones use** (3669f9fd, branch `second-pass`). The edge held back all but 1.15 times the median phone's frames until a turn was free, for up to 200 ms.
  On the stand the median fell from 216 to 207 ms and the switch from 248 to 207. On the strip the median rose from 390 to 428 ms and the p99 from 992 to 1,100, probably because late bookings miss turns.
- **Closing feedback on every full channel** lowered the motion of `radio-overload.json` from 0.39 to 0.35. It stays open while layers are shed, and where senders hear each other.
- **Wrong guess:** slow switches came from incomplete caches. Those are 99.7 % complete. A slow switch falls between the deadline of one key frame and the arrival of the next, so its p95 is about the key frame's wait less 100 ms.

## Costs

The median wait on a stand rises by about 50 ms. Early top-ups take about 3 Mbit/s per 1,000 phones, which is mobile data of the weakest few.
A second request for a generation costs its whole deficit. Beside clips, live video takes up to a third of the free airtime.

## Result

Seed 3, full files, default payload, at 61acc5de:

| | Played, Mbit/s | Motion; worst stream | Wait p99; switch p95, ms | Tower peak, Mbit/s |
|---|---|---|---|---|
| `cameras-stand.json` | 3.59 | 1.0; 1.0 | 679; 284 | 34 |
| `goal-stand.json` | 3.45 | 0.9965; 0.985 | 1,039; 343 | 44 |

The goal misses its motion target. Nearly all misses fall in one second, 2 s after an upload is published and 3 s after heads crash, when 264 top-ups found no slot. Why the radio failed then is not traced.
With `count`, earlier builds had a motion of 0.9996 to 1.0 on seeds 1 and 2, and the cameras' switch was 391 ms on seed 2.

## Not merged

- **One admission method** (1e163638, branch `supply-admit`): `canAdmit(phoneId, priority)` replaces nine methods, and is meant to change no behaviour. Its admission tests passed before the last rebase.
- **Slots for a slow recovery** (883e9d56, branch `supply-recovery`): further heads only where downlinks are the tighter limit, and a larger share of the slots for any block whose phones ask the tower.
  Late requests fall from 213 to 34 on campaign seed 970011, from 357 to 24 on 970006, and from 120 to 93 on 510678. It conflicts with the roster, and [a later version](recovery-under-load.md#borrowed-downloader-slots) is merged. No seed passes yet, and the motion of 970006 falls from 0.981 to 0.962.
  On 510678, a 6 Mbit/s radio brings a 2 s segment every 4.7 s, because repair takes a third of its frames, and ten heads hold most of the slots.
- **One estimate of the downlink** was not built. A head's estimate is unknown or keeps doubling while bursts are too small to measure it, and the cheap copies follow it: on campaign seed 294, to four copies over links of 2 Mbit/s.
