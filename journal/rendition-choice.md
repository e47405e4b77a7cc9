# Choosing the rendition

Figures are single tuning runs; [the scheduler's entry](measured-scheduler.md) defines `d`.

## Reacting to a change

The measurement spans 4 s, which cost two or three groups of pictures when capacity halved. A second test
compares the last second with that window, and restarts the measurement.

- At a threshold of 10 % it fired in the full bowl whenever the load changed, because collisions move `d` by up
  to 35 %. The 20 MHz bowl fell to 0.8 Mbit/s. The threshold is 22 %.
- The rendition that fits the new capacity still failed for one more group, behind the old one's backlog.
  The first step down now overshoots by up to half, except within 8 s of a step up.

## Margin

Delivery says what fits on average; only outcomes show what repair and variation cost.

| Rule | Failure |
|---|---|
| Step down on misses only above 45 % load | Seed 1081 climbed while 4 % of its segments were missed, by phones that heads did not reach |
| A limit as a share of the capacity | Seed 1112: `d` doubled at the lower load, so the failed rendition came back every 18 s |
| The same without a bound | After a blackout the limit stayed at 4 % |

The limit now holds its bitrate for 8 s, and is forgotten when capacity grows 2.5 times.

A start at 97 % load instead of 90 % made the 20 MHz bowl fail early and then stay lower (1.69 against 2.27 Mbit/s).
3.2 Mbit/s is 88 % of what its weakest 2 % receive at best, 3.65 Mbit/s, and gave a `motion_share` of 0.95 to 0.99.

## Replays

With 20 % of the capacity and a transfer at 1.35 times the play rate, a replay in the bowl started after 5.7 s.
With 42 % and 2.2 times it starts after 0.65 s.

## One false phone

Quantiles never take the lowest report, and one miss lowers nothing. A forger of feedback costs airtime instead:
members serve it like a remote phone. On a 6 Mbit/s stand they took a third of the channel, and the rendition fell.
Spacing their bursts 16 times beside any head fixed that, but lowered `shadowed-dense.json` from 0.9997 to 0.9966.
They now do so only while no head has been idle for 500 ms.
