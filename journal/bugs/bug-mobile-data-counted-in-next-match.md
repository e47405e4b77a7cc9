# Mobile data was counted in the wrong match

- **Found by:** An independent tester, as a lead; reproduced in virtual time.
- **Symptom:** A phone that ran through `match new` saved its old count under the new match, so it downloaded no video there, even after a restart. A restore instead dropped the count of earlier processes.
- **Cause:** Only the [saved count](bug-mobile-data-count-resets.md) was tied to a match, and a phone could not tell a restore from a new match.
- **Fix:** A restore keeps the upper half of the directory's match id. The whole count starts again when that half changes.
- **Test:** `TowerBudgetTest.shouldCountMobileDataAcrossARestoreButNotIntoTheNextMatch`, which failed before.
- **Cost:** Two restores of one match differ by 32 random bits instead of 63.
