# A fan's cut returned other video

- **Found by:** An independent test during the fixes.
- **Symptom:** 600 ms from after a change of format, instead of the 10 s before it.
- **Cause:** The end was rounded up to a whole second, into the next format.
- **Fix:** Rounding stops at the format's end.
- **Test:** `ReplayEditingTest.shouldEndAFansCutBeforeAChangeOfFormat`.
- **Cost:** Not measured.
