# Open: a hung disk blocks an excluded replica's return

- **Found by:** A code review; reproduced by the tests below.
- **Symptom:** A is excluded, B's disk hangs or has no space at all, and A returns. A and C publish nothing.
- **Cause:** B's disk proves that A has nothing newer, and cannot record that this has ended.
- **Fix:** None. If A and C committed, a restart of B and of C on an old disk would look exactly like the restart of two
  intact survivors, which resume unaided, and lose those commits. A hung B is thus the same case as an absent one.
  `status` now names the hung disk, and the remedy: start B on an empty directory.
- **Rejected:** A promise in B's memory, which its restart forgets.
- **Test:** `DegradedDiskTest.shouldIncludeAReturnedReplicaBesideAHungFollower` is expected to fail;
  `shouldNameTheHungDiskThatDelaysAnInclusion` passes.
- **Cost:** A replica whose fsync has run for 3 s fails `/healthz`.
