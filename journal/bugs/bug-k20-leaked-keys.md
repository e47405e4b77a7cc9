# A leaked signing key outlived its rotation

- **Found by:** The review of the documents; the forged manifests by the tests of this fix.
- **Symptom:** After `rotate-key`, a phone kept forged clip entries, which also hid true ones, and forged manifests, one of which silenced its live playout. `signing.key` was valid again in the next match, and later still for its first 10 s. The manual had no remedy for a leaked TLS key.
- **Cause:** A phone checked a record's key only on arrival. Each match starts from the pinned key.
- **Fix:** When a key becomes void, or a rotation proves forged, the phone discards the manifests and distrusts the entries under it, and restarts a cursor that is over 60 s ahead. Edges broadcast the newest 64 entries under the new key during the overlap, one per 20 ms. Each later match begins with a rotation that is dated 0 and has no overlap. The manual describes replacing the authority.
- **Review:** The first version kept a forged key epoch, which with [the expiry of content keys](bug-revoked-phone-keeps-replays.md) stopped all video for the match. The fan server did not look up a distrusted clip whose download was complete (`ClipDownloadsTest`).
- **Older clips without a tower link:** The fix made them unplayable, because one renewed entry from a neighbour does not prove that no later one withdraws it. Such a phone now fetches
  all entries from the newest downwards through the heads, eight at a time, and takes the first for each name. Heads had fetched dropped entries, but never kept them to answer.
  Test: `LeakedKeyTest.shouldPlayAnOlderClipWithoutTheTower`, which failed before, and two tests of hidden withdrawals. 86 entries take under 8 s in virtual time.
  Unrequested clips stay unlisted: relisting them would make every head of the venue fetch the whole catalogue.
  A broadcast of older entries cannot replace that, because one lost frame may hide a withdrawal. Pinned and recent official replays stay among the newest 64, the range that phones always promised to keep.
- **Rejected:** Looking up every held clip: 40,000 phones would ask the tower for up to 1,024 entries each. Keeping entries that came from an edge: a forged one may have displaced their withdrawal. A hash chain needs the same fallback, and changes the log.
- **Test:** `LeakedKeyTest`, `SignedStateTest.shouldDropAForgedClipEntryAfterARotation`, `CarriedAccessTest`, `TicketCommandTest.shouldCarryOnlyTokenRevocationsAndTheKeysRetirementIntoLaterMatches`.
- **Cost:** Older clips leave the list as on a restarted phone, and cached video needs its manifests again. The carried rotation is one of the match's 255. A phone that has reached no edge still trusts the pinned key.
