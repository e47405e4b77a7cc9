# Heads were rotated just after the video had stopped

- **Found by:** The comparison of `stand.json` with 1b9a51d0: 5 to 6 false takeovers, against none.
- **Cause:** All came 0.4 to 0.6 s after the camera's last chunk, when a probe happened to be due. A cluster counted as busy for about a second after its last stripe, so the edge handed leases to successors that had nothing to send.
- **Fix:** A rotation for a small advantage also needs a stripe in the last 250 ms. No edge can foresee a stop, so one within that time still has this effect; no viewer loses video by it.
- **Result:** Seeds 1 to 3 have no false takeover, and the same bitrate.
- **Test:** `HeadSelectionTest.shouldPostponeRotationAfterVideoHasStopped`, which failed before.
