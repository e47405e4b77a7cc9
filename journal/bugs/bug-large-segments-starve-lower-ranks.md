# Large segments starved the lower ranks

- **Found by:** The independent review of the publisher's fixes.
- **Symptom:** With fsyncs of 40 ms and no overload, the fourth camera saved nothing. No release had this.
- **Cause:** The [fix for ranks](bug-overload-ignores-stream-rank.md) counted any full window as a delay, and one segment of 2 MiB fills it.
- **Fix:** A stream counts as delayed only once a segment has waited for longer than its own duration.
- **Test:** `StreamPriorityTest.shouldNotCountPunctualSegmentsThatFillTheWindowAsOverload`.
- **Cost:** Not measured.
