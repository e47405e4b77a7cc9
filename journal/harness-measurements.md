# What the harness may believe

## Problem

Failover time, false takeovers and deadlines decide whether a promise held. If the protocol under
test reported them, a defect could hide itself.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Deadline | The manifest's field, or the observed commit plus the playout delay | The observed commit. An origin that wrote late deadlines would otherwise pass. |
| Played bytes | The phone's verdict, or a hash of what it hands over | The harness's own SHA-256. |
| Replacement head | The edge's appointment, or video on the air | Video on the air. A forger's head flag counts only if the phone really holds the role. |
| Lost head | Only a silent transmitter, or any cut link | Any cut link. A head that only stops hearing must be replaced too, which is the stricter reading. |
| False takeover | The edge's reason alone | The edge says only whether a removal was planned. The harness decides whether the head was healthy. |
| Phone clocks | Server time plus the offset, or an unrelated origin | An unrelated origin, as on a device. A phone that never synchronises is then wrong by years, not by 500 ms. |
| Tower cut | Retransmit afterwards, or discard | Discard. TCP would deliver a short cut's messages late; a paused phone or edge covers that order of events. |

The failover clock stops while there is no video to send, which the harness takes to be 500 ms
after the latest camera chunk. Without that, whole-segment ingest would be charged up to 1.5 s in
which no head has anything to transmit. Video that the origin holds back does not stop the clock.

## Limits

- An edge that called every removal planned would show no false takeovers. `head_appointments` in
  `edge_counters` shows such churn.
- Clock error pairs senders by median range and ignores walls.
- The attackers are fixed strategies. They do not adapt to a defence.

## What the tests found

The first run of cluster.json played every segment in full, while the fault scenarios exposed a
feedback loop in member repair: `full_share` was 0.962 in head-churn.json, 0.325 in rejoin.json
and 0.018 in wide-cluster.json, with `collision_share` 0.31, 0.885 and 0.71.

Running the seven 100-phone scenarios with real bytes on every phone took 178 s on a loaded
machine. cluster.json and pollution.json still run that way in the tests; the others use
coefficient-only phones, whose history is the same.
