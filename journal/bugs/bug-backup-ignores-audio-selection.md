# A backup published deselected sound

- **Found by:** The independent test a869-cameras.
- **Symptom:** While a backup played, its talkback was published despite `--audio-track` or `--audio-channels`.
- **Cause:** `CameraOptions` gave each backup the automatic selection.
- **Fix:** Every input gets the selection. A backup file that lacks the track or the channels plays in silence, like a live source.
- **Test:** `CameraOptionsTest.shouldApplyTheSelectionOfSoundToABackup`.
- **Cost:** A slate with stereo music is silent under `--audio-channels 3,4`.
