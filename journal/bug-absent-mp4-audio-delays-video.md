# Absent MP4 audio delayed video by a fragment

- **Found by:** The comparison of the ingest fixes with 1b9a51d0.
- **Symptom:** After the audio of a fragmented MP4 source stopped, video ran a fragment and 0.5 s late.
- **Cause:** The [fix for mute fragments](bug-hls-fmp4-loses-audio.md) could not tell whether the arriving fragment had sound.
- **Fix:** It now counts the fragment's track headers. With 1 s fragments over TCP, segments were saved 1.07 s after their end with sound, and 1.44 s without.
- **Separate fragments:** If each track has its own, nothing announces the sound. It now counts as absent if a complete fragment of pictures is followed by 0.2 s more
  silence of the source than ever preceded its sound. With fragments of 0.2 to 2 s over TCP, on ffmpeg 5.1 and 9, absent sound delayed video by less than 0.5 s; with 1 s fragments it was 1.6 s before.
  Stalls of 0.9 s within a fragment of either track lost no sound.
- **Test:** `SynchroniserTest.fragmentsWithoutSoundAreDelayedByAtMostHalfASecond`, `SourceRecoveryTest.publishesAFragmentWhoseSeparateSoundIsAbsent`, `FragmentTrackerTest`.
- **Cost:** A first stall exactly between the two tracks' fragments mutes that fragment; no receiver can tell it from absent sound. Fans' feeds therefore keep the longer wait,
  as do a source's first two fragments and one that is shorter than its predecessor.
