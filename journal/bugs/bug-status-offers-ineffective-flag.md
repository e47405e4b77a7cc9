# `status` offered `--disk-is-current` where it cannot help

- **Found by:** The independent review of the storage fixes.
- **Symptom:** After the advised restart, nothing resumed.
- **Cause:** The other survivor had lost its log, and such a replica always waits for both peers.
- **Fix:** The flag is offered only beside an intact peer.
- **Test:** `LostReplicaTest.shouldNotOfferTheFlagBesideAReplicaThatLostData`.
- **Cost:** None known; not measured.
