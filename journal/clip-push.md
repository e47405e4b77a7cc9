# A popular replay is pushed once

## Problem

On `goal-stand.json`, clips played at 0.45 Mbit/s, and uploads started after up to 7 s. An upload got only the turns that live video left, in self-contained generations with their own margins.
Live video yielded by the number of waiting phones, and so too late and for too long. A cut whose key-frame segment had been missed fetched that whole group in another rendition.

The roofline for the start is the request, a round trip through the edge and a head, and one second of buffer sent faster than real time: about 0.6 s. That for the bitrate is the allocator's grant.

Figures are single runs with `--payload count`, as motion share, start p95 in ms and stall share. The *small stand* is `goal-stand.json` with 225 phones in six blocks. Its variants have seven Zipf-popular uploads (*Zipf*),
or popular cuts of a camera that nobody watched and of evicted video (*unwatched*). *Long* is `ScenarioTargetTest.longClip` for 20 s. *Family N* is `campaign --family goal`, shortened. The allocator and the supply changed between the rows, and within some of them.

## Cuts

The rendition follows what the whole group holds, a gap need only be fillable by its play time, and on a busy channel the edge fills it without a radio request.

| | Before | After |
|---|---|---|
| Small stand | 0.981, 1,189, 0.005 | 0.987, 560, 0.005 |
| Three cuts only | 0.972, 1,486, 0.004 | 0.986, 497, 0 |

## Design of the push

| Question | Option | Result |
|---|---|---|
| What starts it? | Publication, on a schedule that phones derive | Not built. It spends airtime on clips that nobody wants, and cannot stop or repeat. |
| | Counts in the blocks' reports | Not built: two coordinator intervals, 0.3 s of a budget of 2. |
| | **Own messages between edges, sent at once** | The first batch is planned 80 to 150 ms after the publication if phones wait. |
| How does live video yield first? | Wait for the cameras' key frames | Not built: up to 2 s. |
| | **Start on loan in a low rendition, and climb** | The first 2 s of an upload on a full channel play at 0.4 to 0.8 Mbit/s, also for later viewers. |
| How does a phone know the pace? | Measure it | That rule needs safety factors of 1.35 to 1.8, and remains for requested clips. |
| | **The edge announces each batch** | One message per viewer and group of pictures. |

Commit 1a814796 has the first design, and selects its variants by system properties.

| Step | Before | After |
|---|---|---|
| The whole push against requests, Zipf | 0.990, 3,953, 0.118; clips at 1.06 Mbit/s; tower peak 73 | 0.998, 1,036, 0; 1.97; 37 |
| The same, family 9 | 0.983, 4,315, 0.058 | 0.992, 1,829, 0.138, with the steps below |
| Pushed frames count as saved video when phones judge whether the channel is roomy, long | Stalls 0.89 and 0.16 | 0.04 and 0.11 |
| Lowest renditions borrow the headroom by audience, family 2 | 0.997, 3,204, 0.176 | 0.9996, 1,095, 0.002 |
| The same, family 9 | 0.985, 2,828, 0.149 | 0.976, 1,679, 0.026 |

| A push yields to live video for | Small stand | Zipf | Unwatched |
|---|---|---|---|
| 0 ms | 0.991, 245, 0.009 | 0.995, 1,311, 0.004 | 0.988, 755, 0.083 |
| 300 ms | 0.997, 487, 0.005 | 0.998, 1,036, 0 | 0.997, 733, 0.013 |
| Ever, with three other changes missing | 0.995, 917, 0.005 | 0.997, 1,934, 0.017 | 0.995, 825, 0.217; tower peak 92 |

With larger loans, 700 ms gave a motion share of 0.997 against 0.992 on Zipf, and 0.970 against 0.976 on family 9, where an edge crashes. It is kept.

## What failed

- **Sending as fast as the spare capacity allows.** That capacity is a prediction. At twice real time the long clip's zone fell from 11.9 to 6.6 Mbit/s, below what the clip needs. The lead now stops at 1.5 s and a segment.
- **Treating pushed frames as live ones everywhere.** Phones saw no replay on the air, took the channel for roomy, and asked members. Their frames halved the heads' delivery for half a second.
- **Strict priority for live video.** A push then takes all the delay of an overload, about four times what all streams would share, and the controller sees no miss.
- **Asking the tower for whatever is overdue.** A queue at the heads makes it overdue for all viewers at once: 54 MB of direct downloads on 225 phones. They now wait while its frames keep arriving.
  That wait at first had no bound, so one replayed frame blocked a clip for good. Reading found it, not a run.
- **A floor for every running push.** Stalls fell from 0.40 to 0.08 on family 9, but on family 3 small audiences displaced the large one: clips 1.10 to 0.50 Mbit/s, live 1.99 to 1.55.
- **Lending all the headroom for better renditions.** It is a third of the capacity on a small stand, and a clip rose before the cameras had fallen. That loan is now 12 %.
- **A cut's top rendition counted as recovery,** and so took slots that are reserved for it. Requests now say that they are for a clip.

Not built: repair of one phone's gap by its own heads, through the edge. A cluster has a tenth of the air, so 60 symbols would take 2 s of its spare turns.

## Results

| Scenario, seed | Commit | Live, Mbit/s | Motion | Start p95, ms | Stalls | Clips, Mbit/s | Tower peak, Mbit/s |
|---|---|---|---|---|---|---|---|
| `goal-stand.json`, 1 | About 1a814796 | 3.50 | 1.0 | 474 | 0 | 3.46 | 54 |
| `goal-stand.json`, 2 | Between the two | 3.47 | 0.9999 | 413 | 0 | 3.43 | 41 |
| `goal-stand.json`, 3 | 253788f2 | 3.43 | 1.0 | 677 | 0 | 3.37 | 42 |
| `goal-bowl.json` with 1,095 phones in two rings, 1 | About 1a814796 | 3.06 | 0.9945 | 1,000 | 0 | 3.03 | 31 |
| Small stand on a tower of 20 Mbit/s, 1 | After 253788f2 | 3.02 | 1.0 | 222 | 0 | 2.79 | 19 |
| Family 9 | 253788f2 | 0.57 | 0.988 | 1,860 | 0.104 | 0.40 | 33 |
| Family 3, which loses the origin's leader | Between the two | 2.04 | 0.9997 | **3,220** | 0.067 | 1.01 | 68 |
| Small stand, three overlapping uploads, heads and an edge crash, 1 | 253788f2 | 3.26 | 0.994 | **2,921** | 0.46 | 3.12 | 42 |
| Small stand on a 6 Mbit/s radio, 1 | Between the two | 0.38 | 0.939 | **2,943** | 0.009 | 0.41 | 45 |

In the first two bold rows, the origin published the popular uploads 1.7 to 4.3 s after viewers began to request them. Counted from the publication, each clip's p95 is at most 1,956 ms.
On the slow radio the cameras alone exceed the channel; without the push it gave 0.928 and 4,116 ms.
`old-replays.json` starts after 579 and 1,192 ms on seeds 1 and 2 (862 and 1,378 before the cuts' change), and `one-replay.json` after 736 (743), at the same bitrates.

## An edge that crashes

The guess was that a push needs a second pass or a longer lead. The cause was simpler: a block between two edges never got the generations of that time,
although its new edge catches up on live video. Pushed generations now stay in a window of 2 s too. On a stand of 210 phones with four cameras and two uploads:

| Seed; the crash | Stall share, before | After | Live motion, before | After |
|---|---|---|---|---|
| 1; 16.2 s | 0.096 | 0 | 0.996 | 0.992 |
| 2; 17.1 s | 0.019 | 0.006 | 0.994 | 0.998 |
| 3; 18.0 s | 0.097 | 0 | 0.958 | 0.977 |

With exact ranks instead of `--payload count`, the stall shares after are 0, 0 and **0.058**, and seed 3 has a live motion of **0.879**: its channel was already overloaded before the crash. Seed 1 then has no stall before the change either.
With one camera and spare airtime, three seeds had no stall either way. Live video still freezes for up to 2 s on a full channel, which has no airtime to catch up.

## Cost, and what remains

- A zone has one pass of a clip at a time. Phones that lack its start during a long push use requests.
- Viewers time their requests from the scenario's `at_s`, but the origin publishes an upload 0.2 to 4 s later. The scored start includes that.
- The push of a moment's other angles has only unit tests, because scenarios have no moments.
- Requests remain for rare clips, phones without a tower link and recovery. So does live video's yield to them, now only to recovery and to clips that are late.
