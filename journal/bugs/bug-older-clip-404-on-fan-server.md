# The fan server answered 404 for an older clip

**Found by** the independent test of the client library. After 70 later clips and a restart, a published clip was not found.

**Cause.** The server knew only the entries that were pushed to it.

**Fix.** It requests an unknown name, and waits for the entry.

**Test.** `FanServerTest.looksUpClipThatThePhoneDoesNotList`.

**Cost.** A name that does not exist gets its 404 after 6 s.
