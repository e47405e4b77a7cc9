# Printed numbers under an unknown heading were read as indexes

- **Found by:** The independent test of the operator's tools, at a869f147.
- **Symptom:** After `plan` with the heading "Seat No.", `--block 1 --seat 5` revoked the fan at those indexes.
- **Cause:** A seat without a known name recorded no printed block, so the fallback to indexes applied.
- **Fix:** Every printed block is recorded. The fallback needs a ticket that is known to print another section or block.
- **Cost:** Planned seats without any printed block are revoked by `venue_block` and `venue_seat`, or by their token.
- **Test:** `SeatRevocationTest.shouldNotTakePrintedNumbersUnderAnUnknownHeadingForIndexes`.
