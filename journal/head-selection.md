# Head selection and failover: the edge appoints, the radio witnesses

## Problem

Three of five heads can vanish silently, and a replacement must send within 1 s (median 300 ms).
In the bowl a head is on the air once in about 300 ms, so silence on the radio proves little.

## Options

1. **Phones elect among themselves, standbys take over on radio silence.** This was the starting
   design. Not built, for three reasons. A 300 ms timeout needs radio heartbeats every 30 to 50 ms;
   250 heads in range at 20 per second and 64 us each is 32 % of the air (arithmetic). Head claims
   would need signatures. And a new head is useless until the edge sends it video, so the round
   trip that the design avoids is paid anyway.
2. **The edge appoints; heartbeats go over the tower** (chosen). The link is reliable, so 160 ms of
   silence is conclusive. No head claim exists on the radio to forge. Cost: uplink, 1.6 Mbit/s per
   sector of 1,000 phones, and a dependence on the edge that `EdgeSelector` covers.

First run of head-churn.json: failover median 194 ms, maximum 229 ms, no false takeover.

## What went wrong

- **Deafness by peer silence.** A head counted as deaf after hearing none of its four peers for 2.5
  cycles. In the bowl their four turns fall within 4 ms, so one 10 ms burst hides them all: 1,071
  false takeovers in 12 s, and 0.34 tower copies in that run. I had multiplied loss
  probabilities as if they were independent. Now any head's frame counts, and the edge asks a
  suspect for out-of-turn beacons for 300 ms before it acts. With 8,000 phones in the same bowl: 0.
- **Heads of one cluster as the only witnesses** leave a single head unwitnessed. Standbys now vouch
  for it.
- **Late duplicates** (2 to 6 s old) counted as hearing a mute head: failover up to 4.0 s at a late
  share of 0.02, against 0.6 s without. Frames more than 400 ms old are no longer evidence.
- **Re-sent stripes were re-dated**, so they never aged out: each replacement was slow because of
  the burst, was replaced, and passed the burst on, 33 times (campaign seed 61).
- **A congested sector** made heads time out their edge and stop heartbeats; the edge replaced 190
  of them while their queued video still drained, and the sector collapsed (seed 268). Heartbeats now
  continue during a search, and a removed head counts as a downloader until it confirms, or for 6 s.
- **Enrolment jitter** of 1 s delayed failover to 1.0-1.6 s when the only candidates had just
  restarted. Small venues now use 330 ms.
- **A silent head's downloader slot was freed after 1 s,** although behind a congested tower the head
  is alive and its video is queued. With the sector at 0.05, 0.15 or 0.25 Mbit/s for 4 s, it collapsed
  when the capacity returned (`full_share` 0.14). Waiting for any other phone's round trip did not
  prevent that. The slot is now freed only after a round trip of under 300 ms, and held again if the
  head pings: no collapse, `full_share` 0.72 to 0.85. At 0.4 Mbit/s, which never collapsed, 0.85 fell to 0.83.
- **Rotation between two bursts of failures** took slots that the second burst needed: 1,242 ms in
  repeated-head-loss.json, and 661 ms once rotation waited 3 s after a failure.

## Candidates with broken radios

A status proves only the tower link, and two radio timeouts in a row exceed 1 s. Periodic beacons from
standbys would cost airtime always and cover only five phones; appointing spare heads would cost
downloader slots. Neither was built. Instead the edge tests 24 members at once during the 300 ms in which
it probes a suspected head. The reports also vouch for a healthy head whose peers are deaf. A check costs
up to 58 beacons, and a cluster gets one per 2 s after a burst of three. That is more than a cluster's
turn in the bowl, so zones with spatial reuse still find a broken radio by appointing it.

## Score

0.002 per battery percent, 0.08 per dB of centrality, minus 1 per 240 s of duty; hysteresis 0.2.
Centrality is the power mean of the path loss to other phones' beacons, which estimates the mean
squared distance. Dense venues skip it: it would cost a beacon from every phone, and every seat of a
7.5 m block is about equally good. The tower link is not scored in advance; a slow head is replaced
and penalised for 60 s.
