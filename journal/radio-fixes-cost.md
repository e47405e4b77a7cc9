# What the fixes of the tower's permits and the radio's capacity cost

These are simulations on paired seeds, of a869f147 and of the build with the fixes of the [collapse](bugs/bug-edge-return-collapses-tower.md), the [capacity](bugs/bug-tower-lowers-radio-capacity.md),
the [backlog](bugs/bug-camera-backlog-freezes-other-camera.md) and the [small blocks](bugs/bug-small-blocks-lack-permits.md). The fixes were measured together, not each alone, and not on the bowl.

| Scenario | `played_mbps` | `motion_share` | `tower_copies` |
|---|---|---|---|
| half-time, radio-overload, slow-tower; mean of seeds 931 and 932 | Equal | Equal | Equal |
| head-churn, starved-tower; the same | Equal | Equal | 0.003 more |
| radio-blackout; the same | 2.70 to 2.79 | 0.673 to 0.694 | 0.64 to 0.62 |
| Campaign seed 296 | 1.00 to 0.98 | 0.978 to 0.983 | 0.55 to 0.54 |
| 3100014 | 2.43 to 2.17 | 0.984 to 0.990 | 0.45 to 0.41 |
| 3100032 | 1.23 to 2.62 | 0.938 to 0.918 | 0.22 to 0.30 |
| 3100056 | 2.27 to 2.25 | 0.999 to 0.998 | 0.10 to 0.10 |
| 3100057 | 3.51 to 3.51 | 1.000 to 1.000 | 0.24 to 0.24 |

So charging the tower's faults to the radio does not explain why half-time, radio-blackout, radio-overload and starved-tower [play less than in da272c7e](release-comparison.md#small-venues).
