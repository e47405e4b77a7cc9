# A second camera's spool cleared the count of withheld segments

- **Found by:** An independent test of the operator's tools.
- **Symptom:** With two containers that both use `/data`, `status` no longer named 10 withheld segments. `spool forget` also exited with 0 for a mistyped location.
- **Cause:** The origin kept one count per `HOST:PATH`.
- **Fix:** It keeps one per stream and location. `spool forget` clears all at its location, and with `admin.token` fails if `status` lists none.
- **Test:** `WithheldVideoTest.shouldKeepTheCountIfAnotherStreamHasASpoolAtTheSameLocation`, `SpoolCommandTest`.
- **Cost:** Two publishers of one stream at one `HOST:PATH` still share a count.
