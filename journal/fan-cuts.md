# Fans' cuts travel over the edge session

## Problem

After a goal, a whole crowd presses "Last 10 seconds". Each press was a TLS connection to the first replica and a command of its own: [8 ms of CPU time](crowd-load.md#the-fan-rush), and 756 of 1,000 were saved.
About 30,000 such requests yield 3 clips, so nearly all of that work is redundant. The target is 40,000 in 5 s with a p99 of 500 ms, and a publication lag of 100 ms meanwhile.

## Options

| Question | Option | Verdict |
|---|---|---|
| How does a cut travel? | **On the edge session** | 19 bytes up and about 25 down, instead of a handshake of about 3 kB on the tower. |
| How does an edge merge? | Remember each cut's result | Not built. A withdrawal or a stop would not hold at once, and "the latest" would go stale. |
| | Let a request join the one in flight | Not built: its result may precede the request. |
| | One request per cut in flight, and the next when that returns | Not built. With a round trip of 1 ms, an edge with 1,000 requests a second would merge almost nothing. |
| | **A batch every 50 ms** | At most 20 messages a second from each edge, and each result follows its request. A lone cut leaves at once. |
| Who repeats? | **Only the phone** | The edge keeps no timer per cut, and a change of edge or of leader is the same case. It costs 1 s after a failure. |

The origin merges again, with one command per distinct cut in flight, because 200 edges would otherwise send it as many commands as there are fans. That also covers the HTTP route,
and keeps fans from filling the 1,000 pending commands that operators need.

The HTTP route now uses the native TLS engine of the other listeners and the system's accept queue, and each ticket starts at another replica.

## Results

`benchmarks/run fan-rush`: 40,000 phones, 8 edges and 4 cameras, with all servers and generators on 32 cores. Two runs, both before the repetition at a new edge:

| | Target | Run 1 | Run 2 | Roofline |
|---|---|---|---|---|
| Saved | 40,000 | 40,000 | 40,000 | |
| p99, ms | 500 | 388 | **1,015** | About 70: a batch and a commit |
| Publication lag p99 in the rush, ms; before it | 100 | 92; 135 | 65; 108 | |
| Further cores of the origins | | 0.34 | 0.32 | |
| Further cores of the edges | | 1.3 | 1.7 | 0.2, for a read and a write per cut |
| Phones' changes of edge in the rush | 0 | 562 | 465 | |

Both runs exit with 1, also because phones change their edges with and without the rush. Such a phone ignores its former edge's answer, and waited 1 s for its repetition; about 1 % of phones moved, which may explain run 2.
It now repeats at once. That has a test, but **no run at full size**. The edges' further CPU time was not profiled.

The HTTP route, with 10,000 cuts in 5 s on new connections to cold replicas, on 16 cores, one run each. Its four changes were measured only together:

| | Saved; the others got 503 | p99 of those, ms | Publication lag p99, ms |
|---|---|---|---|
| cf873cdd | 3,230 | 7,744 | 3,318 |
| Now, with `CUT_ROUTE=http` | 7,075 | 3,596 | 860 |

So that route still does not carry a rush. Each request holds one of 140 threads for a read barrier and a command.

## What failed

- A repeated request took no token and ran again, so one ticket could cut "the latest" at every segment. A review found it. The edge now repeats the result, for 10 s.
- With the longer accept queue, `HttpServiceTest` failed in 4 of 7 runs. It waited until all threads of a pool were blocked, and a burst leaves one in Jetty's reserve. Further connections did not use that thread, as I had guessed; the test now counts it.

## Costs

- A ticket's limit of 5 cuts holds per edge and per replica, not for the venue.
- In a rush, a cut waits up to 60 ms for its batch.
- The page's refusal of a sixth cut no longer says how long to wait.
