# A cut within an old clip took 6 s

- **Found by:** The test of the phones' fixes.
- **Symptom:** `POST /api/cuts` answered after 6 s, and the clip's status was `unknown`.
- **Cause:** The phone ignores an entry below its synchronised range unless it answers a lookup, and the page's server waited for that entry.
- **Fix:** The phone looks up a saved cut's clip if it does not list it.
- **Cost:** One round trip, only for such a cut.
- **Test:** `FanCutTest.shouldListASavedCutsClipThatPrecedesTheSynchronisedEntries`.
