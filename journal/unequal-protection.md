# Unequal protection: separate or expanding windows

## Problem

The key layer must survive loss that the dependent layer does not.

- **Separate windows:** each layer has its own generations, and the key layer gets more parity.
- **Expanding windows:** key parity covers the key layer; all other parity covers both layers.

## Measurement

`benchmarks/run coding`: the real decoder, 38 key and 218 dependent symbols, 1.7 frames per source
symbol in total, no feedback, independent loss. Both schemes see the same erasures; 10,000 trials.
Cells are the share decoded.

| Key redundancy | Loss | Key, separate | Key, expanding | Full, separate | Full, expanding |
|---|---|---|---|---|---|
| 2.2 | 0.25 | 1.0000 | 1.0000 | 1.0000 | 1.0000 |
| 2.2 | 0.30 | 1.0000 | 1.0000 | 0.9993 | 0.9993 |
| 2.2 | 0.35 | 0.9997 | 1.0000 | 0.8941 | 0.8944 |
| 2.2 | 0.45 | 0.9646 | 0.9647 | 0.0051 | 0.0052 |
| 2.2 | 0.55 | 0.4857 | 0.4857 | 0.0000 | 0.0000 |
| 3.0 | 0.25 | 1.0000 | 1.0000 | 0.9983 | 0.9983 |
| 3.0 | 0.30 | 1.0000 | 1.0000 | 0.8035 | 0.8035 |
| 3.0 | 0.35 | 1.0000 | 1.0000 | 0.1510 | 0.1508 |
| 3.0 | 0.45 | 1.0000 | 1.0000 | 0.0000 | 0.0000 |
| 3.0 | 0.55 | 0.9950 | 0.9950 | 0.0000 | 0.0000 |

## Decision

Separate windows. The schemes differ by at most 0.0003. Wide parity helps the key layer only after
the dependent layer has full rank, and a listener that lacks the better protected layer almost
always lacks the other as well. In neither scheme can surplus key parity help the dependent layer.

Separate generations also have their own hashes, leave the origin independently, and let an
overloaded sender drop a dependent layer whole.

The split matters much more than the scheme. At 30 % loss, raising key redundancy from 2.2 to 3.0
within the same budget lowers full decoding from 0.9993 to 0.80.
