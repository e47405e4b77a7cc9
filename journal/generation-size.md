# Generation size

## Problem

A generation is useless until it is complete, and the sender must serve its unluckiest listener.
Long generations average out loss, but cost CPU, payload space (each frame reserves `k` bytes for a
recoder's vector) and the time to fill them. The starting design assumed about 64 symbols.

## Airtime

`benchmarks/run coding`: the real decoder, 10,000 trials per cell. Cells are frames sent per 1,440
content bytes, for one listener / for the worst of 100. The 70 % columns are the arena, where a
listener receives about 3 in 10 of the symbols that the heads around it send.

| k | 30 % independent | 30 %, bursts of 16 frames | 70 % independent | 70 %, bursts of 14 |
|---|---|---|---|---|
| 16 | 1.44 / 2.01 | 1.71 / 6.70 | 3.37 / 5.46 | 3.87 / 10.90 |
| 32 | 1.46 / 1.86 | 1.61 / 4.65 | 3.41 / 4.85 | 3.66 / 8.28 |
| 64 | 1.50 / 1.78 | 1.57 / 3.46 | 3.48 / 4.47 | 3.61 / 6.58 |
| 128 | 1.57 / 1.78 | 1.61 / 2.86 | 3.66 / 4.39 | 3.71 / 5.95 |
| 192 | 1.65 / 1.82 | 1.68 / 2.69 | 3.85 / 4.46 | 3.90 / 5.68 |
| 256 | 1.74 / 1.89 | 1.76 / 2.61 | 4.05 / 4.60 | 4.09 / 5.69 |

These count frames. A frame without an explicit vector is `k` bytes shorter on the air, so in bytes
the large sizes do better still: up to 18 % at 256.

## CPU

`benchmarks/run jmh`, one short run on a loaded machine, kernel with groups of four, 30 % of the
source symbols missing:

| k | Decode, us | Percent of a core at 4 Mbit/s | Encode one, us | Recode one, us |
|---|---|---|---|---|
| 16 | 11 | 0.02 | 2.4 | 4.0 |
| 32 | 33 | 0.04 | 5.5 | 7.5 |
| 64 | 105 | 0.06 | 8.4 | 15 |
| 128 | 354 | 0.11 | 20 | 35 |
| 256 | 1108 | 0.18 | 41 | 61 |
| 220, two thirds missing | 2865 | 0.54 | 44 | 55 |

## End to end

The `per-cluster` baseline on `cluster.json` with independent loss and no fading sent 1.63 to 1.65
air bytes per source byte with a 60 KB generation target (p99 wait 207 to 222 ms), and 1.55 to 1.59
with 210 KB (257 to 297 ms). Seeds and rates differ between the two sets, so this shows only the
direction.

## Decision

The codec allows 256 symbols, and `VenueMap.getGenerationTargetBytes` selects the size. The guess of
64 is right only for independent loss. The channel loses 10 ms bursts, about 16 frames, and there
192 symbols save 22 % of the frames over 64 for about a tenth of a percent of a core. Beyond 192 the
curve is flat.

## Shorter generations for lower renditions

With 2 s segments the 20 MHz bowl stayed at 2.4 Mbit/s, while it carried 3.2 with 200 ms segments. I had blamed the top-ups, which all fall in the same moment.
The larger cause was the payload: a generation of 600 ms has 170 symbols of 1,272 bytes, but a turn is sized for 1,440. One of 200 ms has 1,380 bytes per symbol.
Windows now average out the loss, which was the reason for long generations.

Seed 301, one run each. The bowl ran 30 s with `--payload count`; its first row is from seeds 201 to 203 at `594705f`.

| Generations | Bowl: Mbit/s; motion | goal-rush: clip start p95; wait p99 | Its repair frames, seed 302 | Late requests in 80283 |
|---|---|---|---|---|
| 210 kB or 600 ms | 2.45-2.56; 0.992-0.998 | 920; 238 ms | 9,670 | 441 to 617 |
| One per chunk, in all renditions | 3.09; 0.9998 | **1,836**; 228 ms | 21,947 | 856 |
| The same, and feedback waits 500 ms while the segment is captured | | 1,023; **397** ms | 12,507 | **1,167** |

On a roomy channel, phones asked for each short generation before the next one's windows could repair it, and those repairs took the replays' airtime.
Recovery has no windows at all. Both use the top rendition, while a full channel uses a lower one. **So only lower renditions are cut short, and only their feedback waits.**
Streams without a ladder, and the baselines, are unchanged. A ladder whose top rendition just fills the channel does not gain.

Sizing the turn by the measured symbols would serve that case too. It was not built: the turn would change with each rendition, and heads learn of it at different times.
