# Overload delayed the top stream as much as the last

- **Found by:** The independent test of the origin.
- **Symptom:** Two streams of 4 Mbit/s on links of 6 Mbit/s saved 136 and 135 of 200 segments.
- **Cause:** Ranks applied only at 8 MiB in flight, which up to three publishers never reach.
- **Fix:** `CommitScheduler` counts a stream as delayed if its publisher's window stays full, or a commit takes 0.7 s more than its syncs. The streams below it then share one segment in flight, and their limit grows by 250 kB per second. A fixed smaller limit would slow them on disks that have only a high latency. The new test's publishers happened to draw equal tokens, which corrupted the log: a commit is now matched to its session by segment id.
- **Test:** `StreamPriorityTest`.
- **Cost:** Lower ranks catch up more slowly after a higher one was delayed. In the same test, the streams now save 200 and 76.
