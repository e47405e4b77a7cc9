# A backup hid a dead camera

- **Found by:** The review of known limits.
- **Symptom:** `status` was healthy.
- **Cause:** Only the publisher knew which input played.
- **Fix:** Its probe carries a flag, the leader's status lists those streams, and `status` and the dashboard warn.
- **Test:** `PublishSourceTest`.
- **Cost:** One byte per probe, in version 4 of the origin protocol.
