# Long MP4 fragments disconnected a healthy source

- **Found by:** The independent review of the ingest fixes.
- **Symptom:** With 5 s fragments over TCP, 150 of 600 frames were saved. Over HTTP, it took a first fragment that was shorter than the later ones.
- **Cause:** The socket's read timeout was set before the format was known, and the decoder's timeout grew only by the first fragment.
- **Fix:** The decoder alone detects a stall. It allows for the longest fragment so far, and for 15 s until three fragments are alike.
- **Test:** `SourceRecoveryTest.waitsForTheNextLongFragmentOverTcp`, `FragmentTrackerTest`. The former replaces a test that could only have passed after 31 s.
- **Cost:** A silent MP4 source with uneven fragments is reconnected after 18 s instead of 3. A connection that sends nothing occupies a TCP or SRT listener as long.
