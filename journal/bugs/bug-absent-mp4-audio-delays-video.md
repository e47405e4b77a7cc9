# Absent MP4 audio delayed video by a fragment

- **Found by:** The comparison of the ingest fixes with 1b9a51d0.
- **Symptom:** After the audio of a fragmented MP4 source stopped, video ran a fragment and 0.5 s late.
- **Cause:** The [fix for mute fragments](bug-hls-fmp4-loses-audio.md) could not tell whether the arriving fragment had sound.
- **Fix:** It now counts the fragment's track headers. With 1 s fragments over TCP, segments were saved 1.07 s after their end with sound, and 1.44 s without.
- **Test:** `SynchroniserTest.fragmentsWithoutSoundAreDelayedByAtMostHalfASecond`.
- **Still open:** If each track has its own fragments, nothing announces the sound, and absent sound delays video by 1.6 s with 1 s fragments. So it does in the first two
  fragments of a source that has had no sound yet. `SourceRecoveryTest.publishesAFragmentWhoseSeparateSoundIsAbsent` is expected to fail.
- **Failed attempt:** A timeout of 0.2 s after a complete fragment of pictures kept the delay under 0.5 s. The independent verification paused the connection there for 0.6 s,
  which muted 1.8 s, so it was undone.
- **Why no fix exists:** Until the next fragment arrives, a source without sound and a paused connection have delivered the same bytes. To publish the pictures within 0.5 s
  is to publish them without the sound that may still come.
