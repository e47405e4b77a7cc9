# "Your live video ended" stayed during the next one

Found by the independent test of the pages, in Chromium on the demo.

**Cause.** Only the fan could remove the notice.

**Fix.** A new camera removes it.

**Test.** `DialogPageTest.removesTheEndOfThePreviousCameraWhenTheNextOneStarts`. The cost was not measured.
