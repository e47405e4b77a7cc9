# One rate controller on leading signals

[The radio controller](radio-controller.md) has replaced this loop. The sections on modulation, reuse, zones and the tower still apply.

## Problem

`81c4eb3` had a capacity filter, a load limit, fixed reserves and plan trials. Each reacted to misses, seconds late, and their
margins multiplied. A quiet scene also made the channel look larger, because capacity was counted in segments that fitted.

## Design

One loop per zone. Its input is the goodput of the weakest phone that the tower need not top up, over the last second: delivery
times the airtime. It does not depend on the load, so it is known before anything is missed. One margin corrects it: pressure
(top-ups over the slots, or misses) sets the limit a rendition below the failed load, and the margin recovers in about 10 s.

| Run, seed 1, full size | Limit, kbit/s | Load | Result |
|---|---|---|---|
| 20 MHz, 200 ms | 3,640 | 3,200 | 1 % of phones topped up; motion 0.9998 |
| 20 MHz, 2 s, with interfering probes | 3,342 | 3,200 | 26 % asked, and 18 % missed one segment |

A segment's size varies by about a tenth, so a higher rendition needs 10 % of room. It was 4 % before that run.

Needed frames may take 80, 86 or 93 % of the airtime with the same motion (0.9996 to 0.9997, 12 phones per block), and a median wait of 345, 393 or 480 ms.

Failures:

- The first rendition was too high. The backlog never drained, and its pressure cut the margin to 0.53. A zone now starts low, ignores pressure while a plan settles, and trims needed frames behind a queue.
- A change of the reuse distance that left the slots alone still reset the measurement.

## Modulation

Plan trials cost video. Heads now send a few frames one rate slower and one faster, and phones count them. Probes at a fixed position in the turn,
or by countdown, fell on the first frame of a burst and were biased. They are now earned by credit.

## Reuse distance

The bowl model, weakest 1 % over 2 s, in Mbit/s by the number of simultaneous senders:

| Channel | Senders: goodput |
|---|---|
| 20 MHz | 5: 3.81, 7: 3.47, 8: 3.22; one rate faster 2.98 |
| 40 MHz | 5: 6.81, 7: 6.55, 9: 5.85 |
| Exponent 2.5 | 3: 7.26, 7: 5.10 |
| Exponent 3.5 | 7: 4.82, 12: 5.75 |
| Exponent 4 | 7: 2.21, 20: 4.12, 40: 2.30 |
| Match day | 7: 3.54, 9: 3.43, 12: 3.29 |

Wrong guess: tune it by the median delivery and the slower probe's gain. Both look like weak signal during the start, and the distance shrank falsely.
The distance at which heads stop hearing each other does not depend on the plan: 88, 50, 33 and 23 m at exponents of 2.5, 3, 3.5 and 4,
42 m on match day, and 64 m at 20 MHz. Twice that is near each optimum above.

A radio outage reads as a reach of zero, and cut the distance to a third at once. A report that hears nobody is now ignored.

## A capacity that halves

`RenditionSimulationTest` raises the loss to 60 % for 11 s and allows 40 phones to miss 40 outcomes. Each row is the mean of six fault times from 13.1 to 14.9 s.

| Change | Misses |
|---|---|
| None: repair alternates among all generations | 39 |
| The margin does not rise under pressure | 35 |
| Repair by deadline | 33 |
| The goodput times the median's last second over its mean, with a tolerance of 1.1 | 30 |
| Both of the last two | 14 |
| Repair by deadline, averaged pressure, and the trend applied to the redundancy | 29 |
| The same, and the trend applied to the goodput (1.1) | 24 |

Equal shares of repair left two segments incomplete for half of the phones each. The tolerance of 1.1 was too small: a forger's 50 frames a second
make the median's last second vary by 28 %, and the rendition fell in 2 of 4 seeds. At 1.3 it falls in 1 of 4, as without the rule. The misses are then
as without the rule too, but the rendition falls to half the bitrate, not to three quarters of it.

## Zones and slots

Zones by map distance joined the three stands of `uneven-stands.json`, and gave the small ones a slot or two of 60; they froze. Zones are
now the components of measured hearing. Within one, further slots go to the blocks that lower the sum of (airtime heard)^-4 most.
Rounding the number of sweeps up put neighbours in one slot in stands of 4 and 2 blocks; such a block now gets a slot of its own.

## The tower

Edges are not told when a sector's capacity falls.

| Meter | Result on `starved-tower.json` |
|---|---|
| The growth of the heads' median lag | Noise |
| Bytes confirmed during one episode of lag | `key_share` 0.60 to 0.78: dependent layers still queued ahead of key layers |
| The same, and dependent layers wait at the edge while heads lag | `key_share` 1 |

The end of a stall divided one confirmation by the whole stall, and measured 0.3 of 100 Mbit/s. A silence now restarts the episode. With a threshold of
300 ms, a mere rise of the tower's delay to 400 ms withheld all dependent layers; the threshold is a second.

## The moonshot

4 Mbit/s at 20 MHz was not reached. The weakest 5 % receive about 3.7 Mbit/s, and the tower can top up 7 % of the phones. Relays in the weak rings' turns were not built.

## The margin on the envelope

The first campaign on this controller recovered on 176 of 258 seeds. Most failures played well above the lowest rendition: on bursty channels the
usable share of the goodput is 0.1 to 0.4, the margin had a floor of 0.45, and it retried the failed load every 10 s. On 48 seeds, 38 of which had failed:

| Variant: no floor, clipped and averaged pressure | Recover | Mean Mbit/s |
|---|---|---|
| Redundancy divided by the margin's root, recovery by a factor of e in 90 s | 35 | 1.55 |
| Redundancy unchanged; divided by the whole margin | 27; 32 | 1.55; 1.51 |
| Recovery in 40 s | 30 | 1.58 |
| Tolerating 0.5 instead of 1 % of misses | 34 | 1.49 |
| No repair by members | 32 | 1.49 |
| Margin kept across plans, no rise in quiet scenes, tower limit by the lower quartile of the blocks (47 seeds) | 35 | 1.36 |
| The same by the median block | 35 | 1.42 |

The quartile was dropped. Without a floor, a starved tower drove the margin to 0.03, from which it needed minutes. Misses that shedding or the tower
explains are now ignored, and the margin grows ever faster after a failure.

At the basic rate, two lucky seconds lifted the limit to the next rendition, and a fifth of the phones missed a segment. A rise now needs the mean as well.

At an exponent of 4, reuse at 54, 47 and 41 m gave a `full_share` of 0.91, 0.986 and 1. The factor on the reach is therefore 1.75, not 2.

## Open: a tower that falls without notice

`key_share` on `starved-tower.json` was 1 in two builds, and is 0.7 to 0.96 in most. A generation goes to the one or two heads whose turns come first,
so most heads do not lag until 2.5 s of the sector's capacity are queued. Timelines then arrive late, every phone subscribes at its edge, and that traffic keeps the sector full.
No help: refusing those requests (phones skipped key layers that they held), key layers without pacing or margin, no resending of lost stripes, a slower rise of the estimate, or a smaller share for stripes.

Two estimates also stayed low after the tower had returned, and kept `congested-edge-crash:short` without moving video for 20 s and more. A head's downlink rate needs bursts
that a low rendition lacks, so it now grows with its age. The sector's estimate fell to almost nothing while other traffic crowded the stripes out, and stripes paced that slowly
all expired. It now has a floor of 1.5 Mbit/s, and video moves again within about 4 s.
