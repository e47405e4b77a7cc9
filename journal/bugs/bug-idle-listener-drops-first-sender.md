# A listener that had waited for 15 s dropped its first sender

- **Symptom:** "sent no picture for 15.0 s", as soon as the camera connected.
- **Cause:** The first picture's timeout was set when the input opened, but the time since the decoder's start counted towards it.
- **Fix:** The timeout starts at the first byte, and [the decoder only after it](../decoder-restarts.md).
- **Test:** `IdleListenerTest`.
