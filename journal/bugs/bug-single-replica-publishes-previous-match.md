# A single replica published the previous match's video

- **Found by:** The independent test of the operator's tools, at a869f147.
- **Symptom:** A spool that had never reached the origin and missed `match new` was saved into the next match.
- **Cause:** `match new` left its marker only if peers could copy the old match, but the admission of spools reads it too.
- **Fix:** Every replica gets the marker.
- **Test:** `MatchCommandTest.shouldBackUpReplaceAndRestoreAMatchBehindASymbolicLink`.
