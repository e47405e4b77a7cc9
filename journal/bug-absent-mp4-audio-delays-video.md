# Absent MP4 audio delayed video by a fragment

- **Found by:** The comparison of the ingest fixes with 1b9a51d0.
- **Symptom:** After the audio of a fragmented MP4 source stopped, video ran a fragment and 0.5 s late.
- **Cause:** The [fix for mute fragments](bug-hls-fmp4-loses-audio.md) could not tell whether the arriving fragment had sound.
- **Fix:** It now counts the fragment's track headers. With 1 s fragments over TCP, segments were saved 1.07 s after their end with sound, and 1.44 s without.
- **Test:** `SynchroniserTest.fragmentsWithoutSoundAreDelayedByAtMostHalfASecond`.
- **Cost:** If each track has its own fragments, nothing announces the sound, so the longer delay remains; a shorter one would lose sound. It also applies to the first two
  fragments of a source that has had no sound yet.
