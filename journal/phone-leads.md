# Leads about phones

## Leads that were no bugs

| Lead | Result | Test |
|---|---|---|
| A request past the end of an ended, listed stream gets no callback. | Its camera or a spool may still fill those numbers. The request is answered then, or fails when the stream leaves. | `RequestBindingTest.shouldAnswerRequestPastTheEndOnceTheCameraReturnsOrTheStreamLeaves` |
| A clip above the 40 MiB that a full disk leaves never plays. | It is delivered whole. What the store dropped is fetched again when it is due, so it can stall. | `RequestBindingTest.shouldDeliverClipThatExceedsWhatAFailingStoreKeeps` |
| The cache's lock may not exclude another process. | It does, also after a refusal in the same process. | `DiskContentStoreTest.storeOfAnotherProcessIsRefusedUntilTheFirstCloses` |

## Leads that were bugs

| Lead | Fix | Test |
|---|---|---|
| A restarting edge answers a lookup with a withdrawn clip's old entry. | It applies the catalogue's pages [only with the last](bugs/bug-rotate-key-replay-storm.md). | `EdgeReplayTest.shouldRenewTheCatalogueWithoutAReplayOrAGapInTheTimeline` |
| Timed requests hold all of an edge's fetch slots. | [Fixed](bugs/bug-unanswered-fetches-hold-slots.md) | `EnrolmentTest` |
| A phone without a tower link never gets some catalogue entries. | It [asks for the newest first](bugs/bug-resumed-phone-delivers-withdrawn-clip.md), then for all that are missing. | `CatalogueGapTest.shouldFetchMissedEntriesByRadioBeforePlayingClip` |
| It needs 30 s to play after 255 rotations, and no head proves a gap to it. | Fixed: [rotations](bugs/bug-slow-rotation-chain.md), [gap](bugs/bug-gap-unproven-after-rotation.md) | `RadioRotationTest` |
| A phone's clock accepts replies from edges that it has not selected. | Only a stale edge has another time. Its reply now counts only if it is selected, and never moves the clock back. | `StaleServerTest.shouldKeepMatchAndTimeAgainstStaleEdge` |
| A restarted Android service ignores the duty limits. | [Fixed](bugs/bug-app-forgets-duty-limits.md) | `AppTest` |
| One request queues over 1 GB behind a slow listener. | Downloads [pause at 64 MiB](bugs/bug-request-dropped-at-pending-limit.md). | `ListenerQueueTest.stalledListenerBlocksNewRequestsButLosesNoRequestedSegment`, `RequestBindingTest` |
| The proxy's writes have no timeout. | [Fixed](bugs/bug-proxy-completes-aborted-upload.md) | `OriginProxyTest.writeToOriginThatStopsReadingTimesOut` |
