# A second list gave other seats the same tickets

- **Found by:** The independent test of the operator's tools, at a869f147.
- **Symptom:** Two lists for two tiers with equal block, row and seat both exited with 0, and gave equal tokens.
- **Cause:** Only the numbers were compared across lists.
- **Fix:** A list is refused if an earlier one gave the same numbers a contradicting name.
- **Cost:** A renamed stand must be left out of a later list. `keygen` still cannot see seats that have only match tickets.
- **Test:** `SeatRevocationTest.shouldRefuseASecondListThatGivesAnotherSeatTheSameTicket`.
