# Which phone the rate serves

Phones report the share of heads' control frames that were strong enough for each rate. Control frames
are used because weak data frames never decode, which would bias the sample. The report travels in the
authenticated status, one per phone, rather than in radio feedback, which anyone can forge.

cluster.json at 12 Mbit/s, 30 s, seeds 5 to 8:

| Change | full_share | Wait p50, ms | tower_copies |
|---|---|---|---|
| Rate for the second-weakest phone | 0.999, 0.999, 1, 0.992 | 179 to 793 | 1.06 to 1.16 |
| Rate for the seventh-weakest | 1 on all | 164 to 193 | 1.06 to 1.10 |
| and initial redundancy 1.5 instead of 1.65 | 1 on all | 158 to 180 | 1.04 to 1.06 |

The phone with the weakest signal is rarely also the one with the highest base loss, so serving it
wastes a rate step. 1.55 was kept. Under spatial reuse, interference rather than signal strength sets
the rate, so the planner's rate stays and only the power adapts.
