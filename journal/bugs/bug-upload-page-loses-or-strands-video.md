# The pages lost, withdrew or stranded an upload

- **Found by:** An independent test of the pages at a869f147. A reload during the reduction lost the video; a stale Reject withdrew a published one; a withdrawn one had no Delete button.
- **Cause:** The page stored the file only after reducing it. Reject and Withdraw sent the same request. The list closed a withdrawn upload, whose video the origin keeps.
- **Fix:** The page stores the original first, and two tabs send the first reduction that either stores. `POST clips/NAME/reject` gets 409 after an approval. A withdrawn upload stays listed.
- **Cost:** The browser's storage holds the original during the reduction.
- **Test:** `UploadPageTest.continuesAfterAReloadDuringTheReduction`, `showsTheDecisionInTheOpenSheetAndUntilItIsDismissed`, `DashboardActionTest.staleRejectDoesNotWithdrawAClipThatAnotherModeratorApproved`.
