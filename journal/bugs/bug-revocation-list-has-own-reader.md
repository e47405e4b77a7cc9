# Lists to revoke were read by other rules than lists to issue

- **Found by:** The independent test a869-operator (`revocation-list-accepts-row-of-totals`, `revocation-list-refuses-printed-block`).
- **Symptom:** With a stand column, a row of totals revoked a seat. Without one, a printed block such as `N1` was refused.
- **Cause:** The reader had one branch for names and one for indexes, and chose by the columns.
- **Fix:** Both commands share the checks of the layout and `TotalRows`. The origin alone decides whether a block is a name or an index.
- **Cost:** A block beyond the venue's is now one `invalid` row, and no longer refuses the list.
- **Test:** `SeatRevocationTest`.
