# The share sheet hid the operator's decision

Found by the independent test of the pages, in Chromium on the demo.

**Cause.** The modal sheet covered the notice, and the page forgot an upload once it had shown the decision.

**Fix.** The sheet repeats the decision, which is stored until the fan dismisses it.

**Test.** `DialogPageTest.showsDecisionInOpenSheetAndUntilItIsDismissed`. The cost was not measured.
