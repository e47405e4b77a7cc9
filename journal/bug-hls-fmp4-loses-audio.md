# Fragmented MP4 was published mute

- **Found by:** The independent test of ingest.
- **Symptom:** HLS with fMP4 segments was silent, or 5.5 s out of step.
- **Cause:** Without seeking, ffmpeg returns a fragment's pictures before its sound, which then missed the wait of 0.5 s.
- **Fix:** `FragmentTracker` measures the fragments. Silence replaces audio only a fragment plus 0.5 s behind the video, and only if the source itself has
  paused since. A timeout in real time alone was rejected: a slowly downloaded fragment looks like absent audio.
- **Test:** `TransportTest`, `SynchroniserTest.fragmentsKeepTheirSoundAndBoundTheDelayOfAbsentAudio`.
- **Cost:** If an MP4 source's audio stops, video waits one fragment longer; 10 s in HLS that has had no audio yet. A pulled fragment that is longer than all
  before it and also arrives slowly can lose the start of its sound.
- **Still open:** That last case is `SynchroniserTest.keepsTheSoundOfALongerFragmentThatArrivesSlowly`, expected to fail.
