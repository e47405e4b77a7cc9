# "Last 10 seconds" waited 30 s for a hanging origin

Found by the independent test of the pages, in Chromium on the demo.

**Cause.** After a camera switch the page awaited the cut without a timeout.

**Fix.** It plays the phone's copy after 3 s.

**Test.** `ReplayPageTest.playsThePhonesOwnCopyWhileTheOriginHangs`. The cost was not measured.
