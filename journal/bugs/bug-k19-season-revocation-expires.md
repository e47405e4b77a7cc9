# Revoked season tickets worked in the next match

- **Found by:** The review of the documents.
- **Symptom:** `match new` undid all revocations, and a restore silently undid later ones.
- **Cause:** Revocations existed only in the match's log.
- **Fix:** `match new` writes the revoked tokens to `carried-access`. Each replica submits its list, and serves no client before the log holds it. `match restore` names what a backup cannot know.
- **Failed attempt:** At first, `--reset-access` skipped a directory that a plain `match new` had just prepared. A review found that.
- **Test:** `TicketCommandTest.shouldCarryOnlyTokenRevocationsAndTheKeysRetirementIntoLaterMatches`, `CarriedAccessTest`.
- **Cost:** A new file and a flag in log entries. Carried revocations count towards each match's 1,000,000. In 1b9a51d0's logs, a request that revoked both tokens of each of its seats looks like a revocation by seat, and a token whose seat was already revoked left no entry.
  The upgrade step thus repeats all token revocations; an audit of the operator's tools found the second case.
