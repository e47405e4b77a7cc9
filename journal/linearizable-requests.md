# Linearizable requests

Each API request first passes a read barrier: one exchange between the leader and a follower of the same term, after which the replica
applies the log up to the leader's index. Concurrent requests share an exchange. A leader lease would save it, but trusts clocks across pauses.

Commands without effect and refusals write no log entry, so thousands of fans who ask for one replay write one.

## Cost

Three replicas, a publisher and a Python client shared four cores of a loaded machine. Each figure is one run after a warm-up, so small differences are noise.

| Workload | 1b9a51d0 | With the barrier |
|---|---|---|
| 6,000 fans cut one replay, 30 at a time on all replicas | 864 per second; median 27 ms, p99 113 ms | 1,064 per second; 24 ms, 81 ms |
| Sequential `GET streams` on the leader | Median 1.4 ms, p99 4.7 ms | 1.5 ms, 7.7 ms |
| The same on a follower | 1.4 ms, 4.6 ms | 1.6 ms, 6.8 ms |

Availability costs more. Reads wait during an election. Without a majority, the API serves only the status and single saved segments:
no listing, preview, ticket or export.

## Checks

`LinearizabilityTest` fails for all 60 seeds at 1b9a51d0, with local reads and only its clip operations.

The independent checker read three new records of 150 s, with 29,949 requests and 54 faults. No acknowledged segment got 404. One segment had
two deadlines. One report of a revoked phone that did not stop was the recorder's: it had logged a process's exit 0.1 ms after its successor's start.
