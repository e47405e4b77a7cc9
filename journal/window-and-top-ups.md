# The window and the top-ups in a full bowl

## Problem

Held at 3.2 Mbit/s, match day froze 1 % of its segments, waited 600 ms at the median, and its top-ups ran at their limit of 0.9 copies. A model of the same radio needs 0.1 copies.
[The ledger](bowl-ledger.md) compares the two, and describes the *ring*, the cheap venue of all figures here. They are single runs of seed 1 with `--payload count`; two runs of nearly the same build differ by about 0.001 in motion and 20 ms in the median.

## Wrong guess: the span was the largest loss

The model multiplies the top-ups by five if frames span only four segments. So I changed the frames first. Top-ups stayed at their limit in every variant:

| Old top-ups | Motion | Wait p50, ms | Downloaders per 100 phones |
|---|---|---|---|
| Before | 0.990 | 615 | Not counted |
| Seven segments; 26 % of the frames deferred | 0.988 | 517 | 9.0 |
| The same without early requests | 0.990 | 534 | 9.3 |
| The same as the second row, but heads recode the deferred frames | 0.984 | 556 | 9.7 |
| Seven segments, nothing deferred, no early requests | 0.976 | 669 | 9.6 |
| 39 % deferred, key frames too, no early requests | 0.986 | 455 | 7.3 |

A log of each request then showed what the model lacks:

- **Phones asked 700 ms after the publication,** with the deadline at 2,000. After a miss a phone asked up to 600 ms earlier for 10 s, and the cold start gives most phones a miss. Earlier requests are larger and more often refused, which causes the next miss.
- The lead for the transfer counted segments that were still on the air, and one stall of the tower raised a member's timeout to 2.3 s.
- A key frame ignored the window symbols: a phone that lacked 5 asked for 40.
- A refused request counted as answered for the generations that needed nothing, so their retry asked for 45 symbols each.
- Each segment had its own message, and was admitted by itself, although they decode only together.

## Options

Each row changes the last one that is not marked as lost. Copies are those of the top-ups from 13 to 24 s.

| | Motion | Wait p50; p99, ms | Downloaders | Copies |
|---|---|---|---|---|
| One joint request, no earlier request after a miss; **the old frames** | 0.9965 | 686; 1,406 | 7.4 | 0.74 |
| Lost: seven segments, 26 % deferred, key frames not | 0.9949 | 526; 1,527 | 7.0 | 0.65 |
| Lost: 53 % deferred, key frames too | 0.9892 | 436; frozen | 6.1 | 0.68 |
| Seven segments, 39 % deferred, key frames too | 0.9984 | 448; 1,284 | 5.8 | 0.54 |
| No early requests, and a request covers only segments older than 800 ms | 0.9994 | 451; 1,275 | 4.6 | 0.48 |
| The request about 250 ms later, and only for what is due | 0.9998 | 444; 1,331 | 2.8 | 0.21 |
| Lost: a supplement below 1.25 frames per source symbol | 0.9997 | 450; 1,314 | 4.4 | 0.36 |
| A supplement below 1.1 | 0.9986 | 449; 1,416 | 3.5 | 0.29 |
| **With constant shares: 40 % deferred** | **1.0** | **467; 1,358** | **3.6** | **0.27** |

Nearly all remaining top-ups follow a key frame. Its segment is 2.8 times as large as the others, and a phone with 15 % of surplus needs a second to make up for it. So each 100 ms by which the request comes later counts.
Deferring the key frame's own redundancy matters as much as the span: a window frame serves whichever segment a phone lacks.

**The steady supplement gains nothing on the ring,** and costs about 0.07 copies. It stays for phones that receive less than the stream: they hold a slot in any case, and would otherwise wait 1.7 s for every segment. That benefit is not measured.
Other phones ask early only if the answer arrives within half of the playout delay, which keeps the [stands' shorter tail](top-ups.md).

**Completing a missed segment** frees the window symbols that span it. With few refusals it is rare: 9 of 1,152 requests. I did not measure it by itself.

## The lowest rendition

With a ladder, a phone compared the key segment's deficit at 500 ms with the lowest rendition, before the deferred frames had come. It now expects its recent frames per source symbol.

| Held at 3.2 Mbit/s | Motion; worst cluster | Refusals in 11 s | Copies |
|---|---|---|---|
| By the deficit | 0.9960; 0.917 | 974 | 0.53 |
| **By the reception** | 0.9995; 0.996 | 33 | 0.31 |
| The same on seed 2, which no tuning used | 0.9990; 0.994 | 69 | 0.38 |

## What failed elsewhere

- **Deferring on a stand.** There heads recode the window frames, and cannot before they have decoded. The switch p95 of a stand with four cameras rose from 290 to 738 ms, and the tower's peak from 27 to 52 Mbit/s.
  Deferring only what the tower supplies still lost to repair, which goes first: goal seed 26 fell from 0.990 to 0.959. So frames are deferred only under spatial reuse with a closed budget.
- **Dropping the tower's optional symbols** for small shares, and dividing them without regard to new heads. With 48 simultaneous failovers, two of three seeds had a late one, and then one of five had three. With both rules, none of six has.

Stands gain little. Motion before and after, 42 s: goal seed 900002, 0.978 and 0.988; seed 25, 0.952 and 0.926; seed 26, 0.9996 and 0.993, and with another draw 0.991 and 0.996, at 0.8 and 1.1 Mbit/s. Any change of timing moves these as much. Refusals fell to between a quarter and a half.

## Costs

Stripes grow from 0.14 to 0.15 copies. A phone that is topped up waits about 250 ms longer than before. Its request can wait only 50 ms for a slot beyond the timeout's margin, and a stall of its link then costs the segment.
Windows are held for a second after a missed deadline, and a request lists each generation twice.

The losing variants are switches in commit 682eaae4, on the branch `window-variants`.

## Corrections

- Asking later applies only while heads keep sending. After a silence many phones ask at once, and need the time to wait for a slot. This is reasoned, not measured.
- A request names only its newest segment, so an edge that had just started never fetched the due one. It now fetches the earlier ones, and waits up to 100 ms for them.
- `longClip` stalled on one of 75 phones. Its four radio requests had brought nothing, but frames for other phones kept the pushed segment on the air, so it never asked the edge. Two stalls now end that wait.
- Pushes no longer end the deferral; see [the headroom](bowl-headroom.md).

## Open

- **The median wait** is 455 ms on the ring. Trace a segment from the edge to each head's turn first: a head gets three or four messages for it, in order, and has one turn in 240 ms.
- **Lines.** This design added about 280 lines, although the aim was fewer. Only the admission methods and the pacing of optional frames went.
- **One estimate of the downlink** is not built. The four measure a head's link, a cluster's window, the sector, and which of link and sector causes a queue. I found no design that replaces them safely.
- **Recovery beside live video** is unchanged. The slots for slow recoveries [came later](recovery-under-load.md#borrowed-downloader-slots).
- **`shadowed-members.json`** loses motion on many seeds, before and after this work: 0.974, 0.981 and 0.885 on seeds 2, 3 and 5 before (34 s). Phones behind the wall have no tower link, so no report of theirs lowers the heads' rate of 48 or 54 Mbit/s.
  Without any optional frames, seed 1 rises from 0.993 to 0.999 and seed 5 from 0.726 to 0.934, but seed 903 falls from 0.985 to 0.973, and repair grows by 1.7 to 4 times. Next: let heads yield their optional frames to the members that they hear relaying.
