# HLS fell behind without limit on a slow host

- **Found by:** A reading of the code, as a lead.
- **Symptom:** With a consumer that took 45 s for 9 s of a live playlist, 1b9a51d0 skipped none of 2,400 frames.
- **Cause:** Segmented sources bypassed `OverloadGuard`, because their pauses pass for lag.
- **Fix:** The guard covers them, and starts again after each wait for a segment. The same run now skips 25 s.
- **Test:** `OverloadGuardTest` covers the guard. Its use for HLS has no test in CI, because the lag must first reach 20 s of real time.
- **Cost:** Not measured.
