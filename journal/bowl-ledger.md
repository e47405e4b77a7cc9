# The bowl: model against product

The model has match day's phones, foreign Wi-Fi and scheduled heads. Its code has no dependent symbols, it sends no control frames, its heads hold each segment at once, and its tower completes a segment after 1.4 s.
At 3.2 Mbit/s it needs 1.0 downloaders per 100 phones and 0.10 copies in top-ups, with a median radio wait of 123 ms. With the product's six known losses it needs 14 and 1.06, and waits 228 ms.

## The ring

A full match day costs 4,000 core-seconds. The *ring* costs 250: the same 400 blocks, with their real crowds and towers in two sectors, and two to five strong phones in each other block. Only the two sectors are scored.

| Held at 3.2 Mbit/s, before this work | Motion | Wait p50, ms | Video frames a second |
|---|---|---|---|
| Match day | 0.992 | 601 | 14,700 |
| The ring | 0.990 | 615 | 14,563 |
| A ring of 46 instead of 80 arcs, which is not representative | 0.909 | 725 | 8,198 |

## The ledger

| Loss | The model's downloaders, from 1.0 | What the product showed | State |
|---|---|---|---|
| The tower completes early | 1.5 at 1.2 s | The largest: many phones asked after 0.7 s, and for too much. Asking 250 ms later halves the top-ups. | [Closed](window-and-top-ups.md), but for the tower's delay: a request leaves about 1.25 s after the first frames |
| Frames span four segments | 5.0 | Together with the next row: 7.4 to 5.8 downloaders | Closed: seven segments |
| Segments are served in turn, in 90 % of the air | 1.9 | The median wait falls from 686 to 448 ms | Closed: 60 %, and the rest yields |
| Heads are the best of 8, not of 20 | 1.5 | Heads were 2.1 dB above their crowd after 10 s, of a possible 4.4 | 3.7 dB, which took 41 % off the top-ups; see [strong heads](strong-heads.md) |
| 12 instead of 6 % overhead | 2.1 | Records split aggregates. Fixed cost of a full transmission: 18.6 % access and headers | Records share frames: 1 % more video with one camera, 22 % with four |
| Turns are 85 % full | 1.1 | **A wrong row.** The turns were full: that plan had six senders at once, and the model seven | Nothing to gain in the turns |
| Not in the model: the lowest rendition | | Phones left a rendition that windows would have completed: 0.53 against 0.31 copies | Closed |
| Not in the model: the tower's delay | | 40 to 200 ms per message, in order, so the last of a head's messages for a segment takes longer than the mean | Open, and not measured |

## Result on the ring

With the renditions and the real controller, at 00809df1, on seed 3, which no tuning used: 3.2 Mbit/s throughout, 3 frozen of 115,800 segments, and a wait of 455 ms at the median and 1,058 ms at the 99th percentile.
Top-ups take 0.08 copies, the cold start included, and stripes 0.14. That is the model's figure, with 17,028 frames a second.

The median wait still misses its target of 400 ms. The model's radio takes 123 ms, and the tower's mean delay and the publication 140. The other 190 ms are not traced.
