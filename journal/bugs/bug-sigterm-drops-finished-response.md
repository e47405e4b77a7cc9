# SIGTERM dropped the response of a finished request

- **Found by:** An independent test during the fixes.
- **Symptom:** 2 of 10 uploads were stored, but their connections closed.
- **Cause:** The server stopped when the last handler returned, before the write.
- **Fix:** `HttpService.close` waits up to 2 s for open exchanges.
- **Test:** `HttpServiceTest.shouldWriteAPendingResponseBeforeItCloses`.
- **Cost:** A stop takes up to 2 s longer if a client reads nothing.
