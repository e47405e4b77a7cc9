# The capacity under spatial reuse

It changes the budget of [the radio controller](radio-controller.md) for zones with concurrent senders.

## Problem

Match day settled at 2.3 to 2.6 Mbit/s, differently on each seed. `goal-bowl.json` needed 18 s to bring its main camera to 3.2, and `goal-stadium.json` never left the lowest rendition.

## Method

A *wedge* keeps the whole map, with the full crowd in 3 to 5 % of the ring, and two to five strong phones in every other block. The controller read only the wedge's reports.
It has 2,800 to 4,700 phones and costs a tenth of the full run. All figures are single seeds with `--payload count`. A wedge has too few viewers for most pushes, so its clips load the tower more than the full venue's.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| A camera that was not allocated yet went out at its top rendition. | With four cameras, 60 to 70 % of the phones asked for top-ups from 2 to 5 s. The controller counted a failure, and took 7 s to return. | Such cameras divide the spare capacity. The stadium's wedge has no top-ups in those seconds. |
| [The reach](slot-planner.md#the-reach) shortened the reuse distance. | The 20 MHz wedge fell from 3.3 to 1.8 Mbit/s at 8 s, and had 2.6 at 16 s. | A lower threshold. It plays 3.2 at a motion share of 1. |
| Records were deducted twice: as the heads measure them, and as a fitted cost per segment. | At its capacity, only 1 % of the stadium's phones asked for top-ups. | No such cost under spatial reuse. |
| The assumed delivery was 0.27 everywhere. | Random heads give 0.10 on match day and 0.06 in the stadium. | It follows the map's prediction. |

The capacity is now the smaller of 95 % of what the phone at the top-up quantile (2 to 5 %) received in the last second, and the mean of the weakest 2 %.

| Wedge | Load over the 5 % quantile | Phones that ask for top-ups | Result |
|---|---|---|---|
| Match day, before the window and the record bundles | 0.90 | 10 to 19 % | Fails after 6 s |
| Match day with both, seeds 1 and 2 | 0.88 | 3 %, and 12 % after a key frame | 3.2 Mbit/s at 0.9990 and 0.9987 |
| `goal-bowl.json` | 0.87 | 1 %, and 7 % during the goal | 2.55 at 0.9976 |
| `goal-stadium.json` | 0.83 | 1 %, and 4 % during the goal | 1.55 at 0.9994 |

The full match day, for 30 s on seed 11 and with early versions of the window and the choice of heads, played 3.15 Mbit/s at 0.9997 (worst cluster 0.992), with 0.25 tower copies and one late failover.
Its capacity was 3.43 Mbit/s at 10 s and 3.90 at 21 s, as the heads improved.

Wrong guess: that the controller alone kept match day from 3.2. The first row shows that it was right to refuse it.

Three random venues of 400 to 630 phones with reuse and faults (campaign seeds 700035 and 700043, and goal seed 700003) each lost 0.003 to 0.004 of motion on a first seed, before the window's change.
With it, on nine paired seeds of 40 s, the old and new budgets gave 2.22 and 2.26 Mbit/s at 0.9958 and 0.9963: no difference beyond the noise.

## A closed loop lost

Commit c60b7a95 adds an integrator, which raises the capacity by up to 13 % while the load is near it and few phones need top-ups. With a target of 4 % of the phones:

| Wedge | Without (seed 1) | With (seed 2) |
|---|---|---|
| `goal-bowl.json` | 2.56 Mbit/s at 0.9976 | 2.25 at 0.9946. It reached a load of 6.4 at 18 s, and failed at 22 s. |
| `goal-stadium.json` | A load of 3.6 to 4.0 throughout | 4.0 held with 3 to 4 % of top-ups. 4.4 failed within 4 s, and the load was 2.0 to 3.2 afterwards. |

The limit is sharp, one step of a rendition is 10 %, and a failure costs 10 s or more. The loop can therefore gain about 5 %. The commit has a target of 2 %, which was tested only on the controller alone.

## Reports and schedules

Reports grow linearly: 5 bytes per phone, five times a second, or 20 Mbit/s at the coordinator of 100,000 phones, by arithmetic. They are not aggregated: a histogram per block would be no smaller.
Schedules grew with the square, since each edge got every block: about 13 kB to each of 168 edges, or 87 Mbit/s from the origin. They now list only the changed blocks, and an edge that lacks the previous one asks for all.
Phone counts still change while fans arrive, and reach every edge.

## Full files

One run each on seed 21, with `--payload count`. "Before" is 98d618df. "After" is 00809df1 with the strength survey just before it was merged, so it includes the window and the record bundles, and lacks their later fixes.

| | Mbit/s | Motion; worst cluster | Wait p50; p99, ms | Clip start p95, ms; `clip_mbps` | Tower peak |
|---|---|---|---|---|---|
| `goal-bowl.json`, 36 s: before | 1.63 | 0.9918; 0.926 | 501; 1,768 | 2,279; 1.33 | 82 |
| After | 2.58 | **0.9932; 0.906** | 590; 1,849 | 2,650; 2.44 | 60 |
| `arena-20mhz.json`, 200 ms segments, scored from 10 to 14 s: before | 2.76 | 1; 1 | 313; 998 | | 15 |
| After | **2.40** | 1; 1 | 160; 795 | | 18 |

`goal-stadium.json` did not finish 30 s within the 530 s allowed: before reached 19 s, and after 27.5 s. It has no full-size figure.

- **The bowl's capacity is too high for four cameras.** With strong heads it reached 6.7 Mbit/s, and a load of 6.4 missed segments from 17 s, before the goal. Two failures then left 4.3.
  The wedge failed at the same load. A margin of 10 instead of 5 % would hold the load at 6.0, but delay match day's rise to 3.2 by about 2 s. It was not tried then; see [the headroom](bowl-headroom.md).
- **The 20 MHz bowl starts more slowly.** Its weakest phones received about 0.20 of the frames until 10 s, and 0.25 at 17 s, when the capacity reached 3.36. The wedge, without the survey, had 0.26 from 4 s.
  The survey's probes and handovers are the likely cause, and a shortened reuse distance is possible. It is [traced](bowl-headroom.md#the-start-at-20-mhz) now.

## Open

- One zone has one rendition, so a weak stand in a continuous bowl still sets the rate of all.
- Misses that clips cause by taking the top-up slots lower the radio's capacity.
