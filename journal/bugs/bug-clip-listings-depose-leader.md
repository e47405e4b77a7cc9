# Fans' listings deposed the leader

- **Found by:** The independent test a869-limits; the review of a869f147 suspected the other long tasks.
- **Symptom:** 400 fans who each read 500 moments once a second caused elections, and gaps of 2 s in live video.
- **Cause:** Each request built its whole page on the Raft thread, and Netty ran all queued requests before it polled its sockets. That thread also copied every moment's angles for each fan's cut, read whole files for fetches, and unlinked all files of a deletion at once.
- **Fix:** The loop polls between two requests, and a listing takes only a snapshot there. Cuts use an index of the clips' segments. Files are read in the background, and unlinked 16 at a time.
- **Test:** `NodeRunnerTest.shouldRunADueTimerAfterOneOfManyRequests`; `StorageLimitsTest.shouldAnswerAFetchAfterABackgroundRead`, `shouldAnswerAPeerAfterABackgroundRead`; `BlobCollectionTest.shouldSpreadTheDeletionOfManyFilesOverSeveralEvents`.
- **Cost:** Two changes of thread per file. The last files of a large deletion go shortly after its answer.
- **Measured:** With the leader on one core instead of four, the same load gave a869f147 one election and 2.9 s without a saved segment (one run), and the fix no election, and 1.6 and 0.9 s (two runs).
