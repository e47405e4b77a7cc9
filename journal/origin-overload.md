# The origin under overload

## Replication

Sixteen publishers sent 25 Mbit/s each for 20 s to three replica processes on loopback. The machine had a load average
of 12 to 60 from other work. One leader is the ideal.

The cause was visible in the logs. All streams end their segments together, so the leader queued 100 MB for each
follower. Heartbeats waited behind that, and at 64 MiB the connection closed.

| Design | Leaders elected | With all three replicas on one core: leaders; segments saved 10 s after the load, of 160 |
|---|---|---|
| Release 0.1.0 | 9 | 17; 15 |
| Heartbeats, votes and answers on a second connection | 5 and 6 | |
| Plus at most 8 MiB uncommitted (with the rewritten ingest path) | 1 | 6; 149 after 30 s |
| Plus two reads per connection and turn of the event loop | 2 and 1 | 3 and 5; 96 and 80 |

Each figure is one run. I expected the second connection to suffice. It did not: copying and writing 100 MB held the
leader's event loop for over 500 ms, and it demoted itself. The window alone would not do either, because one segment
can occupy a slow link for longer than that; `OriginFaultTest` has this case. Entries still travel behind their
files, or followers would request each file again, so a bare heartbeat accompanies each batch.

The second connection exposed another fault. A leader that is no longer deposed keeps repeating its unanswered batch
every 200 ms, and on a 100 kB/s link of the campaign the repeats kept a wiped follower from ever catching up.
`DataChannel` drops a repeat while the transport still has queued data. Receipts from the peer would also cover the
socket's own buffer, but need two more messages per commit.

On one core, which carries a third of the load, all but one of the remaining elections came in the first 4 s, presumably
before the JIT had run. A process that stalls for 500 ms is still replaced, as the failover time requires.

## The API

| Fault in 0.1.0 | Change | Result on real processes |
|---|---|---|
| Previews were built in memory. Four of a 200 MB clip took the leader to 2.4 GB with a 2 GiB heap; it has been seen to die, and survived this run. | Stream them, four at a time, also through the dashboard | 16 concurrent previews complete, at 1.7 GB of peak resident memory including uncollected garbage |
| 180 incomplete bodies of one ticket gave other fans 503 | Jetty's `EagerContentHandler` reads a body before a thread is taken | 200 |

A limit per ticket alone would only have raised the price to 15 tickets. Uploads and feed pieces must stream, so they
have a pool of their own: slow ones can still delay other transfers, but no cut or list. The handler needs Jetty 12.1,
hence Javalin 7.

Temporary files moved into the data directory, whose lock makes it safe to empty them at start-up. The system's
directory is shared between replicas. Uploads therefore compete with the match for space, and stop at 256 MiB free.

## Start-up

With 57,000 entries, which is three hours of one stream of 200 ms segments, a killed follower was healthy again after
3.4 s and held 34 MB of heap (one run, data in memory). Both grow linearly; sixteen such streams were not tried.
