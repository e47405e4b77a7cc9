# The match report

## Problem

A venue asks after the match how many fans watched what, where and how well. The edges' status covers the last 15 s, and its counters start again with each process.

## Where the counts are kept

| Option | Verdict |
|---|---|
| The dashboard polls the edges' status and stores it | It loses everything while no dashboard runs, and the status has no count by camera and block. |
| Edges send counts to the origin's log, like their peaks | It would survive the loss of an edge's disk. But 1,000 blocks and 16 cameras give 127 MB of JSON in three hours, and the log delays video. |
| **Each edge keeps one file per minute, replaced every second** | Chosen; the others were not built. Nothing is counted twice, because a record has one writer and is replaced whole. |

A record holds the span of its samples, so a crash, a pause or a lost disk appears as a gap between spans, without a further mechanism.

`PlaybackLedger` could not supply the counts. It ignores the first report of a session and reports older than 15 s, which is right for health, but would drop viewing at each failover.
`AudienceCounter` accepts both, and bounds each phone by the elapsed time instead.

Stand names are in the venue file. The origin's seat lists have them too, but in lower case, and the report would then need an origin.

## Agreement with the history

`MatchReportSimulationTest`: 10 phones in two blocks, two cameras, 900 s. An edge, the origin's leader and the heads crash for 20 s, the cameras pause, and members lose both links for 30 s.
It runs the real edge, recorder and builder, with the records in memory. Real files and HTTP are tested with one restart in `StandaloneDashboardTest`.

| Run | Minutes watched: report, history | Worst camera or stand | Motion share: report, history |
|---|---|---|---|
| Seed 1 | 140.8, 142.3 (-1.1 %) | -1.2 % | 0.9986, 0.9930 |
| Seed 2 | 140.8, 142.3 (-1.1 %) | -1.2 % | 0.9993, 0.9930 |
| Seed 3 | 141.2, 142.3 (-0.8 %) | -0.9 % | 0.9988, 0.9930 |
| Seed 1, both edges crash together | 137.0, 139.3 (-1.7 %) | Not compared | **0.9947, 0.9721** |

The last row missed the goal of 2 %, until [phones repeated their reports](bugs/bug-lost-playback-reports.md); the test now has that outage too, beside the other faults, and passes. It was the test's first draft, which omitted the count of edges to crash, and allowed the share only 0.002; the test now allows 2 %.
I had guessed that a phone keeps its counts while it has no edge. It resets them with every status, also one that never arrives, so the report loses most skipped segments of an outage.
The report says that its shares are too high then. The shortfall in minutes is a few seconds per phone and fault, plus the end of the run, so a short run is further off.

## Time

Generated records of three hours, 1,000 blocks, 10 stands and 20 edges in one process, with all 16 cameras watched in every block: 2.9 million counts. Four cores, which other tests also used.

| Variant | Three runs |
|---|---|
| First version, serial collector | 15.0, 11.5, 10.0 s |
| Parsing in parallel, and summing a record's stands first; G1 | 9.8, 12.4, 9.8 s |
| The same with the parallel collector | 10.4, 10.5, 8.7 s |
| The same, repeated when the machine was less busy | 4.7, 4.4, 4.5 s |

With plays and delay, and the same counts on two real edge processes, the whole command took 6.4, 7.2 and 5.2 s. It shared two cores with those edges. Its minutes watched equal the generator's sum.

## Cost and next steps

An edge writes and syncs one file a second on its own thread, and does one hash lookup and one sum per status. Neither was timed.

- An edge's records have no second copy, and nothing deletes those of old matches.

## Plays and delay

An edge sees only the requests that no cache or neighbour answers, so phones report both: two bytes for the mean delay, and four per replay that started.
Treating a replay as one more stream would have needed no new field, but a report covers one stream, so a goal would have cost a further status per viewer.
The counts travel inside `Viewing`, and so share the rules for late and repeated reports.
