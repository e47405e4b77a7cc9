# Printed numbers under an unknown heading were read as indexes

- **Found by:** The independent test of the operator's tools, at a869f147.
- **Symptom:** After `plan` with the heading "Seat No.", `--block 1 --seat 5` revoked the fan at those indexes.
- **Cause:** A seat without a known name recorded no printed block, so the fallback to indexes applied.
- **Fix:** The fallback is deleted. Keeping it for tickets that print other blocks still let a mistyped block revoke another fan, as the test of the fix showed.
- **Cost:** `plan`'s indexes must be named `venue_block` and `venue_seat`.
- **Test:** `SeatRevocationTest.shouldNotTakePrintedNumbersUnderAnUnknownHeadingForIndexes`.
