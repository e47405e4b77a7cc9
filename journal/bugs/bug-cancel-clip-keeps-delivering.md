# A cancelled clip kept arriving

**Found by** the independent test of the client library. Up to 46 segments followed `cancelClip`.

**Cause.** Only the protocol thread discarded them, while the listener thread went on.

**Fix.** The caller's thread discards them, and the queue drops further ones until the protocol thread has applied the cancellation.

**Test.** `RunningClientTest.cancellationDiscardsSegmentsBeforeTheProtocolThreadSeesIt`.

**Cost.** Not measured.
