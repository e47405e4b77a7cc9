# Back closed the page in an app that targets Android 16

- **Found by:** The review of a869f147, item 20.
- **Symptom:** By the code: Back left the activity instead of full screen or a replay.
- **Cause:** Android 16 no longer calls `onBackPressed` in such an app.
- **Fix:** From API 33, the activity registers an `OnBackInvokedCallback`. The manifest's opt-out was rejected, because sources disagree on whether Android 16 honours it.
- **Cost:** One class is exempt from the check for API 26.
- **Test:** `AppTest.predictiveBackLeavesTheReplayAndThenThePage`, on Robolectric's Android 15 with predictive back enabled.
