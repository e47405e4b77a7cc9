# `spool publish` deleted unsent video

- **Found by:** The independent test a869-operator.
- **Symptom:** Nine segments were discarded because their "predecessor was not saved".
- **Cause:** The older, withheld segments were sent first, so the unsent rest of a group of pictures no longer followed the last saved segment.
- **Fix:** That rest is sent first, unless it continues a withheld segment.
- **Test:** `WithheldVideoTest.shouldSaveTheUnsentRestOfAGroupOfPicturesWhenItReleasesOlderVideo`.
- **Cost:** None.
