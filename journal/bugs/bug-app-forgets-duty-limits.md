# A restarted app forgot the fan's duty limits

**Found by** the independent test of the client library. It was read in the code: the defaults held until the page opened.

**Cause.** Only the page stored the limits.

**Fix.** The app saves them, and applies them before it requests its networks.

**Test.** `AppTest.restartUsesTheSavedLinkAndPortDespiteALaterInvalidLink`.

**Cost.** Not measured.
