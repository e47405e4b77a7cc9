# A failed replica held its running requests

- **Found by:** A lead of the independent check of recorded histories; reproduced by the test below.
- **Symptom:** After a failed fsync, running requests got no answer, and the process took 13 to 21 s to exit.
- **Cause:** A call into the stopped state machine waited for its timeout of 120 s, and the shutdown for those requests.
- **Fix:** The termination fails all pending calls with 503.
- **Test:** `ReplicaFailureTest`, which failed before.
- **Cost:** None.
