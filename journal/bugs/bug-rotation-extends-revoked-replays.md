# `rotate-key` extended a revoked phone's replays

- **Found by:** The independent test of the core, in the code; reproduced in virtual time.
- **Symptom:** A revoked phone without a tower link or live video still played a replay 60 s after the revocation, if a rotation came 24 s after it.
- **Cause:** When the old signing key became void, the phone forgot the expiry of its content key, because a forged record may have caused it. The next timeline started the 30 s again.
- **Fix:** The expiry stays until a timeline or a grant shows that the phone holds the newest key.
- **Test:** `TicketAccessTest.shouldStopReplaysOfRevokedTicketWithin60sDespiteASigningKeyRotation`, which failed before.
