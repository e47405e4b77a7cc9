# Full transmissions, and what a segment really costs

## Problem

Match day played 2.3 to 2.6 Mbit/s of a modelled 3.2, and each camera with 200 ms segments cost 0.35 Mbit/s beyond its bitrate ([radio-controller.md](radio-controller.md)).
The suspects were beacons, headers, short symbols, tiny generations and records. All figures are single runs with `--payload count`.

## Where a turn goes

One full transmission at the 18 Mbit/s modulation lasts 805 µs at every width. These rows are computed:

| Part | 40 MHz, µs | Share | Can the protocol change it? |
|---|---|---|---|
| DIFS and mean backoff | 102 | 12.7 % | No |
| Preamble, and rounding to OFDM symbols | 22 | 2.8 % | No |
| Link headers | 28 | 3.5 % | No |
| Frame header, generation id, symbol id, CRC | 13 | 1.6 % | By half at most |
| Payload of 1,440 bytes | 640 | 79.5 % | |

So the roofline is 28.6 Mbit/s per sender at 40 MHz, and 29.1 without any header of ours. A frame that leaves room for 48 coefficients is shorter on the air, and loses 0.7 %.

The rest is from `simulate --trace`, as shares of the channel time, before → after. The bowls have 192 blocks of 12 phones, a fixed plan and a fixed load. The stands have ten blocks of 30.

| | Bowl, 40 MHz, one camera at 2.4 | Bowl, 80 MHz, four cameras at 4.4 | Stand, 40 MHz, four cameras | Stand, 20 MHz, four cameras |
|---|---|---|---|---|
| Full aggregates of video | 84.0 → 89.0 % | 62.1 → 69.3 % | 93.5 → 93.7 % | 92.8 → 93.8 % |
| Full, with one frame of records | 7.2 → 9.7 % | 11.9 → 29.5 % | 0 → 5.8 % | |
| Partial aggregates, or several frames of records | 7.0 → 0.7 % | 21.6 → 0.5 % | 1.9 → 0.2 % | |
| Records alone | 1.2 → 0 % | 3.7 → 0 % | 4.4 → 0 % | 5.8 → 4.1 % |
| Beacons | 0.4 % | 0.4 % | 0.2 % | 0.1 % |
| Video that phones receive | +1 % | **+22 %** | +4 % | +1 % |

Wrong guesses:

- **Beacons.** The 36 % of received frames in [frame-batches.md](frame-batches.md) came from an arc with idle turns. A loaded channel has almost none.
- **Headers and coefficients.** Together they could gain under 2 %, so the symbol formats are unchanged.
- **Long frames.** A record of 55 µs reached only 1.4 times as many phones as a transmission of 685 µs.

## Records

A record was a frame of its own, queued before the video. The radio joined it with the next frames, and sent the rest of the aggregate separately, with another access delay.
A short transmission also destroys a whole long one of a hidden head.

| Option | Result |
|---|---|
| Records in the tail of a video frame | Not built. A manifest has 212 bytes, and a video frame about 45 to spare. |
| Records coded into the video | Not built. A phone needs the manifest to parse and verify the symbols. |
| **One frame of records, in the position of a video frame** | The table above. At the fixed load, the four-camera bowl's motion share rose from 0.917 to 0.995, and its top-ups fell from 306 to 112 MB. |

Records share a frame only if the same head sends them. So every head gets an equal fraction of each record's copies, and rounds all records of one turn by the same offset.
With four cameras a frame has 1.8 records. The copies now span a cycle instead of a round, which a burst of loss hits less:

| Copies for a weak phone, second seed | Video received, Gbit/s | Top-ups, MB | Motion; worst stream |
|---|---|---|---|
| 4 | 22.0 | 94 | 0.9921; 0.986 |
| **3** | 23.4 | 84 | 0.9930; 0.984 |
| 2 | 23.2 | 76 | 0.9926; 0.979 |

Cost: a record that shares a transmission leaves at the rate of the video, not at the control rate. Answers to requests still go alone at the control rate.
A phone stops at the first bad signature in a frame, so a forged frame costs one verification, as before.

## Repair of tiny generations

The cheaper records raised the stands' capacity by 4 %, and two of five seeds then failed at their new load (one before). Both had a median delivery above 0.55, where feedback stayed open on a full channel.
Repair then took a quarter of the video frames. It serves one tiny generation, has two spare frames, is repeated by heads that miss it, and displaces the window frames that serve every phone.

Four cameras at 20 MHz; Mbit/s and motion share:

| Feedback on a full channel; symbols per segment | Stand at 18 Mbit/s, seeds 1 and 2 | One cluster of 100 | Stand at 24 Mbit/s with a goal |
|---|---|---|---|
| Open; 6, before the record frames | 1.59, 0.9994; 1.41, 1 | | |
| Open; 6 | 1.77, 0.9987; 1.57, 0.9994 | 2.20, 0.995 | 2.04, 0.9942 |
| Open; 2 | | 2.01, 0.977 | 2.25, 0.9956 |
| **Closed; 6** | 1.98, 1; 1.68, 1 | | 2.68, 0.9997, with the later window and heads |
| Closed; 4 | | 2.49, 0.995 | 2.77, 0.9997 |
| Closed; 2 | 2.43, 1; 2.08, 1 | 2.43, 1 | 2.82, 0.9987 |

Two symbols gain little over four with a goal, and lengthen the p99 wait from 1,038 to 1,312 ms.

The goal family with the same record frames, before → after closing feedback and counting four symbols:

| Seed; playout delay | Mbit/s | Motion | Wait p99, ms |
|---|---|---|---|
| 900004; 3 s | 2.90 → 3.06 | 0.9997 → 1 | 2,138 → 1,393 |
| 900005; 3 s | 0.98 → 1.24 | 0.9975 → 0.9978 | 2,526 → 2,365 |
| 900008; 3 s | 1.81 → 2.36 | 0.9983 → 0.9988 | 2,341 → 2,085 |
| 900012; 3 s | 3.31 → 3.60 | 0.9888 → 0.9884 | |
| 900001; 2 s | 1.97 → 1.85 | 0.939 → 0.943 | |
| 900002, 900006, 900010; 1 s | 3.27, 1.51, 1.84 → 3.19, 1.89, 1.86 | 0.994, 0.981, 0.996 → 0.987, 0.983, 0.978 | |

At 1 s the windows are short, and the budget's reserve keeps feedback open. Six symbols give the earlier histories of 900002 and 900010 again.
On another seed, those two venues had been no worse with four: 0.947 → 0.995 and 0.994 → 0.993.
`basic-rate.json` with 300 phones, `radio-overload.json` and `shadowed-members.json` are no worse on one seed.

### Four symbols lost

Four symbols were on main from 2e5ba5ae, and are reverted. The narrow stands had hidden their cost: a wide stand is near its top renditions, so 4 % more load buys 1 % more bitrate.
Full `goal-stand.json`, seeds 21 to 23, with the later window and heads:

| Symbols; share of the airtime | Mbit/s | Motion | Wait p99, ms | Clip start p95, ms | Tower peak, Mbit/s | 20 MHz stand with a goal |
|---|---|---|---|---|---|---|
| 4; 90 % | 3.81, 3.84, 3.78 | 0.9989, 0.9999, 0.9995 | 1,466, 1,288, 1,380 | 758, 499, 944 | 52, 54, 51 | |
| 4; 86.5 % | 3.79, 3.77, 3.78 | 0.9995, 0.9998, 0.9994 | 1,237, 1,008, 1,252 | 496, 420, 607 | 52, 51, 44 | 2.79, 1 |
| **6; 90 %** | 3.78, 3.80, 3.75 | 1, 0.9999, 0.9993 | 964, 933, 1,347 | 299, 275, 630 | 43, 42, 48 | 2.68, 0.9997 |

So a camera still reserves 0.35 Mbit/s on a stand. With six to eight cameras at 20 MHz, closed feedback and four symbols together had gained 27 to 30 %; the part of the symbols was not separated.
A reserve that shrinks as the renditions fall may recover it.

The closed feedback also had a bug: the slow start inflates the needed share, so an idle channel was closed at a cold start. Only the coordinator's tests and three simulation classes had run before it landed, and the phones' tests found it.

## Not built

One generation per segment would save half a symbol of padding, about 2.5 % of a four-camera bowl's load and 1 % of match day's. It needs new stored manifests, and the sound would no longer decode by itself.
