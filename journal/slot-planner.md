# Slots as staggered lanes, chosen by a coverage model

It replaces the planner of [airtime in the bowl](airtime-schedule.md).

## Problem

`goal-stadium.json` (1,008 blocks in three tiers) stayed at its lowest rendition, with a round of 90 slots and more. The planner ignored heights, and ordered the blocks by their angle alone.
In a stand 70 m deep, consecutive senders were then up to 70 m apart. Send jitter of 1 to 5 ms spans several slots, so they overlapped, and were hidden from each other.

## Method

Saturated heads on the emulator's channel, without the protocol: five heads a block, each the best transmitter of ten, and 3 to 16 listeners a block, for 2 or 3 s.
The figures are the mean goodput of the weakest 2 % in Mbit/s, on one seed; seeds differ by about 2 %. All venues but the 20 MHz bowl have match day's phones.

## The bowl has little to gain

| Match day, 40 MHz | Weakest 2 % |
|---|---|
| Before: 6 senders | 3.94 |
| 7 senders; 8 | 4.07; 4.03 |
| No send jitter; its mean compensated | 4.06; 3.95 |
| Two transmissions a turn, and a round twice as long | 4.06 |
| Turns 10 % longer; shorter | 3.88; 3.88 |
| 12 Mbit/s with 8 senders; 24 Mbit/s | 4.00; 3.11 |
| Senders in the three middle rings; in the two outermost | 3.86; 3.46 |
| Random heads; the best of 20 | 2.84; 4.12 |
| No foreign Wi-Fi | 5.47 |

The heads and the foreign Wi-Fi decide match day, and the plan does not. Wrong guess: that jitter caused its many collisions.

## Deep stands

| Stadium, 80 MHz | Slots | Weakest 2 % |
|---|---|---|
| Before | 90 | 3.33 |
| Before, without jitter | 90 | 3.95 |
| Before, reuse distance times 0.8; 1.2 | 65; 113 | 3.12; 3.67 |
| Two staggered lanes of 6; 8; 10 senders | 91; 68; 55 | 4.64; 4.56; 4.41 |
| Two lanes of 10 at 12 Mbit/s | 55 | 5.05 |
| Three lanes of 10 at 6 Mbit/s | 30 | 3.87 |
| No senders in the middle tier | 68 | 1.31 |

Interference arrives from all sides here, so 3 dB of tolerance gain more than a third of the rate costs.

## Design

`Sweep` orders the blocks around the centre or along the principal axis, and divides them by depth into lanes. A lane crosses its columns back and forth, so each sender adjoins the previous one.
`CoverageModel` scores every count of lanes and senders, and the greedy choice of further senders. It also chooses between 12 and 18 Mbit/s, and gives the delivery that is assumed at the start.

| Venue | Before | Now | Slots, before and now |
|---|---|---|---|
| Stadium | 3.33 | 4.88; 4.53 at 18 Mbit/s | 90, 45 |
| The same with upper tiers on two sides only | 4.21 | 5.85 | 94, 46 |
| Stand of 30 by 4 blocks | 5.89 | 7.33 | 60, 40 |
| `tier.json`, 20 by 5 | 5.83 | 7.07 | 100, 50 |
| Field of 20 by 20 | 2.93 | 3.70 | 134, 100 |
| Four stands | 5.53 | 5.68 | 46, 35 |
| Match day at 40 MHz; 80 MHz | 3.94; 6.79 | 3.99; 6.93 | 61, 52; 52, 46 |
| Bowl at 20 MHz | **4.22** | 4.11 | 100, 67 |

## Costs and failures

- The 20 MHz bowl loses 3 %, for a round a third shorter. More concurrent senders also take more stripes from the tower.
- The model overstates interference, because it lacks carrier sense, and so undervalues 12 Mbit/s by 6 to 26 %. A constant of 13 % corrects that, and picks the wrong rate for the field (4 % less).
  Probes are unlikely to find that rate: they meet the senders of the faster plan, and their weakest quantile is noisy.
- Further senders at the slower rate's shorter distance lost 3 %: they lie off the sweep, and meet the adjacent slots.
- Not built: annealing over all assignments, which would need the jitter in its objective.
- 1,008 blocks take 0.2 to 0.9 s per plan, in the background, and three plans at a start.

## The reach

The reuse distance followed the distance at which heads stop hearing each other. Interference limits that reach too, so a denser plan shortened it further, and each change reset the capacity for 8 s.

| Reach over the first reuse distance | Exponent 3 | 3.25 | 3.5 | 4 |
|---|---|---|---|---|
| Match day, random heads | 0.34 | 0.31 | 0.27 | 0.19 |
| Match day, strong heads | 0.37 | 0.36 | 0.33 | 0.24 |
| Bowl at 20 MHz | 0.39 | 0.37 | 0.34 | 0.22 |

The threshold was 0.38, and is now a third. **The cases overlap:** a needless change costs 5 to 10 %, and a missed one at exponent 3.5 costs 14 to 30 %. A trial that is undone if the delivery falls would separate them, and is not built.
