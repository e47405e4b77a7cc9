# A revoked phone without a tower link kept playing replays

- **Found by:** `promise-check/run match`, 127 s after the revocation.
- **Symptom:** Live video stopped, but earlier clips and segments were still delivered.
- **Cause:** Such a phone never gets a rejection, and its last content key opens all earlier video.
- **Fix:** A phone uses no key once a newer one is in use, or was announced 30 s ago, until it gets that one. The announcement follows a revocation within 25 s.
- **Review:** The fan server still served its open replays and its live buffer, also with a tower link. It now discards them at a rejection, and at the new `onKeyExpired`.
- **Test:** `TicketAccessTest.shouldStopReplaysOfRevokedTicketWithoutTowerLinkWithin60s` and `FanServerTest.revokedPhoneDiscardsItsCopiesOfVideo`, which failed before.
- **Cost:** A valid phone that cannot get the key loses its cached replays meanwhile. A phone that hears nothing, or a modified one, keeps the old key.
