# A delayed push put a clip entry back under the retired key

- **Found by:** The independent audit of a cluster's history.
- **Symptom:** After a link had stalled across `rotate-key`, new phones on that edge played neither that clip nor older ones.
- **Cause:** The edge replaced a held entry with any copy of its sequence, also with the leader's original push after the renewal.
- **Fix:** Only a copy under a later key replaces it. Directories, manifests, rotations and content keys already had such a check.
- **Test:** `StaleServerTest.shouldKeepRenewedClipEntryAgainstDelayedOne`, which failed before.
- **Cost:** None.
