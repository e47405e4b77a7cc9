# Zones whose weak phones the controller did not see

## Problem

At `6be9f51`, 121 of 1,000 campaign seeds did not recover. Tuning used `--payload count`, one run per seed and build, and seeds from 80,001.
Small venues were not the problem: 151 of 157 seeds with at most 130 phones recovered. Most failures had a path-loss exponent above 3.4, where heads
reach only part of a block and a venue falls into many zones. The schedule was logged each second beside each miss.

## Causes and changes

| Seed | Cause | Change |
|---|---|---|
| 80377 | After a zone had split or merged, the unmeasured plan assumed a good channel: from 1.2 to 4 Mbit/s, and most phones missed. | An unmeasured plan keeps the previous limit as its cap. |
| 80377 | Blocks 5 m apart became two zones with two renditions, because the heads that reported had walked away. | Blocks within a quarter of the range share a zone. 0.35 also joined two stands 13 m apart in `TopologyTest`. |
| 80022 | A quarter of the phones asked for top-ups, but only those of reached phones counted as pressure. | All count. |
| 80571 | Heads reached half of the phones and filled the channel, which left no airtime to the members who relayed to the rest. | Beyond a fifth, the unreached share lowers the limit. |
| 80006, 80142 | A lone phone's zone sent 4 Mbit/s beside a crowd that heard under 30 % of its frames, and so lay in another zone. | The share that links two zones falls with the square of the listener's margin. A merged zone continues the state of the one with most phones. |
| 80575, 80473 | A phone received 1,919 frames for 448 symbols and lacked 21. The tower supplied one copy, and the heads heard too little of each other to recode it all. | After misses, a low rendition is supplied several times, up to the top rendition's bytes and half of the tower's limit. |
| Slow towers | A slot stayed taken for a second after its confirmation, although the carrier's second had begun a round trip earlier. | It is freed sooner by the shortest round trip of any phone. |

## Variants

Motion in the quiet phase, and Mbit/s. Each row adds to the first unless it says otherwise.

| Variant | 80006 | 80032 | 80142 | 80022 | 80571 | 80377 |
|---|---|---|---|---|---|---|
| Before | 0.973; 2.19 | 0.983; 2.07 | 0.939; 0.97 | 0.974; 1.25 | 0.935; 1.57 | 0.957; 1.95 |
| Cap, top-ups, relay airtime, earlier release | 0.959; 1.93 | 0.990; 2.13 | 0.970; 0.72 | 1; 0.54 | 0.999; 1.27 | 0.911; 1.82 |
| A third of that relay airtime | | | | 0.991; 1.06 | 0.975; 1.76 | |
| Adjacent blocks | | | 0.970; 0.72 | | | 1; 1.30 |
| Zones always link at 10 % | 0.990; 1.40 | 0.985; 1.60 | 0.956; 0.46 | | | |
| Zones always link at 3 % | 0.998; 0.87 | 0.986; 1.40 | 0.994; 0.41 | | | |
| No optional frames | | 0.992; 1.97 | 0.931; 0.72 | | | |
| **All changes of the first table** | 0.995; 1.58 | 0.990; 1.95 | 0.989; 0.68 | 1; 0.54 | 0.999; 1.27 | 1; 1.30 |

Linking always costs half of the bitrate, so it follows the margin. One run per cell is noisy: with the final constants, 80142 gave 0.961.
The four changes of the second row, and the several copies, were not measured alone.

| Seeds, with all changes and nearly the final constants | Recover | Mbit/s |
|---|---|---|
| 58 with 53 to 475 phones, ten of them known failures | 50, then 55 | 2.32, then 2.25 |
| 45 with an exponent of at least 3.5 | 42, then 44 | 2.57, then 2.50 |

## Tried and removed

- **Heads ask the tower as soon as they have recoded a third of their incomplete part** (`54c55bca`). On the 30 seeds that had come nearest to failing,
  25 instead of 24 recovered, and mean motion was 0.943 in both.
- **No extra redundancy for live video while a crowd recovers.** Late requests went from 829 to 607 in 80367, and from 306 to 360 in 80938, in a build with the other changes.

## What remains

Seed 297 reaches 0.98 to 0.99. Its downlinks carry 1 to 1.5 Mbit/s, nearly every zone plays the lowest rendition, and 9 of 10 top-ups find no slot. Most misses lack under
ten symbols, of which the heads' recoded frames bring none. `EnvelopeTest` contains this seed, and so does not require recovery.
