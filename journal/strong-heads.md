# Strong heads

## Problem

On match day a phone's transmit bias is ±3 dB and its body loss 0 to 5 dB. Heads chosen by the emulator's true gain raised
`full_share` at 3.2 Mbit/s from 0.68 to 0.975. The product must measure that gain, although each receiver's readings have a
bias of ±6 dB, and path loss inside a block varies by more than the gain does.

## Options

| Option | Verdict |
|---|---|
| Mean signal strength at the own cluster | Not built. By arithmetic its error, about 2.7 dB, exceeds the spread, and it measures centrality. |
| Count the distant heads that hear a probe | Not built: hundreds of reports per probe, across edges. |
| **Reach:** count the blocks that a phone hears | Chosen. Free, without signal strength, and free of bias. It finds only the reciprocal part; correlation with body loss 0.78. |
| **Both directions of one link** | Chosen. Path loss and shadowing cancel, and each end subtracts its own mean reading. A Kalman filter merges the comparisons; correlation with transmit bias 0.6 to 0.69. |

Without signal strengths the transmit bias is not measured.

## Figures

Mean gain of the heads over the crowd in dB, against the emulator's true values, on `match-day.json`; one seed.

| Version | 6 s | 10 to 12 s | 20 s | Probes per second | Handovers in 27 s |
|---|---|---|---|---|---|
| Standbys probe by themselves | not logged | | | 3,495 | 11,000 in 30 s |
| Fewer probes, stricter handovers | 2.4 | 3.0 | 3.2 | 407 | 3,950 |
| The edge requests each probe; threshold halved for the first heads | 1.9 | 2.7 | 3.2 | 320 | 2,540 |
| One threshold of 2.5 dB | 1.6 | 2.7 | 3.2 | 337 | not logged |

Thousands of probes per second cost 15 to 18 % of everybody's delivery, more than strong heads gain. So a cluster gets at
most one per second, and convergence takes longer than the intended 6 to 10 s. The halved threshold was then dropped: among the equal
phones of `arena-20mhz.json` it handed over most leases for nothing. That bowl still has 1,351 handovers in 18 s.

## Wrong guesses

- Reach was compared with the cluster's stored mean. It varies with the channel's load, so whoever reported last won, and
  handovers never stopped. It is now compared with the latest reports, and averaged per phone.
- A level was first relative to the mean in dB. In a wide block the heads then gathered 12 m off centre, because near
  senders decide that mean. Squared distances, and comparisons that age, brought them back only in part: `wide-cluster.json`
  took 1.07 to 1.15 tower copies, against 1.04 to 1.07 with the members' beacons that this replaces.
- Every new head sent out of turn at once, which cost a quarter of the airtime while handovers were frequent.
- A handover waited for the old head to have video, but the scheduler may give one head none. Any head's video now counts.
