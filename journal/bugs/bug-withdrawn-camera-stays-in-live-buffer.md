# A withdrawn camera stayed in the live buffer

**Found by** the independent test of the client library. A phone that was out of contact during the withdrawal still served the video 30 s later.

**Cause.** The player discarded only streams that it saw as stopped.

**Fix.** The player and the cache discard every stream that leaves the directory.

**Test.** `FanServerTest.dropsVideoOfCameraThatLeftTheDirectory`.

**Cost.** Not measured.
