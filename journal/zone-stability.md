# Zones that split and merge, and a tower estimate that collapsed

## Problem

At `634eae3b`, 11 of 127 campaign seeds with 101 to 452 phones did not recover. Seeds from 90,001, which the last campaign had
measured, became tuning seeds. Every figure is one run with `--payload count`; "motion" is the share in the last 20 s. The schedule was logged beside each miss.

## Causes and changes

| Seed | Cause | Change |
|---|---|---|
| 90897, 90134 | A small zone's low margin merged it with a crowd. The merged zone kept the crowd's delivery and 4 Mbit/s, but the crowd now had one slot of four and heard no other. 87 phones missed one segment, many with more frames than it had symbols. | A merge scales the delivery and the limit by the old slot count over the new. |
| 90897, 90382 | The merged zone inherited the crowd's margin, so it split again after 3.2 s, and the cycle repeated. | A measured link lasts 30 s. No other lifetime was tried. |
| 90267, 90756 | A redundancy of 10 to 19 at the lowest rendition closed the budget for feedback, while the tower refused most top-ups. | Feedback reopens below a margin of 0.5. |
| 90825 | Optional frames doubled a redundancy of 8, and left member relays no airtime. | They scale with the margin. |
| 90054, 90052 | Most of an edge's few heads lagged without a queue, probably in overlapping stalls. The others' demand was taken for the sector's capacity, and in 90054 over 200 phones lost a dependent layer to shedding. | `TowerMeter` measures only while most heads report a queue. 90054 went from 0.927 to 0.992, and 90052 from 0.985 to 0.993. |

## Variants

The 16 seeds with the least motion among 40 with a high path-loss exponent or slow downlinks:

| Variant | Unrecovered | Motion | Mbit/s |
|---|---|---|---|
| `634eae3b` | 8 | 0.982 | 1.60 |
| Scaled merge, feedback, optional frames, counted misses (below) | 6 | 0.983 | 1.58 |
| The same with links of 30 s, and the edge's [quotas](edge-threads.md#optional-frames) | 4 | 0.988 | 1.46 |
| The same without the optional frames' scaling and the counted misses | 6 | 0.987 | 1.46 |

On 50 other seeds the third row, with the hysteresis below, went from 6 unrecovered to 4, and from 1.66 to 1.60 Mbit/s. Mean motion stayed 0.996, and seeds with a late
failover went from 2 to 4. **That is within the noise:** a seed near the limit moves by 0.01 with any change. Each change stays for its traced cause and has a direct test; none was measured alone on many seeds.

## Tried and removed

- **Counted misses** (`8d3e9c15`). The controller ignores two phones' misses per zone, which in 40 small zones is many phones. Counting them where top-up slots
  are scarce let one unreached phone lower a stand's rendition, which `RenditionSimulationTest` forbids.
- **Slower rates after misses**, by weighting delivery up to its third power: on 12 seeds, motion 0.975 became 0.976, with 8 unrecovered both times.
- **Redundancy up to 3.5 times the mean's, not 2:** 0.974, and 8 unrecovered.
- **Feedback at every lowest rendition:** 90267 rose from 0.965 to 0.997, but 90192, whose limit is the tower, fell from 0.974 to 0.897.
- **Hysteresis of the head count** (`9f3181c8`). In match-day.json with 12,000 phones, 95 of 112 false takeovers were surplus heads, dropped when the first census lowered their block's share.
  I expected the same at full size, but seed 301 went only from 131 to 117 in 30 s. The kept heads also took the slots of phones that download in another sector, which `WalkingTest` caught.

## What remains

- Of those 117 false takeovers, 52 follow the crash of 111 heads by 1.3 to 2.6 s. Their timing fits deputies that took over while the edge's appointment was in flight, and were dismissed a second later.
  Removing either would weaken the failover. 41 are other planned removals without a started successor, and 22 are unplanned removals.
- Seed 90382 reaches 0.90: its 6 Mbit/s radio delivers 18 % to the weakest phones, and nine of ten top-ups are refused.
- One slow downlink can still pass for the sector's capacity at an edge with one or two heads (90825).
- Link times are not in the schedule, so a new coordinator may split a marginal zone after 3.2 s.
