# Groups that the heads do not reach

## Problem

After the data path was rewritten, `half-time.json` had `motion_share` 0.93 to 0.94, and 0.74 to 0.82 in the worst
cluster. From 42 s on, the 60 walkers whose clusters stay in the stand lost about half of their segments.

All figures are from `simulate`, most with `--payload count`. The "small stand" is the two affected blocks alone, with
80 phones each. It runs in a third of the time and fails harder.

## Wrong guess: slow suppliers

A supplier got the whole 4 Mbit/s stream over a downlink of 2 to 8, so I built striping and unrequested broadcasts first. The
small stand stayed at 0.48 to 0.87 in all four variants. Suppliers' round trips were under 250 ms throughout. Printing each phone's
placement, role and coverage beside its misses showed four other causes, each hidden by the one before.

## Causes

| Cause | Change | `motion_share` afterwards |
|---|---|---|
| A head walked with the group and kept its lease. Its repair counted as coverage, so the group stopped reporting `REMOTE`, lost its supplier and gained more heads. Neither site then heard enough stripes. | Only proactive frames count as coverage, and a remote head hands over. The handover alone gave 0.96. | Small stand 0.9996 to 0.9999; full scenario 0.95 to 0.96 |
| After the zone split, a cluster's own tower allowance fell below one copy, although the sector's stripes used a fraction of theirs. | Suppliers draw on what all clusters of the edge leave. | 0.987 (one seed) |
| Two whole blocks walk away, and their zone stays joined until the last walker passes the wall, about 10 s later. They hear 2 slots of 8, so the redundancy rose to 10-19, the budget closed and the tower lagged. | A block with a remote group is judged against the zone's upper quartile. | 0.9965 to 0.9994, but 0.969 in seed 3 |
| A stray head frame made a remote phone obey a closed budget. | Below half of the coverage threshold, a phone counts as unreached. | 0.997 to 0.9997; seed 3 0.9988 |

## Options

| Option | Verdict |
|---|---|
| Suppliers broadcast their symbols unrequested | Chosen. Small stand: 3.94-4.0 Mbit/s and 1.3 tower copies, against 3.3-3.4 and 1.9 on request. Off where heads leave under 30 % of the air. Stripes are dropped once members have sent 1.5 copies; four suppliers would otherwise send 16 Mbit/s to one group. |
| The fastest reported downlink gets the stream; stripes only if none carries it | Chosen. Not measured alone. Stripes always would cost 1.3 copies, and fail if the suppliers do not hear each other. |
| Supply any group of three before it misses | Rejected: the same motion in the small stand for 1.6 copies against 1.3. |
| The lowest rendition for the group | Not built. Phones near a supplier would complete it first and leave the better one. |
| A cluster with its own heads | Not built. It needs leases, slots and a zone for a place that the map lacks. |
| Leave out every block below 0.4 of the zone's median | It worked, but drops a weak block that nobody supplies. Hence the flag in `BlockReport`. |
| Split zones after 1.6 s instead of 3.2 | Rejected: 0.9934 to 0.9994 against 0.998 to 1. The stragglers delay the split, not the timer. |
| Two copies on any two requested segments | 0.82 to 1.13 tower copies. Scattered walkers ask whatever is supplied, so every cluster reached two. Requiring requests for 6 s left 1.03. |
| One copy at most | 0.67 to 0.87, but a second group would get the lowest rendition only. |
| A second copy only if more than four phones ask within 2 s | Chosen: 0.69 to 1.03. A smaller group shares one phone's direct downloads, as long as a layer fits into one. |

## Result

| `half-time.json`, seeds 1-4, 6, 7 | `motion_share` | Worst cluster | `played_mbps` | `tower_copies` |
|---|---|---|---|---|
| 200 ms | 0.9966 to 0.9994; seed 3 **0.9923** | 0.992 to 0.998; seed 3 **0.974** | 3.74 to 4.03 | 0.78 to 0.95; seed 6 **1.03** |
| 2 s | 0.9967 to 0.9997 | 0.988 to 0.999 | 3.9 to 4.04 | 0.69 to 0.85 |

Seeds 1 to 4 were also used to choose among the options. In seed 3 the budget closed for a moment, which cleared the block's
flag, and its samples then held the redundancy at 8 until the split. The flag now lasts as long as the group. With that, and with
unrelated changes on main, 200 ms segments gave 0.9994, 0.9985 and 0.9968 in seeds 1 to 3. Seed 6 fell to **0.9929** at **1.01**
copies, untraced. The unseen seed 8, with real payloads and before that change, gave 0.9975 (worst cluster 0.995) at 0.91 copies.

## Failures on the way

- A head whose receiver had just failed reported `REMOTE` from the frames before the fault, and left by a planned handover.
  A phone now becomes remote only while it still hears neighbours.
- A cluster's only head reported `REMOTE` and handed over forever. It now counts as covered.

## Left open

- `sparse-arena.json` has `full_share` 0.9996 to 0.9999, and 0.93 to 0.98 in the worst cluster. Its redundancy is 5 and its
  budget is closed. In the traced run, 13 of 22 misses were dependent layers in one block of 15 phones, which is smaller than the 2 %
  tail that the redundancy leaves to top-ups. Granting every phone 5 % of the request rate did not help (0.969 against 0.984).
- A copy lasts until fewer than two phones of the cluster are remote, also if another cluster's supplier serves the same group.
- `shadowed-dense.json` with 200 ms segments, seed 4, breaks the playout promise once: one phone gives its first outcome
  after 8.4 s, probably because its time proof arrives late.
