# A recording at an HTTP URL lost its still periods

- **Found by:** The independent test of clients.
- **Symptom:** Of 16 s with a variable frame rate, 5 s were saved, with exit code 0. A file also lost a still period of over 85 s.
- **Cause:** Every URL got the rules of a live source, for which a gap between pictures is a jump. The queue of waiting sound was fixed.
- **Fix:** Each possible still period asks whether the source is a recording; without a size and a duration, that is one which has arrived at over twice real time. Repeated pictures are written in step with their sound, because an MP4 source's encoder queues only 8 s.
  An operator's recording grows its queue up to half of the heap, and then fails.
- **Failed attempt:** Repeating the last picture once the queue is full. The decoder holds the last pictures before a gap until the next ones arrive, and they then counted as a restart.
  Asking ffprobe for the size: the independent test of the fix showed that the second request interrupts a camera that serves one client.
  Keeping silent gaps of such a source too, which froze a live camera that starts with a backlog at its first timestamp jump.
- **Test:** `HttpRecordingTest.skipsASilentJumpOfASourceWithoutADuration`, `HttpRecordingTest.makesNoSecondRequestForAStillPeriod`, `HttpRecordingTest.keepsStillPeriodsWithTheirSound`, `keepsAStillPeriodWhoseSoundExceedsTheQueue`.
- **Cost:** A recording without a size and a duration may be a live source. It keeps only still periods with sound, at its start only of over 1.5 s, and only if it arrives that fast.
