# A multicast group could not back up another kind of input

- **Found by:** The independent test a869-cameras.
- **Symptom:** `--multicast` was refused for an SRT primary, and required for its backup.
- **Cause:** The option was passed to the primary whatever its URL.
- **Fix:** It applies to each input that is a group, and needs at least one.
- **Test:** `CameraOptionsTest.shouldAcceptMulticastIfOnlyABackupIsAGroup`.
- **Cost:** None.
