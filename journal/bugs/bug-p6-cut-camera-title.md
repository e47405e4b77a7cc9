# A camera's title was cut silently

Found by the independent test of the pages, in Chromium on the demo.

**Cause.** The field counts characters, and the directory holds 48 bytes.

**Fix.** The page refuses the title, keeps it, and says how many characters are too many.

**Test.** `DialogPageTest.refusesACameraTitleThatWouldBeCut`. The cost was not measured.
