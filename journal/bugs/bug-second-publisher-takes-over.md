# An election gave a stream to its standby

- **Found by:** The independent test of the origin.
- **Symptom:** After a kill of the leader, the second publisher took the stream, and its whole spool was signed as live video.
- **Cause:** Only the leader's memory named the publisher, its own pauses counted as the publisher's silence, and nothing compared capture times.
- **Fix:** Each saved segment names its publisher, for which a new leader reserves the stream for 1 s. Silence counts only while the leader serves. Another publisher's segments that precede the last saved one are discarded, also while it waits, so a standby's spool stays short. Fans' feeds are exempt, because their successive hosts hold different video.
- **Test:** `StreamOwnershipTest.shouldKeepThePublisherThroughAFaultOfTheOrigin`, `shouldContinueWithOnlyTheStandbysNewerVideo`.
- **Cost:** 8 bytes per segment in the log. A publisher that restarts during an election waits up to 1 s more. An old spool can no longer be appended after newer video. A publisher that has saved nothing yet has no reservation.
