# A replay's manifest made a phone skip future segments

- **Found by:** The independent test of a cluster's history.
- **Symptom:** After a change to shorter segments, a phone that got an old manifest before its first timeline skipped numbers that were not yet captured. It then played nothing for up to minutes.
- **Cause:** It built its schedule from that manifest's number and time, but with the directory's current segment duration.
- **Fix:** Only a manifest that was published after the directory stands in for the first timeline, with the longer of both durations.
- **Test:** `FormatChangeTest.shouldSkipNoFutureNumberByTheManifestOfAnEarlierFormat`, which failed before.
- **Cost:** A phone that holds only an older manifest skips nothing until it gets a timeline or a newer manifest.
