# The codec kernel and elimination

## Problem

Every phone decodes 4 Mbit/s in plain Java, and the emulator does that for 1,000 phones at once.
Targets at 64 symbols: dense encoding at 0.6 times ISA-L's `gf_vect_mad`, and decoding at 30 % loss
at 0.5 times ISA-L's inversion, table set-up and `ec_encode_data`.

Hardware: a shared AMD EPYC VM with AVX-512, 48 KB L1 and 1 MB L2; JDK 17. Identical launches differ
by up to 1.6 times. Variants therefore ran interleaved, six launches each, and cells give the best
and the worst launch in microseconds. The variants were scratch edits and have no commits, except
for the row-major matrix ("Store coefficient matrices column-major" removes it).

## Payload kernel

Without a byte shuffle, multiplication is Horner's rule over the 8 coefficient bits on bytes packed
in `long[]`. The Method of Four Russians tabulates all XORs of `g` sources.

| Variant | Encode 64 of 64 | Decode 19 of 64 | Decode 147 of 220 |
|---|---|---|---|
| 256 x 256 product table | 2581-3559 | 788-1201 | 18791-28879 |
| g = 1 (Horner alone) | 404-575 | 122-171 | 4359-5671 |
| g = 2 | 281-352 | 97-123 | 2843-3649 |
| g = 3 | 232-340 | 86-132 | 2147-3442 |
| g = 4 | 175-223 | 75-99 | 1792-2487 |
| g = 5 | 171-219 | 73-95 | 1736-2263 |
| g = 6 | 172-256 | 74-121 | 1712-2685 |
| g = 4, doubling fused into a four-operand pass | 173-264 | 73-112 | 1798-2861 |
| g = 4, row size not a multiple of 64 bytes | 186-290 | 77-122 | 1855-2933 |

I first read the flat g = 4, 5, 6 as a cache limit. Part of it was padding: a pass XORs four rows,
so the 13 operands of g = 5 cost as many passes as 16. A second series:

| Variant | Encode 64 of 64 | Decode 19 of 64 |
|---|---|---|
| g = 4 | 165-259 | 65-107 |
| g = 5 alone | 162-238 | 66-103 |
| doubling fused with one operand, alone | 169-247 | 65-100 |
| both (13 = 1 + 3 x 4), **kept** | 152-243 | 62-102 |

Failed:

- Eight operands per pass. C2 stops vectorising: 289 ns per 1,376-byte pass, against 47 ns for four.
- Allocating all rows and the accumulator together for equal alignment: 161 against 163 us, and
  single symbols became slower. `-XX:ObjectAlignmentInBytes=64` gains 12 %, but a library cannot
  set it.

### Roofline

The tables (0.5 MB) are in L2. One multiply-accumulate loads 8 / g bytes, so encoding 64 symbols
loads 8.9 MB: about 60 GB/s at 152 us, table construction included. `gf_vect_mad` loads 5.6 MB, also
from L2, in 86 us at best: 66 GB/s. At equal bandwidth the ratio is g / 8 = 0.63. Tables that fit
L1 would need 80-byte rows, and a C2 loop has about 10 ns of fixed cost, so that was not built.

### Against ISA-L

`benchmarks/run codec`, five alternating rounds, median (range), at a load average of 40 on 32 cores:

| Java | us | ISA-L | us | Speed ratio |
|---|---|---|---|---|
| dense encode | 200 (151-226) | `gf_vect_mad`, tables prebuilt | 130 (87-163) | 0.72 (0.39-1.01) |
| | | `ec_encode_data` | 87 (62-104) | 0.42 (0.38-0.62) |
| decode | 87 (61-99) | 64 x 64 inverse | 1483 (1053-1521) | 17 (12-23) |
| | | 19 x 19 inverse | 87 (63-96) | 0.98 (0.72-1.43) |

Encoding is at its target, not safely above: best round against best round is 0.58, and the median
with g = 4 was 0.56. The factor of 17 only measures ISA-L's scalar inversion. The fair figure gives
ISA-L the same reduced system that our decoder solves.

## Elimination on coefficients

| Variant | Rank, 19 of 64 missing | Rank, 147 of 220 |
|---|---|---|
| row-major, nibble tables per pivot | 4.2-6.1 | 228-344 |
| column-major | 3.6-5.3 | 255-387 |
| plus unrolled table construction | 2.7-4.0 | 225-336 |
| plus indices masked by array length, **kept** | 2.5-3.5 | 180-264 |

Rank later reached 42 % of the CPU in a profile of the arena's first seconds, so three more variants
ran, each beside the kept one:

| Variant | Rank, 147 of 220 | Kept variant in that series |
|---|---|---|
| four word columns per pass | 166-297 | 164-311 |
| vectorised AND-XOR with eight bit masks | 139-238 | 164-311 |
| eight pivots per pass | 223-348 | 225-319 |

Neither index decoding nor stores is the limit, which leaves the two table loads per word. The
vectorised form is 40 % slower on small systems and does four times the loads where the compiler
does not vectorise, so it was dropped.

## Batch or progressive

The first decoder eliminated only in batches. In the `flood` baseline, where most packets are
dependent, elimination then took about 60 % of the profile: a decoder one symbol short repeated it
for each useless packet. A triangular matrix per buffer would cost 64 KB at 256 symbols. Instead a
batch that finds a deficit `d` of at most 24 (or the fourth batch) extracts the null space, `d x k`
bytes, and each later symbol costs `d` inner products. Fourteen seconds of `flood` went from 30 to
24 s of wall time, in single runs on a loaded machine.

## A member's receive path

`benchmarks/run receive-path` replays the 60,247 frames that one member of `cluster.json` received
into a new phone: CRC, parsing, decoding, Ed25519, both hash levels and playout. Nine rounds after
warm-up, median (range):

| Cache | Percent of a core | An earlier run, 60 KB generation target |
|---|---|---|
| memory | 0.30 (0.29-0.32) | 0.29 (0.28-0.34) |
| disk | 0.40 (0.40-0.43) | 0.43 (0.33-0.59) |

The phone allocates 3.6 MB/s, of which about 1.5 MB/s is the frames. With the cache on disk, the largest
of 50 live-heap samples is 0.3 MB, beside the codec's scratch rows of about 2 MB. The replay runs
without pauses, so caches are warm, and it has no socket or thread wake-ups: a real process pays
more.

## Sparse joint systems

With windows of seven segments, joint systems reach 400 columns, and one rank took milliseconds of a simulator's window. A symbol is zero in the columns of the generations that it does not span:
43 % of the word updates had a factor of 0. `eliminateColumn` now lists the rows that change. The pivots, and so all results, are the same.

Milliseconds for 4,200 matrices sampled from a simulated bowl, as the best of 25 rounds, in two alternating launches:

| Variant | Up to 100 columns | The 62 larger ones |
|---|---|---|
| All rows | 19.1, 17.8 | 23.7, 23.1 |
| Listed rows, **kept** | 19.5, 17.7 | 13.7, 12.7 |
| Listed rows, two words per pass | 24.8, 20.0 | 18.9, 15.5 |

In that simulation, elimination fell from 9.6 to 8.3 % of the samples, with the same history.
