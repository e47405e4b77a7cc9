# Open: a hung disk blocks an excluded replica's return

- **Found by:** A code review; reproduced by the tests below.
- **Symptom:** A is excluded, B's disk hangs or has no space at all, and A returns. A and C publish nothing.
- **Cause:** B's disk proves that A has nothing newer, and cannot record that this has ended.
- **Fix:** None. If A and C committed, a restart of B and of C on an old disk would look exactly like the restart of two
  intact survivors, which resume unaided, and lose those commits. A hung B is thus the same case as an absent one.
  `status` now names the hung disk, and the remedy: start B on an empty directory.
- **Proof:** In one run, B and C lose power at time T. In another, B's disk hangs at T, A and C commit, all three stop, and C returns on a copy from T.
  With A unreachable, B and C start on the same bytes in both. They must resume in the first run, and lose acknowledged data if they do in the second.
  Nothing else tells the runs apart: B's disk stored no byte after T, a power loss can last any time, and in both runs all edges and publishers may be down.
  So the origin can have only two of: survivors that restart unaided, safety with one old disk, and this return.
- **Failed attempt:** The leader sent entries to A while B accepted none. That ended the hang, and the second run then lost acknowledged segments with healthy replicas.
- **Rejected:** A promise in B's memory, which its restart forgets. Receipts, which reveal that loss only if their holder is reachable; waiting for one is no unaided restart.
- **Test:** `DegradedDiskTest.shouldIncludeAReturnedReplicaBesideAHungFollower` is expected to fail;
  `shouldNameTheHungDiskThatDelaysAnInclusion` passes. `shouldLoseNothingIfTheSurvivorsRestartAfterAHungInclusion` is the second run.
- **Cost:** A replica whose fsync has run for 3 s fails `/healthz`.
