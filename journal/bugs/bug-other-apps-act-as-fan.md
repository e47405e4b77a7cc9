# Other apps could act as the fan

- **Found by:** The review of a869f147.
- **Symptom:** Any app on the phone could watch, upload and delete under the ticket, through the page's loopback port.
- **Cause:** The server checked only a browser's headers.
- **Fix:** The Android library gives the server a random token per process. The web view's URL carries it once, and a cookie after that. A stored token was rejected: an app that binds the port between two runs could capture and reuse it.
- **Cost:** The club's app must not disable the web view's cookies.
- **Test:** `AppTest.refusesOtherAppsOnThePagesPort`, `ReplayPageTest.playsBehindAnAccessTokenOnlyFromTheUrlThatHasIt`.
