# Duplicated video and replays kept an edge's link congested

**Found by** the independent test with recorded histories. After a cut of 3 s on a link with twice the stream's bitrate, phones skipped video for 40 s or more, and after the first fix for up to 20 s.

**Cause.** Replies queued behind video, so the edge also subscribed through the followers, and the leader sent all video on each path. The leader also took each delayed position for a loss, and replayed the manifests since then on every path, up to 20 times a second.

**Fix.** The subscription names the path that last answered, and only that one carries generations. It asks for a replay only after a gap, or 200 ms without records. Asking only after a gap delayed the change of path by one timeline, which `TimelineTest` refused.

**Test.** `FeedPathTest`. With real processes (2 Mbit/s, 200 ms segments, three cuts each), the last skip came 3.5, 5.2 and 0.1 s after the link returned before the second fix, and 1.5, 2.2 and 2.9 s after it. The 20 s were not reproduced. Draining the backlog alone takes 3 s.

**Cost.** After a change of path, generations start with the next heartbeat, up to 50 ms later; the edge fetches those that it missed.
