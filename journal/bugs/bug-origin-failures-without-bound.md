# Stalled edges, a failed sync and a refused proposal could hang a replica

- **Found by:** The review of a869f147, from the code. None was reproduced on real processes.
- **Symptom:** 200 stalled edges could each queue 64 MiB of direct memory. A sync that failed with anything but an I/O error never ended. A proposal that MicroRaft refused for another reason than its limit left all commands waiting.
- **Cause:** The limit was per connection, and `NodeRunner` and `RaftDriver` each handled one type of exception.
- **Fix:** The edges' queues together get a quarter of the heap limit, and the longest are closed first; an edge's unhandled input is limited to 4 MiB. Any failure of a sync stops the replica, and any failure of a proposal ends the leadership.
- **Test:** `WriteBudgetTest`, `NodeRunnerTest.shouldStopAfterAnyFailureOfASync`. No trigger is known for the other refusals of a proposal; `ProposalLimitTest` covers the path.
- **Cost:** None.
