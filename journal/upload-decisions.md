# Who decides about an upload

Twelve faults of a869f147 had one cause: each replica's scheduler judged ages, peers and limits alone, on real threads, where the fault campaign could not reach it.

| Part | Decides | Runs |
|---|---|---|
| `UploadPlanner`, `UploadTimeouts`, `UploadLimits` | Claims, their ends, expiry, limits, and which segments count | On the leader, inside `Origin` |
| `UploadDispatcher` | Which upload to ask for, and which jobs to start or stop | On each replica, without a thread or clock |
| `UploadScheduler`, `UploadJob` | Nothing but whether a file is invalid | On real threads; `VirtualTranscoders` replaces them in tests |

The alternatives below were reasoned about, and not built or measured.

| Question | Chosen | Rejected |
|---|---|---|
| The clock | The time for which this leader has served. It never jumps, and an error only keeps an upload longer. | The smaller of that and the age in match time: it still counts a refused piece as silence. |
| The reservation | With the first piece | With the start: 64 tickets that send nothing would block 16 GiB. A lease that lapses: an upload with acknowledged bytes could be refused later. |
| Assigning jobs | Replicas ask, because only they know their free transcoders and disks. | The leader assigns: it needs a report of both from each replica. |
| A check that keeps failing | It is repeated for ever, with a growing delay, and `status` names it. | A refusal deletes a file that may be valid. |
| A job that may end its JVM | One immediate takeover, and then delays of 30 s, 2 minutes, 8 minutes and so on | No takeover: an ordinary crash would stall the upload. A limit of two: a rolling restart would reach it. |

So such a job can still end two replicas within seconds, and one more after each delay. From the log alone, it cannot be told from two crashes.
