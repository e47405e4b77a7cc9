# Export, tickets, backups and the fans' port

A venue could relay a match, but had no way to keep it, to issue tickets from its seat list or to start the next match, except by
editing directories. The replication code was to stay as it is.

All times are whole commands, on a 32-core machine at a load average of 40 to 120, so they are upper bounds. The match is one
rendition of 4 Mbit/s in 200 ms segments on a single replica, read from tmpfs. Backups go to a virtual disk. Each figure is one
run, and the tickets' are three.

| Command | 18 minutes, 0.54 GB | 3 hours, 5.4 GB |
|---|---|---|
| `export`, over TLS | 34 s | 144 s |
| Its peak memory: Java, ffmpeg | 181 MiB, 61 MiB | 186 MiB, 138 MiB |
| `match backup` | 3.0 s | 15.2 s |
| `match verify`, from the page cache | 1.9 s | 6.2 s |
| `match restore` | 2.8 s | 16.8 s |
| `match new` | 0.7 s | 1.0 s |

`export --clip` took 3.4 s for 10 s of video and 2.7 s for 64 s. `keygen --seats` took 2.3 to 2.7 s for 40,000 seats, and 7.3 to
8.8 s with 1 GiB for 400,000.

## Export

- The client fetches a stream segment by segment. One long response from the origin would hold one of its four download permits
  for minutes, and could report an error only by closing the connection. Requests are sequential, because each read runs on the
  replica's event loop and an export may run during the match. Neither alternative was measured.
- `Mp4Writer` alone gives fragmented MP4 in constant memory, but without a duration or an index. ffmpeg's copy adds them, and
  holds the index in memory: about 30 MB per hour.
- A wrong guess: that `Mp4Writer` already handled every restart. It kept the first init segment, so frames after a restart with
  another picture size had the wrong parameter sets. Key frames now carry theirs after such a change.

## Tickets

A phone identifier has nine digits, and two phones with the same one displace each other at the edge. A line number changes when
the list is sorted. A hash of free-text labels collides for 40,000 seats with a probability of 55 %. So the identifier is computed
from the block, the row and the seat, and row 0 gives the tokens of release 0.1.0. The cost is that blocks must be indexes, and
that rows such as `AA` must be renumbered.

## Backups

- A backup of a running replica would have to cope with a rejected upload's files disappearing during the copy. It is refused.
- Checking only the files that the log names reports a rejected upload as data loss. `StoredMatch` instead applies the log with the
  replica's own classes, on a disk that discards writes and records deletions. That needs the signing key, and so also proves that
  the key opens the match.
- A replica accepts a truncated log as a torn write, so the summary holds the log's SHA-256.
- Restoring on all three replicas would mean rewriting the replica id in the log. The recovery rules make it unnecessary: two
  empty replicas wait for the third and copy from it.

## The fans' port

It is a second connector of the same server, so the request pools and rate limits stay shared. It refuses the admin and monitor
tokens rather than a list of paths, because several routes serve both fans and operators. `http_port` still accepts tickets:
existing venue files need that, and so do replicas that forward a fan's feed.
