# Marked points and a typed title were discarded

Found by the independent test of the pages, in Chromium on the demo.

**Cause.** The points lived only in sliders, which each window resets. A finished upload always emptied the title field.

**Fix.** The editor remembers the marked points, and an upload removes only its own title.

**Test.** `ReplayEditorTest.keepsMarkedPointsAcrossAVisitToAnEarlierMinute`, `DialogPageTest.keepsTitleThatIsTypedDuringUpload`. The cost was not measured.

**Incomplete at first.** The independent test of that fix lost the points on a match that ends between two seconds: the editor read its position back from a slider with steps of 1 s.
It now keeps the exact position, and the slider's last step is the end of the match. `ReplayEditorTest.keepsMarkedPointsIfTheMatchEndsBetweenSeconds` failed before.
