# The venue planner

An operator has seat coordinates and asks what each stand gets. The targets: 100,000 seats in 10 minutes on 8 cores, and a
sampled answer within 10 % of the full simulation. [The last section](#weighted-samples) has the result. Earlier runs: one seed, 32 cores at a load of 45 to 85.

## Decisions

- **The venue file is an area, not expanded into discs.** After an expansion, a sweep of `layout.0.phones` would change only one block.
- **Heights stay out of the venue file**, whose format rejects unknown keys. The scenario carries them, and the channel already had them.
- **Tiers are connected components**, not gaps in the sorted heights: one tall stand would close the gap for the whole ground. Not measured.
- **Blocks come from recursive cuts across the principal axis**, which gives equal sizes without iteration. k-means was not tried.
- **Block scores are read back from the history**, so that report.json does not change.
- **The widths run concurrently**, since each simulation has serial phases. Running them in order, with an early stop, was not tried.

## Sampling

| Scenario, 20 s | Phones per block | Played Mbit/s | Tower peak, Mbit/s | Wall s, 3 threads |
|---|---|---|---|---|
| arena-20mhz | 4 | 3.27 | 3.5 | 91 |
| arena-20mhz | 12 | 2.75 | 6.6 | 152 |
| match-day | 10 | 1.91 | 15.3 | 140 |
| match-day | 100 | 2.46 | 67.4 | 980 |

From the first two rows I guessed that a sample is optimistic, having less control traffic. The last two show it 22 % too low: the
sample stepped down one rendition for two of the three scored segments, and the full run did not. I did not separate bias from the
ladder's noise. The full run's tower peaks (39 to 53 Mbit/s after the warm-up) recur with the segments; they are probably members'
direct downloads, which grow with the phone count. One pair of runs does not justify a correction factor, so the output warns instead.

A sample also changes the tower's downloader limit: 25 for a sector's 100 phones, against 200 for 1,000.

## Failures

- At 20 s, a 4,000-seat stand got 2.71, 2.46 and 4.09 Mbit/s at 20, 40 and 80 MHz. At 44 s it got 2.03, 2.68 and 4.09, so grounds of
  up to 500 blocks now run for 44 s. Larger ones keep 20 s for the time limit, and keep the noise.
- Payload mode `sample` broke the integrity check, which requires every hash up to 1,000 phones. The planner uses `auto`.
- Of 67 respellings of a four-seat file, one is misread: a row of totals becomes a seat, shown as the stand "Total". In a real
  ground its coordinates exceed the 2,000 m extent, and the row is rejected.

## Speed

100,000 seats in two overlapping rings, 10,000 phones, 40 MHz only: 300 s on 3 threads, 780 s of CPU time, 1.09 Mbit/s.
All three widths: 415 s on 6 threads, 2,017 s of CPU time; 0.82, 1.09 and 1.90 Mbit/s, with one promise violation at 80 MHz.

## Every seat, and a search for the tower

At 81c4eb3, the default sample showed 100 % motion for a stand that gets 71 %, and "needed up to" was 61, 16 or 5 Mbit/s for one ground,
depending on the declared capacity.

- **The time limit counts phone-seconds.** A wall-clock limit would adapt to the machine, but the same seats would give different plans.
  From the table above, a block costs about six members, and a thread simulates 290 phone-seconds per second: 140,000 per minute on 8 cores.
  The constant must be measured again when the protocol's cost changes.
- **Seats come before duration, and the channel before the tower.** With 4 phones per block, all 7 runs of 100,000 seats would fit, but
  every phone would be a head. So the floor is 10, and the search reports bounds when time ends. Searching in a cut-out of the ground with every
  seat was not built: it has the density, but not the interference.
- **The candidates are fixed,** so the declared capacity only saves runs. The search assumes that more capacity does no harm; one seed's noise can break that.
- **Plans use 200 ms segments,** as `publish` does. A run of 20 s now scores 30 segments instead of 3.

Four stands of 900 seats in all, with the protocol of 81c4eb3, 3 threads, load about 30: 419 s for five runs of 44 s (1,066 s of CPU time; all phones decode real bytes).
The small east stand had 52 % and 61 % in motion at 20 and 40 MHz. At 80 MHz it needed 100 Mbit/s, and 70 failed, although the peak traffic was 74.

10,000 seats, all simulated, at 40 MHz for 20 s: 920 s of CPU time at a load of 37, or 230 phone-seconds per second. The sample of 100,000 seats
reached 28 % of one width in 100 s on 3 threads, about 300.

### Seat lists

A list of words such as "Total" would miss "Summe" and misspelt tiers. The rule is geometric instead: a name none of whose seats has a neighbour is refused
by its row, unless such seats are the majority. Of 71 variants of a seat file, none is now misread; of 45 variants of a scenario, none either.
A total without names whose height equals another tier's would still pass, as one seat.

## Timed on 8 cores, with the window protocol

Each run had an idle virtual machine with 8 vCPUs; they differed in speed by about a quarter. The grounds are two rings of 50,000 seats,
and the arena, one ring of 40,000.

| Commit | Plan | Wall s |
|---|---|---|
| 1ca3146, G1 | 100,000 seats | Stopped at 24 %, heading for about 1,030 |
| 1ca3146, G1 | Arena, every seat, three widths | Stopped at 52 %, heading for about 2,140 |
| 1ca3146, parallel collector | 100,000 seats | **747**: 604 for the widths, 133 for one tower run |
| ae75a58 and the new budget (6e5370b) | 100,000 seats | 594 |
| The same, `--threads 12` | 100,000 seats | 577 |
| The same, 8 threads | Arena | 648 |
| 0a8e0d1 | 100,000 seats | **632** |

- **The launcher ran `plan` as a real-time process,** with G1 and 10 ms pauses. It now has the options of `simulate`.
- **The budget fell from 140,000 to 100,000 phone-seconds a minute.** The result lies on either side of 600 s, and a smaller constant cannot lower it: three widths with 10 phones
  per block for 20 s are the floor.
- **Failed: the widths in sequence,** since 80 MHz ends 200 s after 20 MHz and cores idle. With 8 threads, 20 MHz took 133 s, and 80 MHz (at f2766c6) was
  heading for 370 s: about 700 s in all.
- **Failed: JVM options.** A larger initial heap and young generation halved the collector's 12 to 25 %. But on the arena's sample, four variants with and without
  huge pages took 164 to 207 s on four machines, and two machines that each ran three variants for 40 s disagreed on the order.

With the smaller budget, the arena's run with every seat no longer fitted, which would have left only the sample of 10. The selected width is
now repeated with the largest sample that fits, if that is at least half of the seats.

| Arena, same commit, mean Mbit/s | 20 MHz | 40 MHz | 80 MHz, selected |
|---|---|---|---|
| Default plan (phones per block) | **1.31** (10) | **1.90** (10) | 3.28 (71) |
| Every seat, one width per machine | 0.82 | 1.64 | 3.28 |
| Wall s with every seat | 439 | 677 | 484 |

The answer, 80 MHz and 3.28 Mbit/s, is that of the full simulation. **The rejected widths are 60 and 16 % too high,** and the tower's peak at 80 MHz
is 78 against 85 Mbit/s. At 1ca3146 the sample of 10 gave 0.69, 1.64 and 3.55 Mbit/s, so 20 s of it say little about a congested channel.

The runs broke promises: 2 failovers of up to 1,040 ms with every seat of the arena at 20 MHz, and 1, 15 and 7 late failovers in the sample of
100,000 seats. That ground gets 0.53, 1.22 and 3.14 Mbit/s, with 0.985, 0.90 and 0.88 of the segments in motion, so no width meets the target. I traced neither.
At 0a8e0d1 it has 4, 2 and 1 late failovers, 0.51, 1.03 and 3.32 Mbit/s, and 0.96, 0.97 and 0.94 in motion. The arena was not repeated there.

## A bisection of the widths

Three runs of 10 phones per block were the floor of the time, and the figures of two of them were misleading. Four changes followed. They were measured only together,
and with a faster protocol that has a cold-start grace, so the gain of each is unknown.

- **A bisection** needs two runs of 100,000 seats instead of three. It assumes that a wider channel does no harm.
- **A screened width gets a verdict, but no figures.** This does not make its sample more accurate; the inaccurate number is no longer printed.
- **The emulator uses the venue file's downloader limit.** The limit followed the phone count, so a sample of 10 had one head per block instead of five.
- **The stream starts 2 s after the phones,** because the misses of a crowd that enrols at once lowered the rendition for the whole scored period.
  Whether the grace alone would suffice was not measured.

One seed and one run each, at 4f44008, on 8 pinned cores of a 32-core machine with a load of about 20:

| Plan | Width | Phones | Mbit/s | In motion | Tower peak, Mbit/s | Violations | Wall s (threads) |
|---|---|---|---|---|---|---|---|
| 100,000 seats, **511 s** in all | 40, rejected | 10,000 | 1.68 | 0.935 | 78 | **58** | 277 (8) |
| | 80, selected | 10,000 | 2.90 | 0.990 | 86 | 0 | 225 (8) |
| Arena, default | 20, rejected | 4,000 | 1.33 | 1.000 | 21 | 0 | 98 (3) |
| | 40, selected | 22,800 | **2.97** | 0.998 | 65 | 0 | 468 (3) |
| Arena, every seat | 40 | 40,000 | **2.96** | 0.997 | 67 | 0 | 1,021 (2) |
| | 80 | 40,000 | 4.04 | 1.000 | 82 | 0 | 874 (3) |

The three arena plans ran concurrently. The arena with every seat was not repeated at 20 MHz, so that rejection rests on the sample, and on the earlier 0.82 Mbit/s.
The 58 violations are late failovers, of 272, on a channel that is too narrow. I did not trace them.

The plan of 100,000 seats used 2,474 s of CPU time, so three of the eight cores idle. Neither large ground has time for the tower search: each only confirms the declared capacity.

Of 67 variants of a file with 20 seats, 38 gave the same plan, 6 the intended change of a name, and 23 a refusal that names the row or the missing seats. None was misread.

## Weighted samples

With the venue file's downloader limit, every sampled member could top up. On the uneven ground below, a sample of 10 per block met the target
with 2.69 Mbit/s and no freeze; every seat got 1.32 Mbit/s, and a stand had 86 % in motion.

A scaled limit cannot correct this. An edge appoints five heads only from 10 slots per block, which leaves 3.3 for top-ups, where five members should have 0.4.

| Ground | Seats |
|---|---|
| Arena wedge | The 4,020 seats of `arena` within 36° of +x, anticlockwise |
| Two-tier wedge | The 8,038 seats of `two-tier` within 28.8° |
| Uneven | Seats of 0.55 by 0.85 m: 24 rows of 100; 10 rows of 30, 40 m away; a balcony of 2 rows of 150, 16 m above the last row |

Mean Mbit/s at 20 MHz in runs of 44 s, seed 1. Each row adds to the one above:

| Sample of 10 per block | Arena wedge | Two-tier wedge | Uneven | Balcony members' segments without motion |
|---|---|---|---|---|
| Unweighted | 3.18 | 1.70 | 2.69 | 0.2 % |
| Top-up slots and bytes scaled per sector | 3.28 | 1.43 | 2.63 | 2.8 % |
| Heads' delivery reports dropped | 2.55 | 1.43 | 2.63 | 1.1 % |
| Both by member weight and per edge (`SampleFilter`) | 3.18 | 1.43 | 2.6 | 0.0 % |
| Phones in proportion to a block's area; heads unscored | 3.19 | 1.44 | 1.98 | **15.1 %** |
| Every seat | 2.55 | 1.59 | 1.32 | **14.6 %** |

- **Wrong guess: the slots explain the uneven ground.** They moved its mean by 2 %. Its balcony's blocks have a radius of 11 m. With every seat, control frames take
  8.4 % of the air instead of 3 %, and members relay seven times as many frames. No filter on the tower scales that, so a wide block gets more phones.
- **Wrong guess: the third row matches the arena wedge because its model is right.** The controller alternates between two renditions, and another seed reverses the error.
- **Heads are half of a sample and a twentieth of the seats,** so their reports are thinned and their segments are unscored. The gain of the scoring alone was not measured.
  A history does not record the end of a term, so the five that started last count as heads.
- **Dropped top-ups do not load the tower.** The arena's sample of 57 per block then peaks at 39 Mbit/s, against 67 with every seat. So the peak and
  the tower search now need every seat. Transferring the dropped messages was not tried.

| Sample / every seat, Mbit/s | Seconds 10 to 40 | Seconds 10 to 16, as a run of 20 s scores |
|---|---|---|
| Arena wedge, seed 1 | 3.19 / 2.55 | 3.20 / 2.93 |
| Arena wedge, seed 2 | 2.50 / 2.88 | 2.92 / 2.66 |
| Arena wedge, seed 1, stream from 0 s | 2.65 / 3.17 | 2.91 / 2.40 |
| Two-tier wedge, seed 1 | 1.44 / 1.59 | 1.60 / 1.07 |
| Uneven, seed 1 | 1.98 / 1.32 | |
| Uneven, seed 2 | About 1.9 / 1.79 | |

In all six, the sample and every seat agree on whether 20 MHz meets the target, so screening gave the right verdict. **A sample of 10 % is not within 10 %:**
it gives 0.84 to 1.50 times the bitrate, and two seeds with every seat differ by up to 36 %. With seed 2 it freezes the balcony for 9 % of the segments, against 2 %.
In a run of 20 s it is 9 to 50 % above every seat, because the crowd takes about 2 to 4 s longer to leave the cold start.
Against the crowd's 30 s, that short sample is between 8 % low and 25 % high.

**The stream's start at 2 s stays.** With every seat of the arena wedge, it gives 2.55 Mbit/s over 30 s, against 3.17 with a start at 0 s. It raises the short score from 2.40
to 2.93, which lies within the three long runs' 2.55 to 3.17: the earlier start scores the enrolment of the whole crowd in one instant. This is one pair of runs.

| Plan, one run each | Mbit/s | In motion | Before the weights |
|---|---|---|---|
| 100,000 seats, 40 MHz, rejected | 1.48 | 0.796 | 1.68 and 0.935 |
| 100,000 seats, 80 MHz, selected | 2.63 | 0.979 | 2.90 and 0.990 |
| Arena, 57 per block, 40 MHz | 2.95 | 0.993 | 2.97; every seat got 2.96 at 4f44008, and was not repeated |

The rejected width again has late failovers, 50. The plan of 100,000 seats took 722 s and 2,876 s of CPU time on 6 cores of a machine with a load of 30 to 60.
**It was not timed on 8 idle cores again.** The filter has 0.8 % of its profile's samples, and the two-tier wedge at 80 MHz used 120 s of CPU time with it and 116 s without, run side by side.
