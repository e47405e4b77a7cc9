# A live HLS segment lasted 2.9 s

**Found by** the independent test of the client library. A skip followed a segment that a failing camera had cut short.

**Cause.** The playlist predicted the next part's duration from the short one.

**Fix.** A part that does not fit starts a new HLS segment.

**Test.** `FanServerTest.keepsTargetDurationWhenSkipFollowsShortenedSegment`.

**Cost.** Not measured.
