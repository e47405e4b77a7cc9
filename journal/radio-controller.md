# A radio controller with an airtime budget

It replaces [the rate controller](rate-controller.md). Figures are single runs with `--payload count`, on venues of 250 to 700 phones, unless stated.

## Problem

- The limit was all of the weakest phones' goodput, and only a failure lowered it. One camera rarely reached that, but several fill any limit. On a 12 Mbit/s radio, three cameras started at that limit, and over 70 % of the phones missed segments for 3 s.
- One margin set the limit, the redundancy, the contention, the supply, the optional frames and the zones, with exceptions for sparse, small and idle blocks.
- A change of rate left the delivery unmeasured for 3 s, and the controller then ignored misses too. One zone of envelope seed 297 went through 18, 24, 48, 36 and 24 Mbit/s in 10 s.

## Design

`AirtimeBudget` gives the goodput, `OverloadDetector` says when a load has failed, and `RadioController` keeps the capacity, a budget share and a protection.
The budget share sets the optional frames and reopens feedback. The protection sets the redundancy and which neighbours join the zone. Both still move on one signal, because misses do not tell congestion from bursts.

### The budget

Wrong guess: one share of the airtime fits all. At 90 %, one camera with 2 s segments played `basic-rate.json` as before (2.45 Mbit/s, motion 1), but three cameras failed. At 80 %, four cameras on a bursty channel still failed (0.981).
The loads at which top-ups ran away fit 90 % less a cost per segment:

| Venue | Weakest 2 % × airtime, Mbit/s | Segments a second | Highest steady load |
|---|---|---|---|
| `basic-rate.json` | 3.1 | 0.5 | 2.4 or more |
| The same with 200 ms segments and 120 phones | 3.0 | 5 | Under 2.4 |
| Three cameras, 12 Mbit/s radio | 4.5 | 15 | 2.8 to 3.2 |
| Three cameras, 20 MHz | 9.0 | 15 | 6.0 to 6.4 |
| Four cameras, 40 MHz | 14.5 | 20 | 11 to 12 |

That is six symbols a segment, 346 kbit/s a camera: nearly its lowest rendition. A trace of five cameras shows records at 9.5 % of the air, in 16 transmissions a segment. The rest was not separated.
**With five to eight cameras this overhead takes up to half of the capacity, and is the largest remaining gap.**

| Variant, once full stands had no feedback | Gain | Cost | Kept |
|---|---|---|---|
| 3.5 symbols a segment | 8 to 38 % on five venues | Motion 0.9995 to 0.996 without rate control, and 0.999 to 0.988 with faults at the peak | No |
| 96 % where feedback is closed (the commit that added `AirtimeBudget`) | 6 to 19 % on four venues, 2 % on `cameras-stand.json` | 0.999 to 0.975 with faults at the peak; the stand's p99 wait 676 to 924 ms | No |
| Up to 12 points less at playout delays from 2 down to 1 s | Motion 0.9981 to 0.9992 on three such venues | 5 % of their bitrate | Yes. A change of the tower's supply lies between these two runs, so the gain is not its alone. |

Under spatial reuse half of that overhead was enough, and it has since been [removed](reuse-capacity.md). `goal-bowl.json` with 2,840 phones and no clips went from 1.25 to 1.75 Mbit/s at a motion share of 1, and its p99 wait from 645 to 1,127 ms.
With its clips and faults it plays 1.61 Mbit/s at 0.9998, against a target of 2.2. Its weakest phones receive only 10 % of the frames, probably because seven phones a block leave no choice of heads. The full crowd was not run.
In that run 20 failovers exceeded 1 s, up to 4.1 s; there is no earlier run to compare with.

### Rising and falling

| Change | Result |
|---|---|
| Slow start from half | Alone it made a cold start worse: the idle airtime opened 40 to 50 % to contention, and members' relays halved the delivery. Withheld airtime no longer counts as spare. |
| No slow start in a quiet scene | With the budget, a 6 Mbit/s radio that resumes after a still picture has a motion share of 1, 1 and 0.997 on seeds 1 to 3. It was 0.935 on seed 1. |
| Misses count while a rate is unmeasured; a slower rate is held; one reached and one unreached miss are disregarded, not two of any | Seed 297 got worse, 0.989 to 0.979. Its delivery swings fourfold with other zones' traffic, and the capacity rose from 0.3 to 2.9 Mbit/s in 6 s. |
| No rise for 4 s after any fall, nor while top-ups grow | Seed 297: 0.9965. Two noisy small venues lost 12 and 18 % of their bitrate, so only a fall of a tenth now counts. Seed 297 still passes. |
| A new plan assumes no better delivery than the last | Envelope seed 75 had jumped from 1.3 to 5.9 Mbit/s on the assumption, and then took 20 s to recover from the failure. |
| Those two, and top-ups with a slot must last 4 s | Motion 0.9976 to 0.9987 over five multi-camera venues, at the same bitrate |
| A load above the goodput is blamed for up to 7.5 s, not 5 | When the capacity halved, the late reports of its misses had counted against the lowest rendition, and the zone took 13 s to climb back. |

Two single-camera strips with spatial reuse, of 864 phones with the radios of `arena-20mhz.json` and `match-day.json`, played as before with the whole overhead: 3.2 and 2.4 Mbit/s, motion 1. The second now plays 2.7, at 0.9998.
`radio-overload.json`, `shadowed-members.json` and `old-replays.json` are no worse on seed 1.

## Open

Forged feedback beside one unreached phone still lowers the rendition on 3 of 20 seeds (4 before). The delivery really falls, from 0.78 to 0.62 for the median phone: members take 12 % of the air while heads take 97 %, and their frames collide.
Bounding optional frames by the contention share left 2 of 6 failing seeds failing, which any change of timing would do too. The fix belongs in the member relay.

Envelope seed 294 has a motion share of 0.986 after its faults: 7 phones miss the last segment. The five heads of its large block report no downlink rate, so they count as 27 Mbit/s, and have 2 each.
Only a block of two phones limits the zone, until one of them stops reporting. The limit then jumps ninefold, and the supply more than doubles.
Wrong guess: that a new head forgets its predecessors' rate; keeping it changed nothing. Weighting blocks by their phone count instead of their samples gives 0.996 on that one run, but leaves the heads' rate unmeasured until a load meets it.
That change is the commit "Weight the tower limit by each block's phone count" on the branch `allocator`.
