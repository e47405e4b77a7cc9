# Duplicating the fan page's tab ended its camera

- **Found by:** The independent test of the clients, at a869f147, by reading.
- **Cause:** The duplicate copies the session storage, and took the feed's path for that of a crashed page.
- **Fix:** The tab that runs a feed holds a Web Lock, and a new page ends the feed only if it gets that lock.
- **Test:** `DialogPageTest.keepsTheCameraWhenItsTabIsDuplicated`.
- **Cost:** The live camera needs a browser with Web Locks, such as Safari 16.
