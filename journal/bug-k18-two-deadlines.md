# A segment can get two signed deadlines

- **Found by:** The independent check of recorded histories.
- **Symptom:** Twice in one record, the origin listed a later deadline than it had acknowledged. The content was the same.
- **Cause:** The leader chooses the deadline after the commit, and publishes it before it is durable.
- **Fix:** None; see below.
- **Test:** `TimelineTest.shouldKeepOneDeadlineIfAllReplicasCrashJustAfterAPublication`, expected to fail.
- **Cost:** None.

## Why it stays

The origin promises each segment the whole playout delay from its publication, and its signed timelines rely on that. No protocol can promise
a single deadline as well. Sending the manifest and making its deadline durable are separate steps, and the replicas can crash between them:

- If the manifest leaves first, the disks are the same whether it left or not. In case it did not, the next leader must give the whole delay. If it did, that is a second deadline.
- If the deadline is durable first, the disks again do not show whether the manifest left. In case it did, the next leader must keep the deadline. If it did not,
  the segment is first published with less than the delay, or after its deadline. Every segment would also lose a commit's duration of its delay.

Edges and publishers cannot settle it: the one that holds the manifest may be unreachable, and waiting for all of them would let any one stop the match.
The origin keeps the first order. The second deadline is always the later one, for the same hashes.
