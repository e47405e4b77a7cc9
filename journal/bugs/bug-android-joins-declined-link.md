# Android could join a link that the fan had not confirmed

- **Found by:** The review of a869f147, item 11.
- **Symptom:** By the code: a link that arrived during another link's dialog or permission prompt was joined and saved as confirmed.
- **Cause:** The permission's result read the link from the current intent.
- **Fix:** The activity keeps the accepted link, also in its saved state, and dismisses an earlier dialog.
- **Cost:** None.
- **Test:** `AppTest.joinsTheAcceptedLinkIfAnotherArrivesDuringThePermissionPrompt`.
