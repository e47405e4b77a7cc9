# A row of totals got a ticket

**Found by** the independent test of the operator's files: a last row with the sums of `block` and `seat` is a valid seat in a small list.
The same reader serves `ticket`, where such a row would revoke a stranger's seat.

**Cause.** Only a cell that was no number, or out of range, revealed a total.

**Fix.** A first or last row that is the sum of at least four others is refused, as is a row with a cell "Total" that its neighbours lack.

**Test.** `KeygenCommandTest.namesTheBadRowAndWritesNoTickets`, and `issuesTicketsForAStandThatIsNamedTotal`.

**Cost.** A true seat that is such a sum must be moved between other rows.
