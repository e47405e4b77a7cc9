# A seek showed an old frame under the new time

Found by the independent test of the pages, in Chromium on the demo.

**Cause.** The page marked loading only before the first picture.

**Fix.** It marks any wait of 300 ms for the video at the playhead.

**Test.** `ReplayPageTest.marksASeekToMissingVideoAsLoading`. The cost was not measured.
