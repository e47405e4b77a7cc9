# The ffmpeg of a killed `publish` kept its port

- **Found by:** The independent audit of clients.
- **Symptom:** After SIGKILL, the restarted listener got "Address already in use" until the orphan had taken one camera connection.
- **Cause:** A waiting ffmpeg writes nothing, so it never notices its closed pipes.
- **Fix:** A shell waits for the end of a pipe from the JVM, and then kills the decoder of a live source.
- **Rejected:** `PR_SET_PDEATHSIG`, which fires when the starting thread ends.
- **Test:** `LiveSourceTest.freesTheListenersPortAfterItsProcessIsKilled`.
- **Cost:** One idle shell per live source.
