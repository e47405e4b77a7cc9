# Overloaded disks deposed each leader in turn

- **Found by:** The independent test of the origin's core. It is one cause of the [repeated elections under overload](bug-k35-unexplained-hangs.md).
- **Symptom:** With 8 streams on disks that store 30 files per second, there were 8 elections in 40 s, and the top-ranked stream was up to 35 s late.
- **Cause:** A sync of many files passed for one stalled fsync, which also raised the delay at which ranks act. Only bytes limited the files in flight,
  and a delay went unnoticed while every publisher's window was in flight.
- **Fix:** Stalls and ranks use the duration of single fsync calls. A segment counts as at least 128 KiB of the 8 MiB in flight. Every event checks for delays.
  That alone held the top stream's delay to 1.4 s, but saved only four of the streams. The files of a sync are therefore synced four at a time.
  With sixteen, each call took over 1 s on a disk that shares its time, and the elections returned, as the independent review showed.
- **Test:** `StreamPriorityTest.shouldKeepTheLeaderAndTheTopStreamIfDisksSyncTooFewFiles`; `shouldKeepTheLeaderIfConcurrentSyncsShareTheTimeOfSlowDisks`, which fails with sixteen.
- **Cost:** At most 64 segments are being committed.
