# One command could stop each leader in turn

- **Found by:** The review of a869f147.
- **Symptom:** Any exception in planning, other than a refusal, stopped the leader, and the follower repeated the command on its successor. Conversely, an exception while pushing a segment told the publisher to discard it.
- **Cause:** `CommandService` caught too little, and `IngestService` too much. A refusal of over 255 bytes could not be encoded either.
- **Fix:** Such a command gets 503, a failed maintenance change is tried again after 1 s, and disk errors still stop the replica. Only the validation of a chunk discards it.
- **Test:** `InternalFailureTest.shouldRefuseOnlyTheCommandThatCannotBeEncoded`, `shouldKeepASegmentWhosePushFails`.
- **Cost:** None.
