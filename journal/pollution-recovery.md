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

The last row has no local solution. Many errors of rank 1 without a usable address are syndrome
decoding of a random code. The buffer stays bounded at 0.2 ms per received symbol and accepts
nothing wrong, but does not decode.

## Checksums from the edge

The edge is trusted and has a private link to each phone, so it can supply a secret linear check
(a null key) for the last row.

| Option | Assessment |
|---|---|
| Checksums in the signed announcement | The polluter knows the projection and picks errors in its null space. |
| A hash per source symbol | Does not cover coded symbols. |
| One seed per phone | Edge computation grows with the number of listeners. |
| 16 seeds per generation | Bounded computation, but the polluter can still stall the sixteenth of the phones that share its seed. |
| 16 seeds, then a personal one after a further mismatch | Chosen. It also covers an error that passes by chance, so 2 bytes per symbol suffice. |

One phone forges `address` and runs `pollute` with `same_error` on all its symbols from 7 s. Runs
use a disc of 10 m and seed 1: 50 phones for 40 s at 4 Mbit/s, otherwise 30 phones for 24 s. Cells
are `full_share`, `tower_copies`, and heads replaced as polluters.

| Mbit/s | Attacker | Local recovery | With checksums | And majority blame |
|---|---|---|---|---|
| 4 | member | 1, 1.04, 1 | 1, 1.03, 1 | 1, 1.03, 0 |
| 4 | head | 1, 1.12, 1 | 1, 1.05, 2 | 1, 1.05, 0 |
| 8 | member | 0.91, 1.19, 4 | 1, 1.09, 4 | 1, 1.03, 0 |
| 8 | head | 0.97, 1.25, 5 | 1, 1.07, 4 | 1, 1.04, 0 |
| 12 | member | 0.24, 1.28, 2 | not run | 1, 1.05, 0 |
| 12 | head | 0.24, 1.32, 5 | not run | 1, 1.08, 0 |

Without an attacker, `tower_copies` is 1.03 at 8 Mbit/s and 1.04 at 12. Each run with an attacking
head also replaces one head as not transmitting; the attacker never uses its own address.

- **A wrong guess:** I expected a stall at any bit rate. At 4 Mbit/s the attack only raised the
  99th percentile of the wait, to 1,112 ms for a head (284 ms now). The first scenario test used
  that rate and would have passed without checksums. It now uses 10 Mbit/s.
- **Checksums alone still replaced honest heads,** because the most blamed address was excluded
  however small its lead. An address now needs more than half of all wrong symbols. A polluter that
  forges a single head's address still reaches that.
- `pollution.json` with seeds 1 to 3 keeps `full_share` 1. Its 99th percentile wait went from 216,
  442 and 500 ms to 217, 325 and 321 ms. `tower_copies` rose by at most 0.002, and air bytes by 3.4,
  0.0 and 0.3 %.
- The personal seed is covered by a unit test only; the emulator's attacker does not request seeds.
- On `stand.json` with 20 phones per cluster for 20 s, an attacking member leaves `full_share` at 1
  and raises `tower_copies` from 0.15 to 0.17. The edges served 3,183 requests and refused none.
  They also replaced 10 heads as not transmitting, against 6 under address forgery alone and none
  without an attacker. The cause is unknown. No larger venue was run under this attack.
