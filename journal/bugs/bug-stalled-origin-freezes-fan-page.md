# A stalled origin froze the fan page's live video

Found by the independent test of the clients, in Chromium. With the origin's API silent, eight thumbnails or six taps on "Last 10 seconds" froze the picture for 13 to 28 s,
while the phone played every segment.

**Cause.** Chromium opens six connections per host. Each forwarded request held one until the proxy's timeout, and the requests for video waited behind them.

**Fix.** The page sends cuts through one queue, and thumbnails and polls for decisions through another. With an upload and a feed, at most four connections wait for the origin.
A limit in the proxy would have had to refuse thumbnails of a healthy origin too.

**Test.** `ReplayPageTest.leavesConnectionsForVideoWhileThumbnailsAndCutsHang` saw nine concurrent requests before, and sees two.
The dashboard's thumbnails had the same fault, and now have a queue too (`DashboardActionTest.loadsOneThumbnailAtATime`).

**Cost.** Thumbnails from the origin load one at a time. Each open tab has its own queues.
