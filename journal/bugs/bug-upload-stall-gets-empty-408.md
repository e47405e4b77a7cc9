# A stalled upload got an empty 408

- **Found by:** The independent test of clients.
- **Symptom:** After 30 idle seconds, the answer had no JSON body.
- **Cause:** Jetty's timeout never reached the API's error handlers.
- **Fix:** The route converts it. The limit is documented; it stays, because a lost connection would otherwise block its ticket for 15 minutes.
- **Test:** `UploadTimeoutTest`.
- **Cost:** Not measured.
