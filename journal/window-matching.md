# Matching window symbols

## Problem

In a profile of `cameras-stand.json`, `WindowDecoder` spent up to 40 % of the time on deciding whether it could decode, more than on decoding.
While a window lacks one symbol, every received symbol repeats the matching. A phone that lags holds many overlapping windows, and each
matching read every generation three times per window, through lists and four objects.

## Options

| Option | Outcome |
|---|---|
| Match less often, for example only after a symbol of the incomplete window | Not built. Deficits would be updated at other times, which changes requests and so the history. |
| Let the cache report each change of a generation | Not built. Every writer of `complete`, `active`, the deadline and the buffer would have to report. |
| **Read each generation once per matching into one `int[]`** | Chosen: `DeficitTable`. |

## Results

The unit and the scenarios are those of [joint-decoding.md](joint-decoding.md). Histories are identical.

| Change | Matching, first 10 s of the cameras | 22 s of the cameras | Small match day |
|---|---|---|---|
| Before | 66 | 42 | 3.0 |
| The table | 40 | 25 | 2.8 |
| Sums of deficits stop at the minimum | | 26: no measurable gain | 2.3 |

Binary insertion instead of sorting, and loops instead of streams and hash maps, took the rest of the class from 8.5 to 5.8 for the cameras, and
from 9.9 to 6.0 for the small match day.

I expected the table to remove three quarters. Half of what remains is the one read of each generation, which misses the cache.
Matching less often is the next step, and needs paired seeds.

A heap histogram of `goal-bowl.json` showed 16.5 million symbol objects with their lists (1.5 GB), and 3.3 GB of `long[]` beside 1.7 million coefficient
buffers. A held window symbol now takes 16 instead of 44 bytes, and a buffer starts at 208 bytes instead of 272 plus 8 per source symbol.
The histogram was not repeated.
