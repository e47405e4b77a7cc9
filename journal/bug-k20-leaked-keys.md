# A leaked signing key outlived its rotation

- **Found by:** The review of the documents.
- **Symptom:** `signing.key` was valid again in the next match, phones keep a forged clip entry, and the manual had no remedy for a leaked TLS key.
- **Cause:** Each match starts from the pinned key. A phone cannot tell a forged entry from a true one under the same key.
- **Fix:** After a rotation, each later match begins with one. The manual describes replacing the authority. **Open:** the forged clip entry, which with a high sequence also blocks later entries.
- **Rejected:** Looking up every held clip after a rotation: 40,000 phones would ask the tower for up to 1,024 entries each, and phones without a tower link would lose all replays. A hash chain over the entries would avoid that, but changes the wire and the log. Neither was built.
- **Test:** `TicketCommandTest.shouldCarryOnlyTokenRevocationsAndTheKeysRetirementIntoLaterMatches`, `CarriedAccessTest`, `SignedStateTest.shouldDropAForgedClipEntryAfterARotation`.
- **Cost:** That rotation is one of the match's 255, and the old key is valid for its first 10 s.
