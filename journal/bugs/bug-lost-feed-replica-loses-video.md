# A lost replica took a feed's accepted video with it

- **Found by:** The review of the fix to a feed's end.
- **Symptom:** 16 s of video got 200, the replica stopped, and only the segments that it had already transcoded were saved.
- **Cause:** Only the transcoder held a piece until its segment was saved.
- **Fix:** A piece of an approved feed gets 200 once the host and one peer have synced it, with a checkpoint before which all video is saved or unapproved. The
  next host collects the copies of its peers, and transcodes them from the first unsaved segment before its own recording. A segment's token is its recording's id
  and its position, so the origin saves it once even if both hosts publish it. A host that is not current disconnects its publisher, which would otherwise keep the stream.
- **Rejected:** A sender that keeps and resends its pieces. It needs the same checkpoint and tokens, and would help no existing sender.
- **Also fixed:** The independent test of histories found that a resumption deleted the former host's spool while full disks deferred its segments. The new host now
  has the pieces. Copies first needed 256 MiB of free disk, which refused those pieces; an approved feed now needs 16.
- **Test:** `FeedDurabilityTest.shouldSaveAcceptedVideoOfALostReplica`, `shouldSaveOnlyTheApprovedVideoOfALostReplicaAtTheEndAndThenDeleteItsCopies`,
  `TransportTest.continuesAFeedFromItsStoredPieces`.
- **Cost:** A piece took 34 to 39 ms (median, three replicas on three shared cores). Two syncs, a request to each peer and a second read barrier per piece; up to 1 GiB of disk per recording on each replica.
