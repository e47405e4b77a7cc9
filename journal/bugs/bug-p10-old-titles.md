# Old titles stayed after a rename

Found by the independent test of the pages, in Chromium on the demo.

**Cause.** A fan's camera is a stream and a clip, and only the stream was renamed. The fan's player copied a title once.

**Fix.** The origin renames both, and the player reads the title with each status.

**Test.** `DashboardActionTest.renamesAFansCameraUnderPublishedToo`, `ReplayPageTest.followsTheTitleOfAnOpenReplay`. The cost was not measured.
