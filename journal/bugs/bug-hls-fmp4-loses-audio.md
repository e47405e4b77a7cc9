# Fragmented MP4 was published mute

- **Found by:** The independent test of ingest.
- **Symptom:** HLS with fMP4 segments was silent, or 5.5 s out of step.
- **Cause:** Without seeking, ffmpeg returns a fragment's pictures before its sound, which then missed the wait of 0.5 s.
- **Fix:** ffmpeg's debug log reports each track of each fragment. From it, `FragmentTracker` knows whether the arriving fragment has sound. Video waits for
  that sound however long the fragment is, and only 0.4 s in a fragment without any.
- **Failed attempt:** The first fix guessed a fragment's end from pauses of the source. A longer fragment that arrived slowly lost its sound, and
  [absent audio delayed video](bug-absent-mp4-audio-delays-video.md).
- **Test:** `TransportTest`, `SynchroniserTest.fragmentsKeepTheirSoundAndBoundTheDelayOfAbsentAudio`, `keepsTheSoundOfALongerFragmentThatArrivesSlowly`.
- **Cost:** The decoder's log has a few more lines per frame.
