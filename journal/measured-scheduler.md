# Scheduling from measured delivery

The first scheduler predicted capacity from a model that copied the emulator's constants, and chose one of
five precomputed plans. It failed wherever the model was wrong: empty blocks, a fixed-rate radio, a slow
tower. The new one measures what phones receive. All figures here are single tuning runs; bowls have 6 to
60 phones per block unless stated. `d` is the share of the zone's proactive frames that the weakest 2 % of
phones receive.

## What to count

| Option | Result |
|---|---|
| Symbols received per generation, over the quota | Failed. A queue at a head, or a slow tower, looked like loss. That raised the redundancy, which lengthened the queue: `d` fell to 0.001 and the redundancy reached 1,000. |
| Frames sent and received per 250 ms of match time | Kept. Neither queues nor the tower's delay enter the ratio. |

Three more loops had to be opened:

- A redundancy floor above the airtime expired frames unsent, and the stream collapsed. Airtime now caps it.
- Symbols beyond the tower's capacity queued there. `TowerSupply` caps them.
- Heads counted their own frames during a radio blackout, which gave `d` = 0.05 and shed two segments after
  the radio's return. A head that hears no other head now reports nothing.

Ignoring the turns that heads lose to carrier sense gave a `motion_share` of 0.34 on `basic-rate.json`, against 0.98.

## Who decides

Phones hear many clusters, which belong to different edges, so all edges of a zone must relay one rendition in
one cycle. Earlier, each edge decided alone and followed what its heads overheard. Now one edge decides
and the origin relays. The schedule is soft state: a successor continues from the last one, and no
election is needed, because a higher version or a lower edge identifier wins.

## Spatial reuse

| Path-loss exponent | Slots | `d` |
|---|---|---|
| 3 | 67, 40 | 0.35, 0.295 |
| 3.5 | 67, 40 | 0.17, 0.285 |
| 4 | 67, 18 | 0.13, 0.305 |

The best plan always gives the median phone about 0.36, so that share drives the trials.

- **Wrong guess:** lower power would help at low exponents. At 2.5 and 9 dBm, `d` was 0.23 against 0.34.
- **Dropped:** a slot count from the distance at which heads hear each other. It oscillated with map errors.
- Trials in the first 2.5 s measured the convergence of the clocks. Plans now settle first.
- A trial threshold of 0.25 was a cliff: the 20 MHz bowl starts at 0.22 to 0.26, shortened its cycle to 61
  slots, and missed 1 % of its segments. It is 0.21.
- A fixed minimum of 20 slots cost `match-day.json` 0.56 tower copies and 3 % of its motion (30 slots: 0.27,
  40: 0.20, 46: 0.19). The minimum now follows from the tower budget. That alone left campaign seeds 1002 and
  1113 at `d` = 0.02 to 0.04, so it yields where the top rendition needs 2.5 times the capacity.
- Without signal strengths, seed 1027 tried rates for ever: 288 plan changes, each of which also reset the
  capacity filter. Lost trials now back off, and the filter stays.
- Turns three times as long cut collisions from 0.21 to 0.04 under 10 ms of send jitter.

## Order and redundancy

| Change | Effect |
|---|---|
| First in, first out, instead of interleaving a segment's generations | `full_share` 0.5 at 12 Mbit/s; whole-segment ingest waits 901 ms, not 749 |
| 80 % more frames for the closing generation, instead of 40 % | Stand p99 305 to 246 ms |
| Redundancy in proportion to the cycle | Bowl p99 1,144 to 773 ms |
| Stripes paced to the sector's bandwidth | `starved-tower.json`: `key_share` 0.72 to 1, false takeovers 327 to 0. A key frame had queued for a second, and the leases behind it expired. |
| Key layers leave the paced queue first, and dependent layers may wait there for 1.8 s, not 0.9 | A 650 kB segment that arrives at once on a 4.5 Mbit/s sector plays in full; none did before. `starved-tower.json` with 15 phones per block: `full_share` 0.24 to 0.20, `key_share` still 1 |
| A lower-ranked stream that does not fit leaves 15 % of the capacity free | Two streams of 2.6 Mbit/s at 6 Mbit/s had a redundancy of 0.99, and neither decoded. Now the first plays in full. Applying it to streams that just fit shed them needlessly |
| Double redundancy while phones miss | Not kept: 36 of 110 campaign seeds did not recover, against 31 of 109 |
| Fill all airtime near capacity, and send small deficits to the tower instead of the radio | Not kept: `basic-rate.json` 1.88 against 2.01 Mbit/s, `match-day.json` no better, at the price of a flag in four messages |

## The step from one sender to two

Shortening the reuse distance from 2.4 to 2.2 ranges was tuned in bowls only. The first full measurement then gave
`tier.json` a `full_share` of 0.985 at 0.56 tower copies: it got 100 slots and no reuse, so `d` was 0.16, and the median of
0.28 was too high for a trial. With 50 slots `d` is 0.30, and with 34 it is 0.29. Two senders now need only 1.8 ranges.
