# Leads about phones that were no bugs

| Lead | Result | Test |
|---|---|---|
| A request past the end of an ended, listed stream gets no callback. | Its camera or a spool may still fill those numbers. The request is answered then, or fails when the stream leaves. | `RequestBindingTest.shouldAnswerRequestPastTheEndOnceTheCameraReturnsOrTheStreamLeaves` |
| A clip above the 40 MiB that a full disk leaves never plays. | It is delivered whole. What the store dropped is fetched again when it is due, so it can stall. | `RequestBindingTest.shouldDeliverClipThatExceedsWhatAFailingStoreKeeps` |
| The cache's lock may not exclude another process. | It does, also after a refusal in the same process. | `DiskContentStoreTest.storeOfAnotherProcessIsRefusedUntilTheFirstCloses` |
