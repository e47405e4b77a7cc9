# The turn clock on a slow tower

## The problem

Each head estimated match time as the middle of its best round-trip bounds, and moved by at most 1.2 ms towards the
median of its neighbours' estimates. With a tower delay of 100 to 300 ms, messages stay in order and video queues
in the downlink, so the best samples are tens of milliseconds from the minimum and differ between heads. Turns are
1 to 4 ms long.

## Options

| Option | Result |
|---|---|
| The median with a wider limit | Not built. Listeners hear different heads, so by estimate their medians differ by 1 to 2.5 ms in the bowl, and more when an estimate jumps. |
| Iterated median of corrected clocks | Not built. Send latency biases every round the same way, so the clocks drift until they hit different limits. |
| Follow the latest clock heard, as 802.11 does in ad hoc mode | Not built in this form. One forged frame would spread through honest heads. |
| Follow the latest clock that two heads show | Chosen |

A maximum suits the errors: queueing, channel access and send jitter only make a frame's clock look early. Its
source is each head's lower bound, which is at most match time less the best downlink delay. The common value
therefore stays below the middle of every phone's bounds, and that middle can limit it without splitting honest phones.

Frames used to carry the expected end of their transmission. Under a maximum, any overestimate would accumulate, so
they now carry the time of queueing.

## Measurements

`clock_error_p99_ms`, seed 1, 24 s, one run each. The figure covers all senders, members with few round trips included.

| Design | cluster.json | slow-tower.json | The same with stalls and 10 ms jitter, no faults | Bowl of 1,600 phones, 100 to 300 ms |
|---|---|---|---|---|
| Median of tower estimates | 0.34 | 36.6 | 47.8 | 19.8 |
| Second highest, with every phone counting its own bound | 0.24 | 4.6 | 4.1 | 0.94 |
| Only heads count their own, as their listeners do | 0.29 | 0.84 | 2.6 | 0.99 |
| Also forget 0.5 instead of 2 ms per second | 0.32 | 0.72 | 1.7 | 0.67 |

The second row was a wrong guess: a member with a good bound followed the highest head while everyone else followed the
second highest.

Alignment did not change `full_share` in these runs, because CSMA absorbs misaligned turns while the channel has room.

## Forgery

One address cannot raise the second highest clock. A forger with two can push each phone to the middle of its own
bounds, which is the first row's quality, and honest heads pass that on. Afterwards the excess decays at 0.5 ms per
second. A faster decay would shorten that, at the cost that the last two rows show under jitter.

## Deadlines

Deadlines used the upper bound, but at most 300 ms above the lower one, and a relayed time counted only within 300 ms.
A slow tower broke both: the deadline could be late by the rest of the downlink delay, and no relayed answer ever
counted. Bounds up to 1 s apart are now used as they are. Wider ones come from a stall or a paused edge; using them
would skip segments that are not yet due.
