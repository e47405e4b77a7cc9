# Strong heads

## Problem

On match day a phone's transmit bias is ±3 dB and its body loss 0 to 5 dB. Heads chosen by the emulator's true gain raised
`full_share` at 3.2 Mbit/s from 0.68 to 0.975. The product must measure that gain, although each receiver's readings have a
bias of ±6 dB, and path loss inside a block varies by more than the gain does.

## The survey

The first design ([below](#the-first-design)) measured only the ten standbys, with one probe per second. In a loaded bowl its heads were 2.1 dB above the crowd after 10 s, where the best five of a block are 4.4 dB above it.
Its estimates were noisy, and top-ups held the downloader slots that handovers need.

| Change | Why |
|---|---|
| A probe answers one frame of one reference head | Both directions then share their fading. The error of a comparison fell from an assumed 2.8 dB to a measured 0.8 dB, and no filter has to solve for the heads' own gains. |
| It leaves at the power that reaches that head | By estimate a sixth of the blocks hear it, so a cluster can afford 32 requests a second instead of one. |
| Any member can be asked | The best five are rarely among the first ten standbys. |
| Two probes must agree | The fading can change between a frame and its answer. Selecting the best of 60 would select those outliers. |
| The hysteresis is twice the error, which follows from the number of senders | One threshold of 2.5 dB wasted a decibel in the bowl, and was within the noise in a single cluster. |
| A gain of two hystereses may use the slots' margin | Otherwise weak heads cause the top-ups that prevent their replacement. |

The venue is match day's ring of 400 blocks, with the real crowd in 18 of them and two to five phones elsewhere. The figures are the heads' true gain over their block's mean, in dB; the best possible is 4.2.
Each row is one run of seed 1, and adds to the one above.

| Build | 5 s | 7 s | 10 s | 20 s | Requests per block by 10 s |
|---|---|---|---|---|---|
| First design, held at 3.2 Mbit/s | 0.5 | 0.9 | 1.8 | 2.5 | At most 10 |
| Probes of any member against a reference, 20 a second; held | 0.3 | 0.9 | 1.8 | 3.5 | 142 |
| The slots' margin, 32 a second from 2 s on; with renditions from here on | 0.6 | 2.7 | 3.3 | 3.4 | 196 |
| Two probes must agree, and the reference stays during the survey; a new slot planner too | 0.5 | 2.1 | 3.2 | 3.8 | 212 |
| Only phones that can be among the best five are probed | 2.0 | 3.1 | 3.6 | 3.7 | 133 |

Paired runs against 9d7ee393, on seeds and venues that tuned nothing, with `--payload count`. Each cell has the first design, and then the survey.

| Venue | `played_mbps` | `motion_share` | Wait p50; p99, ms | Direct downloads | Appointments |
|---|---|---|---|---|---|
| The ring, seed 7; gain at 10 s 2.1 and 3.7 of 4.4 dB | 3.22, 3.35 | 0.9971, 1.0000 | 649, 524; 1,345, 1,076 | 13,325, 7,813 | 1,037, 1,077 |
| Goal seed 530001 | 4.00, 4.01 | 1, 1 | 127, 109; 603, 520 | 549, 191 | 101, 92 |
| Goal seed 530002 | 3.73, 3.90 | 1, 1 | 232, 206; 796, 622 | 956, 470 | 55, 57 |
| Goal seed 530003 | 2.80, 3.14 | 0.9981, **0.9970** | 218, 221; 1,253, **1,456** | 634, 541 | 173, 166 |
| `stand.json` with match day's phones | 4.05, 4.05 | 1, 1 | 119, 107; 216, 187 | 0, 0 | 82, 101 |
| `uneven-stands.json` | 4.06, 4.06 | 1, 1 | 242, 242; 472, 468 | 159, 50 | 105, 121 |
| `wide-cluster.json` with match day's phones | 3.63, 4.05 | 0.898, 1 | 771, 191 (p50) | 235, 129 | 9, 11 |
| `shadowed-members.json` | 3.80, 3.86 | 0.940, 0.955 | 514, 545 (p50) | 0, 0 | 7, 7 |

On 102 small campaign seeds it changed the bitrate by +0.06 ± 0.04 Mbit/s, and the motion by -0.005 ± 0.004. Seed 520006 lost most, 1.5 Mbit/s and 0.18, and was not traced.

- **Wrong guess:** that counting senders instead of blocks would measure body loss to 0.3 dB, and spare most probes. A loaded bowl is limited by interference, where body loss hides few senders:
  the count falls by 0.3 dB per dB, with an error of 1 dB. For the same reason a probe's level contains three quarters of the body loss, so the probe does nearly all the work. The count remains for radios without signal strengths.
- **The weakest decoded frame** would give a receiver's bias, and so a passive estimate of its body loss. Its error was 0.8 dB at a slope of 0.45, which would spare few probes. Not built.
- **Fewer heads** were not tried. By estimate the best three of 100 are 0.3 dB above the best five, and they would give fewer paths and less room for three losses.
- **What remains** is the level's own error of 0.75 dB, from the shadowing of about 100 senders, and the hysteresis.
- **On real radios** a probe is only as exact as the power setting. A phone that ignores it seems up to 5 dB too strong, and serves until its duty outweighs that. Nothing was measured on hardware.

## The first design

### Options

| Option | Verdict |
|---|---|
| Mean signal strength at the own cluster | Not built. By arithmetic its error, about 2.7 dB, exceeds the spread, and it measures centrality. |
| Count the distant heads that hear a probe | Not built: hundreds of reports per probe, across edges. |
| **Reach:** count the blocks that a phone hears | Chosen. Free, without signal strength, and free of bias. It finds only the reciprocal part; correlation with body loss 0.78. |
| **Both directions of one link** | Chosen. Path loss and shadowing cancel, and each end subtracts its own mean reading. A Kalman filter merges the comparisons; correlation with transmit bias 0.6 to 0.69. |

Without signal strengths the transmit bias is not measured.

### Figures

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

### Wrong guesses

- Reach was compared with the cluster's stored mean. It varies with the channel's load, so whoever reported last won, and
  handovers never stopped. It is now compared with the latest reports, and averaged per phone.
- A level was first relative to the mean in dB. In a wide block the heads then gathered 12 m off centre, because near
  senders decide that mean. Squared distances, and comparisons that age, brought them back only in part: `wide-cluster.json`
  took 1.07 to 1.15 tower copies, against 1.04 to 1.07 with the members' beacons that this replaces.
- Every new head sent out of turn at once, which cost a quarter of the airtime while handovers were frequent.
- A handover waited for the old head to have video, but the scheduler may give one head none. Any head's video now counts.
