# A revocation ignored the block beside a section

- **Found by:** The independent test a869-operator (`revocation-ignores-block-beside-section`, `revocation-by-numbered-section-is-ambiguous`).
- **Symptom:** Revoking the unsold seat `Main,1,B,5` voided `Main,0,B,5`. A numbered section could not be named at all. A stated stand was ignored if the ticket had none, and printed parts were ignored beside `venue_block`.
- **Cause:** `SeatName` had one label for the section or the block.
- **Fix:** Both are stored, and `SeatQuery` requires every stated part. A ticket's exact name wins. A `block` that may be a section is ambiguous, whether or not the other seat is sold. `--section` and the dashboard's field name a section.
- **Cost:** Log entries 6 and seat files 2. An earlier label counts as both parts, unless a row shows that the block was the index. A planned seat of a869f147 with both a section and a printed block never stored that block, so it is revoked without it, or by its whole line.
- **Failed attempt:** The first version also took `seat == venue_seat` for such a proof. The test of the fix revoked another fan with it, in a plan without rows.
- **Test:** `SharedLabelTest`, `SeatRevocationTest`, `SeatListPropertyTest`, `ReleaseA869f147FixtureTest.shouldRevokeExactlyTheSeatOfALineWithASection`.
