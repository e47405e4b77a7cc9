# Phones that the radio serves poorly

## Problem

At `4cf426a`, 178 of 994 envelope seeds did not recover, and `EnvelopeTest` failed on seed 296. Each miss was logged with the phone's state and the
edge's answer, and the misses were sorted by kind. Tuning used `--payload count` and seeds from 80,001.

## Causes and changes

| Cause | Change |
|---|---|
| Without signal strengths, a block's only head or an uncovered phone took any audible block for its own. Its block then had no head. This was seed 296; the guess that it lacked a downloader slot was wrong. | Only the silence of its own heads lets such a phone move. |
| A phone asked for a top-up of a high rendition that its slow downlink could not carry in time. | `Fallback` takes the lowest rendition where that is cheaper, and more readily for 10 s after a miss. |
| A phone changed rendition within a group of pictures, or followed a neighbouring zone's, which nobody repaired. | It keeps the group's rendition, and prefers that of its own heads. |
| A head's downlink estimate doubled every 3 s until the link congested again. | A rate that has returned once rises ten times slower. Capping it at the highest measured rate was tried first and dropped. Stripes take 75 instead of 85 % of it. |
| One slow block was averaged away in the tower's limit. | The limit is that of the slowest blocks that hold 2 % of the phones. |
| In a small zone there are slots for most phones, so top-ups never counted as pressure. | At most 10 % may need one. A quantile of few phones is discounted by its error. |
| Heads that must recode got window symbols, which they cannot recode before decoding. | They get symbols of single generations. |
| Blocks of 1 and of 250 phones had equal shares of the downloader slots. | `DownloaderShares` divides them by the phone counts in the schedule. |
| Phones behind member relays reported no misses. | They report. |
| An outage of the origin counted as misses, and lowered the rendition for a minute (finding 39). | Pressure is ignored until 6 s after a gap in publication. |
| A full channel without spatial reuse allowed no requests, although they cost less than the top-ups that they save. | Contention is at least 10 % there. |

The changes were measured in batches, not each alone.

| Seeds | Before | After |
|---|---|---|
| 296: misses from 32 s; Mbit/s | 7.3 %; 1.04, with unserved requests | 2.3 %; 1.37, all served |
| 80553, 80206, 80606, 80054, 80950: misses, first batch | 33, 23, 30, 7 and 4 % | 0 |
| 39 small random seeds, first batch: recover; Mbit/s | 35; 1.69 | 36; 1.63 |
| 32 seeds, of which 31 had failed, second batch | 1; 1.12 | 16; 1.24 |
| 80609, second batch: motion | 0.977 | **0.76** |

At `c4b9eeda`, 52 of the 58 seeds up to 80,100 with at most 500 phones recover, and so does 80609. Seed 294 does not (0.969).

## The end of a rendition

`arena-20mhz.json`, seed 1, full size, 2 s segments, `--payload count`. The worst segment was not a large one. It was the last at 2.4 Mbit/s before
the rise to 3.2, and the phones that were read lacked 1 to 10 of its 471 symbols. No window spans two renditions, so its last generations got no later repair.
The edge now closes the old window with frames for two bursts of loss. That count was not swept.

| Phones that miss the segment from | 6 s, the last at 2.4 | 10 s | 12 s | 14 s | `tower_copies` in 24 s |
|---|---|---|---|---|---|
| `c4b9eeda` | 3,237 | 14 | 155 | 754 | |
| Closing frames (kept) | **1** | 4 | 257 | 749 | 0.14 |
| The same, and early top-ups | 2 | 17 | 343 | 1,051 | 0.31 |
| The same, early only for deficits 1 s old at publication, 55 instead of 70 % inner frames, windows of 1.4 instead of 0.9 s | 1 | 5 | 396 | 959 | 0.34 |

The later misses are segments a tenth above their mean size, which more phones need to top up than there are slots. With 2 s segments all ask
in the same 200 ms, so the slots are idle half of the time. In the commit "Ask early for top-ups of long segments", a phone with an old deficit asked
0.5 s after publication, to use each slot twice. Served requests did rise, from 2,440 to 4,390 for one segment, but requests rose faster. Probably most early askers would
have decoded from the next segment's windows. It was removed.

## What still does not recover

In the seven seeds that were read, the edge refused 24 to 89 % of the requests for lack of a slot.

- Neighbouring small zones choose different renditions and interfere. Each tolerates top-ups by its own count of slots (80006, 80032, 80142).
- Even the lowest rendition exceeds what the weakest blocks receive (80051, 297).
- The controller discounts two missing phones per zone as faulty. One miss per segment by a different phone each time therefore goes unnoticed (80022).
