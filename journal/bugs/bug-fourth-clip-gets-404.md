# A fourth open clip ended another player with 404

- **Found by:** The independent test of the clients, at a869f147.
- **Symptom:** Of four HLS players on one phone, one got 404 for a listed clip.
- **Cause:** The fan server closed the oldest of three downloads, even while a request waited for it.
- **Fix:** Beyond three, it closes only complete clips that no request has used for a second. A ninth clip in use gets 503.
- **Cost:** Up to eight clips in memory instead of three.
- **Test:** `ClipDownloadsTest.keepsClipsInUseAndClosesCompleteOnesBeyondThree`, which replaces the test of the former rule.
