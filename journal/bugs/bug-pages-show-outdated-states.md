# The pages showed outdated states

- **Found by:** The test of the pages (P11, P12, P15).
- **Symptom:** The Capacity bar kept its values under "No data", the replay editor covered the sign-in form of a removed editor, and fans read "this camera" when all were stopped.
- **Cause:** The failure path cleared neither the bar nor the dialogs.
- **Fix:** It clears both, and the fan page has a notice for all cameras.
- **Cost:** None.
- **Test:** `DashboardHealthTest.removesTheFiguresWhileItsOwnServerHangs`, `DashboardOperatorTest.closesTheEditorOfARemovedAccount`, `LivePageTest.switchesCameraAndClearsStoppedStream`.
