# A moment ended with its stopped angle, or opened a partial one

- **Found by:** The test of the pages (P9, P10).
- **Symptom:** Stopping the playing angle's camera ended the whole moment. A tile could also say 0:05 of 10 s, and open the angle that lacked the goal.
- **Cause:** The page judged a moment by one angle: the playing one, or the one with a thumbnail.
- **Fix:** It continues in another playable angle, and starts with one of full length.
- **Cost:** A whole angle may have no thumbnail on this phone.
- **Test:** `MomentPageTest.opensAWholeAngleAndContinuesInAnotherWhenItsCameraIsStopped`.
