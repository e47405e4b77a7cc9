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
