# A refund list without rows revoked other seats

- **Found by:** An independent test during the fixes.
- **Symptom:** `revoked: 3`, and the tickets stayed valid.
- **Cause:** An empty cell, or a column such as "Row No.", meant row 0.
- **Fix:** `ticket revoke` refuses a row column with both values and empty cells. Every command refuses a heading that only resembles `row`.
- **Review:** At first, issuing still ignored such a column. After the rename that `ticket revoke` demanded, the revocation missed those tickets.
- **Rejected:** The check of empty cells for issuing: lists that mix seats with and without rows are valid there.
- **Test:** `TicketCommandTest.shouldRefuseASeatListWhoseColumnsAreUnclear` and `shouldIssueNoTicketIfTheRowHeadingIsUnclear`.
- **Cost:** Not measured.
