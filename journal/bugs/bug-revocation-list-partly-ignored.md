# `ticket revoke --seats` ignored part of its list

- **Found by:** An independent test of the operator's tools.
- **Symptom:** It exited with 0, but revoked neither the rows above a header that had been sorted with them, nor a second `token` column.
- **Cause:** Every row above the header counted as a title, and only the seats' columns were checked for repetitions.
- **Fix:** Each list of seats or tokens is refused if a title is a valid data row. So is a repeated `token` column in a revocation.
- **Test:** `TicketCommandTest.shouldRefuseATokenAboveTheHeader` and `shouldRefuseASeatListWhoseColumnsAreUnclear`; both failed before.
- **Cost:** None.
