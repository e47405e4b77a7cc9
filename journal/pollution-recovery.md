# Recovering a polluted generation

## Problem

One wrong payload spreads to every decoded symbol. The signed hash detects that, but does not say
which symbol was wrong, and radio addresses can be spoofed.

## Options

- **Discard** the generation on a mismatch and collect it again.
- **Exclusion:** decode without a sender, a few senders, all recoded symbols or the oldest symbols.
- **Algebraic** (Metzner-Kapturowski): surplus symbols give parity checks over all byte columns at
  once. If errors are linearly independent, checks with a zero syndrome involve only clean symbols.
- Homomorphic signatures or MACs were not built. They need public-key work per packet, or keys that
  every phone, the polluter included, would hold.

## Measurement

`benchmarks/run pollution`: 64 symbols from five heads at 30 % loss. One head damages a share of its
symbols, under its own address or a random head's. Cells are the share of 200 generations decoded
within 320 symbols, and their mean symbol count. The two "alone" columns come from disabling the
other step.

| Damage | Share | Spoofed | Discard | Exclusion alone | Algebraic alone | Both | Both, ms |
|---|---|---|---|---|---|---|---|
| none | | | 1, 64 | 1, 64 | 1, 64 | 1, 64 | 0.3 |
| random payload | 0.1 | no | 0.77, 156 | 1, 76 | 1, 66 | 1, 66 | 0.8 |
| | 0.1 | yes | 0.77, 143 | 1, 102 | 1, 66 | 1, 66 | 0.8 |
| | 1 | no | 0 | 1, 81 | 1, 82 | 1, 81 | 4.1 |
| | 1 | yes | 0 | 0 | 1, 83 | 1, 83 | 4.3 |
| one random byte | 0.1 | no | 0.81, 158 | 1, 77 | 1, 66 | 1, 66 | 0.7 |
| | 0.1 | yes | 0.78, 171 | 0.99, 102 | 1, 66 | 1, 66 | 0.6 |
| | 1 | no | 0 | 1, 81 | 0.99, 98 | 1, 81 | 3.4 |
| | 1 | yes | 0 | 0 | 0.99, 95 | 1, 84 | 3.3 |
| the same bit | 0.1 | no | 0.77, 165 | 1, 75 | 0.75, 89 | 1, 70 | 1.6 |
| | 0.1 | yes | 0.81, 160 | 0.99, 103 | 0.79, 102 | 1, 77 | 3.1 |
| | 1 | no | 0 | 1, 81 | 0 | 1, 81 | 3.9 |
| | 1 | yes | 0 | 0 | 0 | **0** | 58 |

At share 1 a fifth of the symbols is wrong, so 80 is the floor. With both steps a wrong symbol costs
about as much as a lost one.

## Design

- Exclusions are tested on the small matrix of parity checks, not by decoding. Only those that make
  all remaining checks pass are decoded and hashed, at most three per attempt.
- Syndromes use whole payloads. Folding them to a few words would be cheaper, but maps single-byte
  errors onto each other and so makes independent errors dependent. A dense projection avoids that
  and costs as much as a decode. This was reasoned, not measured.
- The interval between attempts is a sixth of the surplus, which bounds the work per packet.

## What failed

A full buffer first evicted all linearly dependent symbols. The flood test showed the fault: when a
polluter sends wrong source symbols first, the honest copies are the dependent ones, and decoding
took 83 honest symbols instead of under 72. Eviction now affects only the sender with the most
removable symbols.

The last row is unsolved. Many errors of rank 1 without a usable address are syndrome decoding of a
random code. The buffer stays bounded at 0.2 ms per received symbol and accepts nothing wrong. It
decodes once the pollution stops or the edge has sent `k` symbols. Solving it needs authenticated
data frames.
