# The radios and shapes that `plan` simulates

## Problem

`plan` gave three wrong answers. It assumed power control, which neither `wifi://` nor the app has. It simulated a strip of 88 by 0.8 m as a disc
over 70 m wide, which played 0.94 Mbit/s at 40 MHz. And its table showed the declared tower's figures, unlabelled, under a smaller recommendation.

## Shapes

An ellipse or a rectangle per block would still be wrong for curves and slopes, and the survey already has every position. Phones now take distinct seats.
The positions are a file beside the scenario, because 100,000 of them exceed its limit of 1 MiB. The strip plays 0.90, 2.58 and 2.95 Mbit/s at 20, 40 and 80 MHz,
on one seed with power control and the shared checksum.

## Radios

A quarter of the arena, 100 blocks with 1,000 phones, one seed, one thread:

| Radio | Mbit/s | Motion | Run time, s |
|---|---|---|---|
| 40 MHz with power control | 2.43 | 0.998 | 177 |
| `wifi://`, 40 MHz | 2.42 | 0.997 | 191 |
| Multicast at 12 Mbit/s | 0.81 | 1.000 | 113 |

The first radio does not exist and gained nothing here, so `plan` no longer offers it.

The first guess was that the app's run, with few frames, costs a quarter of another. It costs 0.6 on busy cores, so the budget charges it in full. For the arena it would then cut
the main run from 57 phones per block to 31, too few to report. It is therefore omitted, with a note, if less than half of the seats would remain.
It runs on one seed, concurrently with the widths where those run together.
