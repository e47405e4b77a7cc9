# A corrupt piece kept a fan camera open without end

- **Found by:** The test of the feeds' fixes, at 250abfb0. It was a regression of bf9caa1f.
- **Symptom:** With one flipped bit in a `trun` sample count, each `DELETE` got 503 and the feed cycled through the replicas.
- **Cause:** ffmpeg reports "Cannot allocate memory" for that input, which counted as the host's fault. Nothing limited the handovers.
- **Fix:** `RecoveryFailures` blames the recording if a replica gets such an error again after 60 s, and every replica has hosted the feed meanwhile. The feed then ends and names its loss. The count is in memory, so no stored format changes.
- **Test:** `RecoveryFailuresTest`.
- **Cost:** Such a feed takes over a minute to end, and stays open while a replica is down. A real lack of memory for that long loses the unsaved video if no other replica could save it either.
