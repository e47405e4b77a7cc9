# Why video froze at a goal

## Problem

Only four of nine seeds of `campaign --family goal` reached a motion share of 0.998, and the worst had 0.918. On `goal-stand.json`, the p99 wait reached 1.2 s.

I listed each second's outcomes by capture time, beside the controller's state and the reason for each refused top-up. In seeds 920001, 920004, 920005 and 920008, **nearly every frozen segment followed an edge's crash or a fall of the tower**, and then most viewers froze together. Top-ups cannot repair that.
One late dependent layer also freezes the rest of its group of pictures.

Such a loss does not depend on the crowd, so most runs use *small* copies: a quarter of the phones, the same heads and downloader limit, and 27 s, of which 13 are scored. Their motion is therefore lower than the whole run's, and their top-ups find more slots.
All figures are single runs. *Count* marks `--payload count`; the others have exact ranks. A change of timing alone moves small 920004 by several points.

## Causes and changes

| Cause | Change |
|---|---|
| On a full channel, a block's new edge relayed only the last 15 % of the playout delay. The move takes about 700 ms, and each block carries source symbols that the whole zone needs. | It relays all that the heads have missed. |
| The new edge's send window began at 0.6 Mbit/s. In 920008, stripes waited 940 ms for it, a second after the move. | It begins at twice the scheduled supply. |
| A member sent its top-up requests to the failed edge until its next status, for up to 10 s. | It pings an edge that has been silent for a second. |
| Every head got every record, and four of five copies were never broadcast. With eight cameras, records and headers took 8 of a tower's 30 Mbit/s. | One head per broadcast gets it. |
| The last 15 % of the capacity went to cameras with a twentieth of the audience. | That slack has a price. |
| Any pending clip stopped all early top-ups, and so for the whole goal. | Only a recovery does. |
| With a closed contention budget, a missed manifest costs a cached camera a whole segment, which a cut then fetches from the tower. | 4.5 copies instead of 3 there |
| Two blocks with good links inside and none between them got 0.79 copies each, and never decoded (envelope seed 294). | Only whole blocks count as in range. |

Motion on the small copies, count. Each row adds to the last:

| | 920004 | 920008 | 920012 (1 s delay) |
|---|---|---|---|
| Before | 0.781 | 0.963 | 0.865 |
| Catching up, slack and early top-ups, with the trimming that is described below | 0.779 | 0.978 | |
| Records to fewer heads | 0.966 | 0.995 | 0.823 |
| The send window | 0.986 | 0.998 | 0.898 |
| The ping, and no slack or early top-ups | 0.998 | 0.996 | 0.881 |

The first step alone took small 920001 from 0.793 to 1, and to 0.998 without the trimming. Slack took small 920005 from 0.9975 to 0.999, for 6 % of its bitrate. The early top-ups were not measured alone.

## Results

| Small copy | Before | After | Notes |
|---|---|---|---|
| 920001 | 0.793 (count) | 0.998 | Final protocol |
| 920004 | 0.781 (count) | **0.904** | Final protocol; 0.96 to 0.97 with the trimming |
| 920005 | 0.993 (count) | 1 | Final protocol |
| 920017, traced only for the ping | 0.972 | 0.994 | Count, with the trimming |
| 920006, 920010, 920023, not traced | 1, 1, 0.999 | 1, 1, 1 | With the trimming |
| 920019: 1 s delay, 18 blocks, four faults | 0.822 | **0.676** | With the trimming; four count runs of different builds lay between 0.75 and 0.85 |

The whole 920002 rose from 0.977 to 0.9985, with the trimming. The whole stands, for 42 s, also with it:

| | Mbit/s | Motion | Wait p99; switch p95, ms | Clip start p95, ms; stalls | Tower peak, Mbit/s |
|---|---|---|---|---|---|
| `goal-stand.json`, seed 923, before | 3.77 | 0.9999 | 990; 204 | 398; 0.002 | 48 |
| Three copies of a record, seeds 921 and 923 | 3.67, 3.72 | 1, 1 | 808, 813; 323, 268 | 567, 467; 0, 0 | 46, 46 |
| **4.5 copies** | 3.66, 3.73 | 1, 1 | 757, 804; 354, 242 | 177, 170; 0, 0.001 | 38, 41 |
| `cameras-stand.json`, seed 921, three copies | 3.73 | 1 | 661; **351** | | 29 |

The goal family on new seeds, whole and with the default payload, at 1b35417. No promise broke. Seed 940009 was stopped before its end, and these seeds have no run of the earlier code.

| Seed | Mbit/s; share of `ideal_mbps` | Motion | Clip start p95, ms | Tower peak, Mbit/s |
|---|---|---|---|---|
| 940001 | 3.58; 90 % | **0.9885** | **3,151** | 61 |
| 940002 | 2.52; 90 % | 0.9999 | 666 | 17 |
| 940003 | 0.40; 104 % | **0.9963** | **2,657** | 23 |
| 940004 | 3.06; 87 % | **0.9979** | 1,578 | 59 |
| 940005 | 3.77; 96 % | 0.9994 | 1,602 | 43 |
| 940006 | 2.33; 79 % | 1 | 754 | 31 |
| 940007 | 1.09; 69 % | **0.9847** | 844 | 100 |
| 940008 | 4.03; 101 % | 1 | 688 | 43 |

So half still miss 0.998, at a mean of 0.996. Seeds 940004, 940005 and 940007 also report `idle_load`: 1.1 to 1.7 Mbit/s on the tower after the last deadline, against a limit of 1. None of this is traced.

## What failed

The first four are switches in commit d8380cf0 (branch `goal-variants`), or variants of them.

- **Slack by the square-root utility.** It traded the main camera's rendition for a lesser one's, and cost small 920008 27 % of its bitrate. The price now applies to the played bitrate.
- **More slack** (a fifth, at a price of 0.35). The idle airtime opened the contention budget, which ends early top-ups: the 98th percentile of the wait rose from 600 to 1,400 ms in those seconds.
- **No top-ups while stripes wait for the tower.** 0.833 to 0.920 while records filled the tower, but 0.966 to 0.953 afterwards. Faster pacing with it gave 0.938.
- **Fewer records only while the tower lags:** 0.833, against 0.966 when always.
- **Each block's next head broadcasts the record.** All copies then left within one round, and one burst of loss took them all. Cuts fetched twice the bytes, came late, and asked the heads, whose replays overloaded the air: stalls of 0.21 on `goal-stand.json`. Blocks now take different rounds.
- **Leaving out one of a lone cluster's five heads** saved nothing, and two of `RelayFaultTest`'s cases failed, one by 0.1 s of 30.
- **Trimming the supply to 1.2 copies while stripes wait over 250 ms** (12cd31d3, removed in 8377d257). A rendition falls only at a key frame, and this acts at once. But it assumed that all blocks are in range, and it also fired on slow downlinks.
  Envelope seed 297 failed in six of seven builds with it, and passed in both without. Limited to the sector's congestion, it still lowered small 920001 and 920005 by 0.004 and 0.002, and raised only 920004, from 0.904 to 0.960.
- **Wrong guess:** pushes overload a stand by taking the slack. Withholding it changed nothing on the small stand.

## Open

- A tower that falls during an edge's outage still freezes most viewers for about 2 s (920004). `TowerMeter` takes the confirmed stripes for the whole capacity, and the pacing then throttles them further.
- With a playout delay of 1 s, the 700 ms of a move leave too little time.
- On a full channel, a cut that is 2 s late asks the heads for one phone's gaps. Those replays delay live video, which takes more of the tower, and more cuts come late.
- Misses that a server fault causes can still lower the radio's capacity for over 10 s.
- The switch of `cameras-stand.json` misses 300 ms on seed 921.
- `replayShare` stays: recovery and late clips need it.
