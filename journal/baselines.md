# Baselines

## Problem

A comparison means little against a weak opponent. `per-cluster` must be as efficient as a tuned
NORM (1.60 to 1.67 bytes per source byte on one cluster with independent loss), and tuned for each
layout. All figures are single `simulate` runs of 14 to 60 s.

## Design

- The sender is the phone with the strongest mean signal from its cluster's beacons.
- It forwards source symbols while it still downloads their generation.
- Feedback follows the sender's flush, as in NORM. A receiver-side timeout would report generations
  that are merely queued, and add load to an overloaded channel.
- The backoff is GaReplay's, weighted by deficit. The key layer has priority, which NORM lacks.

## One cluster

| Channel | Generation target | Air bytes per source byte |
|---|---|---|
| independent loss, no fading or shadowing (four settings) | 60 KB | 1.63 to 1.65 |
| the same (seeds 2 to 4) | 210 KB | 1.55 to 1.59 |
| independent loss with fading and shadowing | 210 KB | 1.96 |
| default, with 10 ms bursts | 210 KB | 2.26 |

The first run gave 2.58 and looked like a fault in repair. The cause was the channel: NORM's figure
has neither bursts nor fading. The test first required 1.60 to 1.67; larger generations made the
baseline better than that, so its lower bound became 1 / 0.7.

An independent review agreed that 1.60 was wrong: it is NORM's best result, not a limit. But 1.43 is the
floor for one receiver, and would have accepted air bytes undercounted by 8 %. For the worst of 99
receivers at 10 to 30 % loss, a Monte Carlo run of an ideal code needs 1.53 frames per symbol with 128
symbols and 1.49 with 256. With headers, the bound is now 1.50; the baseline measures 1.57.

`full_share` at 8 Mbit/s over 24 s was 0.01, 0.73, 1 and 0.996 at rates 18, 24, 36 and 54. At
7 Mbit/s and rate 36, repair factors 1 and 1.3 gave 2.29 and 2.38 air bytes and a p99 wait of 412
and 365 ms; redundancy 1.7 instead of 1.4 gained nothing. Over 60 s the baseline carries 7.5 Mbit/s
but not 8 (0.71): its one sender has an 8 Mbit/s tower link, which the short run had hidden.

## Stand

`full_share` at 1.75 Mbit/s, just above capacity, where settings differ most:

| Airtime per sender | Rate 48 | Rate 54 | 54 at -6 dB | 54 at -12 dB |
|---|---|---|---|---|
| 0.10 | | 0.29 | | |
| 0.11 | | 0.65 | | |
| 0.12 | 0.37 | **0.76** | 0.23 | 0.01 |
| 0.18 | 0.18 | 0.29 | 0.04 | 0.01 |
| 0.30 | 0.10 | 0.16 | 0.01 | 0.01 |

Pacing matters most: from 0.12 to 0.18 the collision share doubles. I expected lower power to give
spatial reuse, but it lost everywhere, and the setting was removed. Flushing every 100 instead of
40 ms, with redundancy 1.5 and repair factor 1, raised 0.76 to 0.85. Below capacity 70 ms with
factor 1.2 had the better tail (0.9993 against 0.9976 at 1.25 Mbit/s) and was kept.

## Arena

To save time, searches used 20 phones per cluster at 40 MHz, which understates the baseline's
feedback and worst listener. `full_share` on a 20 x 5 grid at 0.75 Mbit/s:

| Rate, airtime | Full power | -8 dB | -14 dB | -20 dB |
|---|---|---|---|---|
| 24, 0.02 | 0.07 | 0.07 | 0.06 | 0.05 |
| 24, 0.06 | 0.95 | 0.93 | 0.86 | 0.76 |
| 36, 0.02 | 0.45 | 0.40 | 0.31 | 0.21 |
| 36, 0.06 | **0.96** | 0.92 | 0.85 | 0.73 |
| 54, 0.02 | 0.74 | 0.53 | | |
| 54, 0.06 | 0.90 | | | |

On the bowl of 400 clusters at 0.5 Mbit/s: 0.990 for rate 36 at airtime 0.035, 0.984 for rate 24,
and 0.981 for airtime 0.025 with repair factor 1.2. Thirty flushes instead of 12 raised `key_share`
from 0.9967 to 0.9983.

## Results with the final settings

| Layout | Protocol | Mbit/s | `full_share` | `key_share` | Collisions | Control airtime |
|---|---|---|---|---|---|---|
| cluster | `per-cluster` | 4 | 1 | 1 | 0.003 | 0.004 |
| | `periodic-feedback` | 4 | 0.9992 | 1 | 0.075 | 0.085 |
| | `flood` | 4 | 0.01 | 0.93 | 0.92 | 0.004 |
| | `unicast` (5 collapses in 60 s) | 4 | 0 | 0 | | |
| stand | `per-cluster` | 1.25 | 0.9991 | 0.9999 | 0.19 | 0.019 |
| | | 1.5 | 0.9971 | 0.9999 | 0.19 | 0.019 |
| | | 4 | 0.01 | 0.9999 | 0.20 | 0.017 |
| | `periodic-feedback` | 4 | 0.01 | 0.40 | 0.78 | 0.32 |
| | `flood` (8 s) | 4 | 0.01 | 0.01 | 0.97 | 0.017 |
| bowl, 20 phones per cluster | `per-cluster` | 0.25 | 0.9993 | 0.9994 | 0.65 | 0.042 |
| | | 4 | 0.05 | 0.97 | 0.79 | 0.035 |
| bowl, 40,000 phones, one scored segment | `per-cluster` | 0.25 | 1.0000 | 1.0000 | 0.68 | 0.085 |

A `full_share` of 0.01 (0.05 with 20 phones) is the sender itself. The `per-cluster` rows use seed 3,
which no search used.

Tuning does not rescue `flood`. Rates 18, 24 and 54 all gave 0.01 with about 90 % collisions, and so
did sending the newest generation first; rate 18 had the best `key_share`. In the storm some phones
heard no record of the first segment and gave it no outcome, so a phone without a manifest now asks
the edge every 1.5 s. Only the last row includes that change.

## Single sender

`per-cluster` gets 0.01 on the stand at 4 Mbit/s, but one phone can reach the whole stand, so that comparison
flattered GaReplay. `single-sender` covers the map greedily with groups of blocks. Each group has one sender,
one tower download and one feedback group; the rest is `per-cluster`. On one cluster the two are identical.

Stand, seed 1, 20 to 24 s, `full_share` and p99 wait:

| Mbit/s | Setting | Result |
|---|---|---|
| 6 | rate 12, 18, 24, 36 | 0.001; 1 (1,787 ms); **1 (695 ms)**; 0.001 |
| 6.75 | rate 24, 30 flushes | **0.9999** |
| 6.75 | repair factor 1, 50 flushes at 8 ms | 0.993 |
| 6.75 | redundancy 1.8, repair factor 1.1, 20 flushes at 30 ms | 0.9999 |
| 7.25 | three settings | 0.24 to 0.29 |

Seed 1 misled me: seed 101 then gave 0.80 at 4 Mbit/s, with 4.5 air bytes per source byte. I suspected the
election, because a peripheral phone hears only its neighbours' beacons and so has a high mean. Electing within
the centre block brought that seed to 3.4 air bytes and 0.81 at 5.5 Mbit/s. Rate 18 was worse there (0.40).
The sender repairs for its worst listener, so one shadowed phone sets the capacity, which varies by seed.

Bowl with 10 phones per cluster, seed 1, 12 s, `full_share`:

| Group radius, rate, airtime | 1 Mbit/s | 2 Mbit/s | 4 Mbit/s |
|---|---|---|---|
| 16 m, 36, 0.15 (0.3 at 4 Mbit/s) | 0.68 | | 0.014 |
| 22 m, 24, 0.3 (0.5 at 4 Mbit/s) | 0.78 | 0.18 | 0.008 |
| 22 m, 24, unpaced | | 0.28 | 0.021 |
| 22 m, 18, 0.5 | | 0.22 | 0.014 |
| 32 m, 12, unpaced (0.5 at 1 Mbit/s) | 0.86 | 0.31 | 0.004 |
| **32 m, 18, unpaced** | **0.90** | **0.53** | 0.004 |
| 32 m, 24, 0.5 | 0.80 | | 0.004 |
| 45 m, 18, unpaced | 0.76 | | 0.031 |
| 60 m, 9, unpaced | 0.59 | | |

No setting carries 4 Mbit/s, so the choice follows the lower bitrates. The search preceded the election's fix.

Final settings, `./gareplay simulate scenarios/NAME.json --set protocol=...`. No search used seeds 104 to 106.

| Layout, duration, seeds | Mbit/s | `single-sender` | `per-cluster` | Tower copies |
|---|---|---|---|---|
| cluster, 60 s, 104 to 106 | 4 | 1, 1, 1 | 1, 1, 1 | 1.01 and 1.01 |
| stand, 30 s, 104 to 106 | 4 | 0.9998, 0.9989, 1 | 0.01, 0.01, 0.01 | 0.105 and 1.01 |
| | 5 | 0.9998, 0.42, 1 | | 0.105 |
| | 6 | 0.66, 0.17, 1 | | 0.105 |
| arena, 16 s, 101 | 4 | 0.0004 (`key_share` 0.83) | 0.01 (`key_share` 0.98) | 0.047 and 1.02 |

So the better baseline is `single-sender` on the stand, where it carries about 5 Mbit/s, and `per-cluster` in
the arena, where neither carries 4.
