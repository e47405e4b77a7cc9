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

## One rendition, or the lowest one as well

The alternative always relays the lowest rendition beside the chosen one, so that weak phones fall back by
themselves. It was built as a change to `ZoneScheduler` and `StreamAllocator`; phones needed none, because
they already play the best rendition that they hold. Each cell is `motion_share` and `played_mbps`.

| Venue | One rendition | With the lowest |
|---|---|---|
| `arena-20mhz.json`, 30 phones per block | 1, 2.51 | 0.998, 2.07 |
| `basic-rate.json` | 0.9988, 1.77 | 1, 1.63 |
| `match-day.json`, 12,000 phones; lowest at double redundancy | 0.998, 2.20 | 1, 1.66 |
| Campaign seeds from 1001, the same | 35 of 48 recover, 1.76 | 38 of 47, 1.44 |

It buys motion for the last 0.2 % with 8 to 25 % of everybody's bitrate, and was not kept. Sending it only while
phones miss segments is untried, and is the most promising way to 0.999 on match day.

## Match day

At 2.4 Mbit/s, 12,000 phones missed 0.3 to 0.6 % of their segments, in a few clusters. Neither redundancy for the
weakest 2 % (0.9935), nor 70 or 95 % airtime (0.994), changed that; a budget of 0.19 tower copies instead of 0.15,
and so a shorter cycle, gave 0.9967. Capping the power of lease queries and of feedback at 5 dB above the local
power changed no share in three bowls, and the 20 MHz bowl's p99 wait by 10 %.

## Three late corrections

`EnvelopeTest` seed 1 stopped recovering: its edges could use 72 % and 55 % of their turns, and the mean let the top rendition
in. The weaker edges now count. That exposed two more faults:

- With a forger on a 6 Mbit/s stand, two missed segments among 40 phones lowered the rendition at once. They must now last.
  Over eight seeds the worst `full_share` was then 0.956 with a burst spacing of 16, 0.986 with 32 and 0.989 with 64. 32 was
  taken, **and it has a price**: the worst of ten seeds of `shadowed-dense.json` fell from 0.997 to 0.975 across these changes.
- Seed 2 stepped up a moment before the misses of the lower rendition were reported, so the limit was set above the load
  that had failed, and held for 8 s. Misses within 2 s of a step up now belong to the earlier load.

The limit also recovers faster the longer nobody misses. That was added for a demo test that seemed not to climb back; it had
in fact failed at its start, on an overloaded host. It stays, because a limit of 10 % needed over six minutes to return.
