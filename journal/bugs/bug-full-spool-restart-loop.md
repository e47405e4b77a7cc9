# A full spool stopped every later run

- **Found by:** The independent test of the origin.
- **Symptom:** After an outage had filled the spool's disk, each start exited before it sent anything.
- **Cause:** The first new chunk, or the end marker of the interrupted segment, needed space before any acknowledgement freed some.
- **Fix:** Below 1 MiB free, the publisher discards new video until a key frame fits again. The end marker exists only in memory. A publisher with no space and nothing to send stops probing, so a standby can take over.
- **Test:** `SpooledVideoTest.shouldSendAFullSpoolAndContinueAtAKeyFrame`, `shouldEndTheOpenSegmentWithoutAFreeByte`; `StreamOwnershipTest.shouldReplaceAPublisherThatCannotSpool`.
- **Cost:** One query of the free space per chunk. Not measured.
