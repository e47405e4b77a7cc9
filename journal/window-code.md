# One code across segments

## Problem

[An earlier comparison](sliding-window.md) kept the block code, because feedback repaired what a
burst took from a short segment. That holds on a roomy channel. On a full one, feedback is what fills it:
the 20 MHz bowl sent more control frames than video frames, and played 1.7 to 1.9 of 3.5 Mbit/s.
Without feedback, a 200 ms block needs a large margin against one burst, and the margin is wasted on most segments.

## Options

| Option | Why not, or result |
|---|---|
| Blocks with a margin, no feedback | The model gives the weakest 0.1 % of phones 1.5 to 1.8 Mbit/s over 200 ms, and the weakest 1 % 3.8 over 2 s. |
| The sliding window of `e51d047` | Five to twelve times the decoding CPU for every phone, and a second format for hashes, caches, replays and pollution. |
| **Window symbols over the existing generations** | Chosen. |

A window symbol is the sum of one ordinary dense symbol of each of several consecutive generations. It
needs 7 more header bytes and no new records. A generation that is decoded is subtracted, so a phone with good
reception never solves more than one. Generations keep their hashes, and replays and pollution recovery stay as they were.

## Nested windows

With only wide windows, every phone would wait for later segments, and a lost segment would take the
following ones along. So 70 % of the needed frames span only the own segment, and the rest reach back 45 % of the playout delay.
Key layers lie in every window. Optional frames use the widest.

| Change, bowl of 400 blocks with 12 phones each, seed 1 | Result |
|---|---|
| Inner share 0.4 against 0.7, 40 MHz | p99 wait 529 against 525 ms |
| The same at 20 MHz, 3.2 Mbit/s | Motion 0.9998 against 0.9997 |
| Window of 65 % against 45 % of the playout delay, 20 MHz | Motion 0.9995 against 0.9997; worst cluster 0.95 against 0.98. The oldest segment's deadline passes before the symbol is used. |
| 3 against 5 copies of each record | 522 against 525 ms |

Neither share has a cliff nearby.

## Failures

- Heads held recoded frames back while their rank grew, and so left turns empty: the wide cluster's p99
  wait was 1,722 ms. They now send while they hold three symbols per frame sent, which gives about 1,100 ms.
- The decoder matched symbols oldest window first. An old generation then looked repaired by symbols that a newer one needed,
  and its top-up was too small. Windows that start late now go first.
- A phone that joins lacks the start of every window. If one top-up does not complete a generation, it asks for its whole deficit.
