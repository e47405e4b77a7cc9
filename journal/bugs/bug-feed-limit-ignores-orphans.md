# A restarted host gave away the slots of its open feeds

- **Found by:** Looking for the uploads' mistake elsewhere.
- **Cause:** Each replica counted only its running transcoders, so new feeds could take the room of those that awaited their resumption.
- **Fix:** The leader refuses a host's fifth open feed.
- **Test:** `FeedLimitTest`.
- **Cost:** A lost feed occupies its slot until it ends, about 30 s later.
