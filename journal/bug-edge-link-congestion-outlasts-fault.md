# Duplicated video kept an edge's link congested

**Found by** the independent test with recorded histories. After a cut of 3 s on a link with twice the stream's bitrate, phones skipped video for 40 s or more.

**Cause.** Replies queued behind video, so the edge also subscribed through the followers, and the leader sent all video on each path.

**Fix.** The subscription names the path that last answered, and only that one carries generations.

**Test.** `FeedPathTest`.

**Cost.** After a change of path, generations start with the next heartbeat, up to 50 ms later; the edge fetches those that it missed.
