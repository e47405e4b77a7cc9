# A crowd on several hosts

## Problem

Servers and generators for 100,000 sessions need about 47 cores, and overloaded 32. The benchmark started every process itself, read their CPU time from the kernel, and got its events through pipes.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who starts the processes? | The operator, with one start time for all | A remote shell or an agent: another thing to secure, and it fails with the partition under test |
| The local benchmark | Starts the same commands | Keeping the old path beside them |
| CPU time of the servers | Their `/metrics`, every 5 s | A recorder on each host, which a power loss would end |
| Size of the history | A histogram per second, and the gaps above 150 ms | Every first stripe: about 0.7 MB/s for 100,000 phones |
| Clocks | Each figure comes from one process's clock, or from match time | Wall clocks, which differ by more than the limit of 20 ms |

A rehearsal on seven network namespaces, with 2,000 phones, a rush, a killed leader and two partitions, left under 1 MB of histories.

## What failed

- The estimate of match time first forgot all samples older than 10 s. A generator that lagged by seconds then reported a p50 of -3 s. It now ages its best sample by 200 ppm.
- The steady state first began at a fixed 60 s, because no process knows when all have enrolled. A review noted that this left the time from 42 s unchecked. The checker now finds the time in the merged history.
- Processes of 1,000 phones verified only 5 % of their symbols, because the blocks of a zone get different ones.

## What the rehearsal found

A killed leader left all blocks without stripes for 1,021 ms. Both followers had timed out within one round trip, granted each other's pre-vote, and split the vote.
A replica that grants a pre-vote to a lower id now abandons its own. With 15 ms between replicas, 18 of 60 seeds of `ElectionTest` needed a second term before, and none does now.
Deferring its later elections too was rejected on paper: a replica that can send but not receive would keep the other two from ever starting one.

## Costs

- Delays are rounded up to 0.25 ms, and above 50 ms to 5 ms. A gap under 150 ms is reported as 150.
- The report no longer has the CPU time of the enrolment and the rush.
- A run has a fixed length, so a small one takes longer than before.
