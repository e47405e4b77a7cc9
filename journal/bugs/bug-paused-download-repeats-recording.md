# A pause in a download repeated the recording

- **Found by:** The independent test of clients.
- **Symptom:** After 3 s without data, frames 1 to 273 were followed by 1 to 600. MP4 with its index at the end, on a server without ranges, was downloaded again without end.
- **Cause:** Every failure of a URL led to a new connection, and ffmpeg had no timeout after which to resume.
- **Fix:** A recording with a size and a duration waits for ffmpeg, which resumes after 68 s of silence. Any other failure ends `publish` with 2: at once if video was published, and otherwise at the fifth attempt.
- **Test:** `HttpRecordingTest.publishesAPausedDownloadOnce`, `failsInsteadOfRepeatingItselfAfterItsEncoderIsKilled`, `failsIfTheIndexIsBeyondReach`.
- **Cost:** The timeout is set before the format is known, so it has to outlast a live source's longest fragment.
