# 100,000 sessions on several hosts

## The question

On one machine of 32 cores, 40,000 sessions take 11 to 12 cores of servers and 8 of generators, and 60,000 overloaded it ([crowd load](crowd-load.md)).
So one machine cannot show whether three origin replicas and twenty edges carry 100,000 sessions, on how many cores, and what a power loss or a partition at a goal does to them.

The smallest set that fits keeps the 8 cores per 10,000 sessions that worked on one machine: nine hosts of 8 cores, each with one sector's two edges and its generators.
The tenth sector takes the faults, so its edges have a host of 4 cores each, and its generators share one of 8 with the cameras. Each replica has a host of 4 cores. That is 15 hosts and 100 cores, for two runs.

## Results

111ae5e7, one run each, with cold processes, on virtual machines of several kinds whose network runs through user-space tunnels. Their hosts withheld 0 to 55 % of the CPU time.
The cluster was held for 16 minutes, 27 core-hours. **No run met the limits.**

| | Run 1 | Run 2: generators' heaps touched first | Run 3: also a wider port range, every sector on one host, and faults |
|---|---|---|---|
| Enrolment of all, s (60) | Never; 6,344 without an edge | Never; 5,652 | 160 |
| Moves during the first minute | 41,172 | 25,540 | 45,558 |
| Cores of the replicas; the edges (24 together) | 0.8; 30.3 | 1.1; 27.2 | 1.2; 31.6 |
| Origin to first stripe p50; p99, ms (20) | 25; 5,615 | 20; 5,105 | 29; 1,600 |
| Of 100,000 cuts in 5 s, saved; their p99, ms (500) | 91,479; 8,440 | 89,131; 8,451 | 92,977; 7,800 |
| Wrong symbols, wrong records, lost acknowledgements | 0 | 0 | 0 |
| Symbols that could not be verified (10 %) | 72 % | 78 % | 82 % |

In run 3 the leader lost power 12 s after the rush began, its successor was then partitioned, then a follower, and an edge was killed. Each fault of a leader led to an election, and every acknowledged segment was downloaded afterwards.
The longest gaps of stripes were 0.8 to 9 s in every phase, also without a fault, so they do not measure the faults.

## What it shows

- **The origin is no limit:** the three replicas took about one core for 20 edges.
- **The extrapolation held:** edges take 27 to 32 cores, so the limit of 24 needs fewer messages.
- **A cold enrolment that overloads its host does not recover.** In run 3, the two hosts that got through it had 23,000 to 26,000 sockets and were about half idle. Most others held about 40,000, so each phone was
  connected to both edges, and three had 17,000 to 49,000 sockets in TIME_WAIT after 70 s, which indicates a loop of reconnections. One machine shows the same on too few cores, so it can be fixed there.

Wrong guesses: that page faults of the generators' heaps caused the overload (run 2), and that the tunnels or the port range did (run 3). Sharing a host between edges and generators made the cluster smaller,
but it also lets a generator's overload starve its edges. A further run is of use only once the enrolment survives an overload on one machine.
