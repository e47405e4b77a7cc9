# A removal during an election revived a stopped camera

- **Found by:** The independent test of the origin.
- **Symptom:** The removal succeeded although the publisher ran, which then created the stream again, not stopped.
- **Cause:** A new leader executed the command before any publisher could have reached it.
- **Fix:** A removal waits until the leader has served for 1 s. Assuming a publisher meanwhile would give a false 409.
- **Test:** `StreamOwnershipTest.shouldRemoveAStreamAfterAnElectionOnlyWithoutAPublisher`.
- **Cost:** A removal takes up to 1 s longer after an election. Other commands do not wait for it.
