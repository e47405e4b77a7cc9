# `emulate --phones-per-process 1` lost every phone

- **Found by:** The attempt to repeat [the stalls on four hosts](bug-k35-unexplained-hangs.md).
- **Symptom:** After the warm-up, each phone's process exited: its cache directory was "in use by another phone".
- **Cause:** The emulator opened a new store without closing the old one. That became an error when [a cache in use was refused](bug-unusable-cache-directory-accepted.md).
- **Fix:** It closes the store with its phone's service, and before a wipe. The first version did only the latter.
- **Test:** `EmulationTest.phoneInItsOwnProcessRestartsWithAWipedCache`, which failed before.
- **Cost:** None.
