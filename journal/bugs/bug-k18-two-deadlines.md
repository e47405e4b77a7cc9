# A segment could get two signed deadlines

- **Found by:** The independent check of recorded histories. Later tests showed it after the re-election of a killed leader, and after a partition.
- **Symptom:** The origin listed a later deadline than it had acknowledged. The content was the same.
- **Cause:** The leader chose the deadline after the commit, published and acknowledged it at once, and logged it up to 250 ms later. The next leader asked nobody.
- **Fix:** The deadline's entry is written before the manifest leaves. Pings and their answers carry unrecorded deadlines, and an edge that hears no leader reports its latest 128.
  The acknowledgement waits until the entry is committed, or is on the leader's disk while a follower has answered a later ping. [Listings](bug-follower-lists-wrong-deadline.md) wait too.
- **Failed attempt:** Acknowledging only after that commit. On an overloaded link the entry waits behind all queued video: 4 segments were acknowledged where `OriginFaultTest` requires 6.
- **Test:** `TimelineTest.shouldKeepOneDeadlineIfAllReplicasCrashJustAfterAPublication`, `shouldReportOneDeadlineIfAllReplicasFailAtAnyStepOfACommit`, `shouldKeepADeadlineThatOnlyAnEdgeHasReceived`.
- **Cost:** An acknowledgement takes one more commit; publication does not. Up to one more log entry per segment, which the log's limit does not count, so its preallocated array doubles.

## What remained

[A later design](../one-deadline-per-segment.md) replaced this fix, and closed the following gap.

If only edges received the first deadline, and the next leader hears none of them, it signs a second. That one is later, for the same hashes.
`TimelineTest.shouldKeepADeadlineThatOnlyACrashedEdgeHasReceived` showed it.

The origin promises each segment the whole playout delay from its publication, and its signed timelines rely on that. No protocol can promise
a single deadline as well. Sending the manifest and making its deadline durable are separate steps, and the replicas can crash between them:

- If the manifest leaves first, the disks are the same whether it left or not. In case it did not, the next leader must give the whole delay. If it did, that is a second deadline.
- If the deadline is durable first, or follows from committed data, the disks again do not show whether the manifest left. In case it did, the next leader must keep the deadline. If it did not,
  the segment is first published with less than the delay, or after its deadline. More latency does not help, because an outage can outlast any margin.

Waiting for every edge's answer would settle it, but let any one of them stop the match.
