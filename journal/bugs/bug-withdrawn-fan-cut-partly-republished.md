# A fan's cut published the end of a withdrawn one

- **Found by:** The independent check of recorded histories.
- **Symptom:** Its first second was the withdrawn picture.
- **Cause:** The overlap was tested from the 10 s mark, but the clip plays from the key frame before it.
- **Fix:** The test covers all that plays.
- **Test:** `ReplayEditingTest.shouldRefuseAFansCutWhoseKeyFrameLiesInAWithdrawnMoment`.
- **Cost:** Not measured.
