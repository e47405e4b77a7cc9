# Publishing equal points renamed the old replay, or failed

Found by the independent test of the pages, in Chromium on the demo.

**Cause.** Without a name, the origin derives one from the range.

**Fix.** The editor names each replay. A retry keeps the name, so it adds no duplicate.

**Test.** `ReplayEditorTest.publishesEqualPointsAsANewReplayAlsoAfterAWithdrawal`. The cost was not measured.
