# The body's charset decided how a query was read

- **Found by:** An independent test of the clients.
- **Symptom:** With `charset=binary`, an upload lost its name and title, and a feed's repeated piece was saved twice. An undecodable parameter counted as absent.
- **Cause:** Javalin decodes the query with the body's charset, and omits what fails.
- **Fix:** All routes decode it as UTF-8 with Jetty, and answer 400 if that fails.
- **Test:** `QueryEncodingTest`, which failed before.
- **Cost:** None.
