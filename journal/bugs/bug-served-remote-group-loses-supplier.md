# A remote group loses its supplier once it is served

- **Found by:** `WalkingTest`, after other changes had shifted its timing.
- **Symptom:** Two phones that had walked away played three segments whole, and then only key layers until a new supplier started.
- **Cause:** A phone reported itself as remote only while it heard control frames. A group that lacks nothing sends few.
- **Fix:** A remote phone stays remote until heads cover it.
- **Test:** `WalkingTest.shouldReplaceHeadsThatLeaveTogetherAndHearEachOther`.
- **Cost:** Two remote phones that have parted can keep one copy from the tower.
