# `gareplay moment` tried no other replica

- **Found by:** The independent test a869-cameras.
- **Symptom:** It exited with 2 and cut nothing when its replica crashed during the wait, also with an idempotency key.
- **Cause:** `OriginApiClient` repeated only GET requests.
- **Fix:** The command always sends a key, and repeats the request after any failure of a replica. A plain repetition would cut a later "now", so the header `X-Age-Ms` gives the time since the first attempt.
- **Test:** `MomentFailoverTest`.
- **Cost:** None.
