# A stale edge's time proof moved a phone to the previous match

- **Found by:** Reading the phone's guards against stale edges; reproduced in virtual time.
- **Symptom:** A phone without a tower link took the match, the key and the time of an edge that had missed `match new`.
- **Cause:** Only a TimeReply said that its edge was stale.
- **Fix:** A stale edge authenticates a proof under another label, and the phone treats it like its own stale edge. Refusing such proofs would stop recovery while no edge reaches a leader.
- **Test:** `StaleServerTest.shouldKeepMatchAndKeyAgainstProofOfStaleEdge`, which failed before, and `shouldRecoverThroughNeighboursWhileAllEdgesAreStale`.
- **Cost:** One more HMAC per proof of the phone's own.
