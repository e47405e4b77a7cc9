# Planning for the measured path loss

## Problem

The planner assumed an exponent of 3, and corrected only the power. That cannot help when signals fade faster,
because the power is already at its maximum. Only the 10,000-phone tier had been swept; the bowl was far worse.

`full_share` of the 40 MHz bowl, seed 1, 16 or 18 s without faults, one run each:

| True exponent | 2.2 | 2.35 | 2.5 | 2.75 | 3.25 | 3.5 | 4 |
|---|---|---|---|---|---|---|---|
| One plan, corrected power | 0.25 | 0.65 | 0.91 | 1 | 0.99996 | 0.71 | 0 |
| Planned with the true exponent (a bound, not a product) | | | 1 | 1 | 1 | 1 | 1 |
| Plan selected from phones' reports | 0.80 | 1 | 1 | | | 1 | 1 |
| Median loss above the model, dB | -11 | | -7 | -4 | 1.5 | 3.5 | 6 |

## Agreement between 80 edges

| Option | Verdict |
|---|---|
| A surveyed exponent in the venue map | A crowd changes it, and the emulator must not hand it over. |
| A continuous estimate per edge | Each edge would get its own cycle. |
| The origin decides and signs | Sound, but edges would need a reporting path and the origin a new stored field. |
| Five plans, with hysteresis, following overheard neighbours | Chosen. Estimates of different edges lie within about 1 dB. |

The hard cases are at the thresholds. At 2.68, 18 edges switched by themselves and all 80 within 4 s. At 3.15, 10 did,
and 78 followed; two stayed behind, and `full_share` was 0.99999. At 3.2 and 3.7 it was 1. The p99 wait in these
runs was 1.1 to 1.2 s, against 0.79 s at exponent 3. Following was not measured against its absence.

## Costs and failures

- Denser reuse needs more from the tower: 0.18 copies at 3.5 and 0.36 at 4, against 0.08.
- `StrictMath.pow` in the slot assignment made the five plans take 130 s. A root for exponent 3, assignments shared
  between exponents and fewer swaps for crowded slots brought that to 3.9 s on a faster host. Edges plan at start-up.
- A plan for exponent 2 gave 0.03 at 2.2, worse than before. A plan for 2.2 gave 0.32, and 0.80 with 200 slots instead
  of 134. At 2.5, 200 slots lowered the share from 1 to 0.97, so only that one plan may use them. Exponent 2 gets 0.49.
