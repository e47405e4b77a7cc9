# A cut by numbers omitted its first segments

- **Found by:** The independent check of recorded histories.
- **Symptom:** 62.2 s for a request of 63 s.
- **Cause:** The limit was checked for `first`, not for its key frame.
- **Fix:** A selection that starts after `first` is refused.
- **Test:** `ReplayEditingTest.shouldRefuseARangeWhoseKeyFrameIsTooEarly`.
- **Cost:** Not measured.
