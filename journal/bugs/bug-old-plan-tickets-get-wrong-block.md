# An old plan's tickets.csv gave tickets for other blocks

- **Found by:** An independent test during the fixes.
- **Symptom:** 200 of 200 tokens named the wrong block.
- **Cause:** Without `venue_seat`, the column `venue_block` was ignored.
- **Fix:** Either column requires the other.
- **Test:** `TicketCommandTest.shouldRefuseASeatListWhoseColumnsAreUnclear`.
- **Cost:** Not measured.
