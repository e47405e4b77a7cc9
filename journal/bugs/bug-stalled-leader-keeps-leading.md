# A leader with bad links kept leading

- **Found by:** The independent check of recorded histories.
- **Symptom:** Nothing was published for as long as its round trips exceeded 400 ms, or its large packets were lost. All replicas reported healthy.
- **Cause:** Raft only needs heartbeats to arrive, and only the disk could make a leader step down.
- **Fix:** `LeaderProgress` reports both stalls as a problem, and the leader steps down if its peers can do without it. A first version counted only commits as progress,
  and deposed the leader of an overloaded link, where an entry waits behind many files. Followers now report each file.
- **Test:** `StalledLeaderTest`.
- **Cost:** 4 bytes per status. If all links are that bad, the leadership rotates.
