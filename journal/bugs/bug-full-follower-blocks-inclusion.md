# A full follower blocked an excluded replica's return

- **Found by:** The independent test of the origin, on real processes.
- **Symptom:** All three replicas ran, two had space, and nothing was published.
- **Cause:** The inclusion waited behind a segment that the full follower refused. A leader under 4 MiB proposed none,
  and a full follower prevented any exclusion.
- **Fix:** See [the blocked log](bug-full-followers-block-log.md). Exclusions and inclusions are stored down to 64 KiB
  of free space. A full follower agrees to an exclusion if its log is current.
- **Rejected:** Letting any full follower agree. One that lagged could not store the exclusion, which then blocked the
  returning replica (`shouldNotExcludeAReplicaBesideAFullFollowerThatLags`).
- **Test:** `DegradedDiskTest.shouldIncludeAReturnedReplicaBesideAFullFollower`,
  `shouldIncludeAReturnedReplicaBesideAFullLeader` and `shouldExcludeALostReplicaBesideAFullFollower`.
- **Cost:** None known; not measured.
