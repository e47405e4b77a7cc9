# Feedback and member relays under burst loss

## First design (commit 314dd79): NORM and Trickle as published

A phone reported after 20 ms without a symbol. Every member that held the generation answered after
a backoff, and cancelled on overhearing another.

| Scenario | full_share | collision_share | Air bytes per source byte |
|---|---|---|---|
| cluster | 1 | 0.063 | 4.0 |
| wide-cluster | 0.006 | 0.70 | 12.7 |
| head-churn | 0.959 | 0.31 | 6.2 |
| rejoin | 0.325 | 0.89 | 24.1 |
| goal-rush | 0.425 | 0.80 | 15.4 |

It reproduced the storm that it was meant to prevent. The trace showed why. Suppression assumes
independent loss. With 10 ms bursts, a fifth of the phones are deaf at any instant: they take their
own deafness for the end of the transmission and report, and deaf members miss the first answer and
answer too. No backoff window fixes this, because a five-frame answer is shorter than a burst.
Collisions then stalled other phones, which escalated to members as well.

## Second design

Four changes went in together; I did not measure them apart.

- Feedback needs positive evidence: an idle beacon, or heads sending something less urgent.
- The backoff window widens with the request rate heard.
- Members only offer. A member sends symbols only when a request names it.
- Heads queue 700 us ahead instead of a whole turn, so an overrun cannot spill far.

| Scenario (24 s) | full_share | collision_share | Air |
|---|---|---|---|
| cluster | 1 | 0.006 | 3.2 |
| wide-cluster | 1 | 0.011 | 3.4 |
| head-churn | 1 | 0.006 | 4.0 |

## Choosing the relay (shadowed-members, 36 to 40 s, full_share by seed)

| Variant | Worst | Others |
|---|---|---|
| One relay per phone, strongest heard | 0.889 | 0.960, 0.962, 0.974, 0.998, 0.999, 1, 1 |
| + relays yield to each other and serve on completion, heads reduce redundancy | 0.933 | 0.955, 0.995, 0.997, 0.999, 0.999 |
| + request rate 160 instead of 70 per second | 0.878 | 1, 1, 1, 1, 1 |
| One relay per generation, from explicit offers; rate 130 (kept) | 0.9985 | 0.9992 (five seeds), 1, 1 |

I first blamed airtime and tuned for it. The real fault was a cycle: phones behind the wall named
each other for a generation that none of them held. Naming only a known holder of that generation
makes the cycle impossible.

## Generation length

I expected short generations (57 symbols, one 200 ms chunk) to suit small venues. The worst of 100
phones is deaf for about 40 ms of any short window, which is 90 frames, and that cost is paid per
generation. With three chunks per generation, and a margin for short ones, cluster went from 3.1 to
2.5 air bytes (p99 wait 188 to 228 ms), and the stand's p99 from 616 to 208 ms. Only the last
generation's length affects the wait, and it is one chunk. Alternating between the six oldest queued
generations instead of three cut the p99 of `ingest=whole` from 773 to 712 ms by itself; removing
the 4 % guard gave 716 ms by itself, and 2 % was kept.

At 4 Mbit/s the controller spends idle airtime on latency, so air bytes (about 2.8) are well above
NORM's 1.6 under independent loss. They fall to about 2.1 at 12 Mbit/s.
