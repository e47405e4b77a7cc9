# Unexplained hangs

**Found by** [runs on several machines](multi-machine-runs.md) and the [campaign](operating-envelope.md). Two were repeated on three shared cores, and neither hung. Nothing was changed.

| Report | Result |
|---|---|
| 5,000 simultaneous TLS connections to an edge | From four client processes, each got its answer within 7.6 s. From one single-threaded client, all failed after 16 s in three runs, presumably at the 10 s handshake timeout. |
| Campaign seed 90428 never finished | It finished in 5.5 minutes, and failed the failover and recovery checks. |

The stalled RTMP emulation, the elections under overload, the leader that was silent for 9 s and the stalls on four hosts were not repeated.
