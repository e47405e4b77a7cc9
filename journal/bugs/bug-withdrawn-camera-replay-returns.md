# An instant replay outlived its camera's withdrawal

**Found by** the independent test of the client library. "Last 10 seconds" stayed playable.

**Cause.** The player refused it only while the directory listed the camera as stopped, and a withdrawn one leaves at once.

**Fix.** An instant replay plays only while its stream is listed, running and of the same match.

**Test.** `FanServerTest.dropsVideoOfCameraThatLeftTheDirectory`.

**Cost.** The instant replays of a camera that ended normally also go when it leaves the directory.
