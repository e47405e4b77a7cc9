# `match new` carried changes that the log had dropped

- **Found by:** The independent test of the operator's tools, at a869f147.
- **Symptom:** An account and a revocation that a cut-off leader had refused with 503 appeared in the next match, the account beside a later one of its name.
- **Cause:** `StoredLog.visitPayloads` visited every record, also those that a later leader had replaced. The leader also copied each proposal to `access-backup`; the first fix missed that, and the script still failed.
- **Fix:** It visits an entry once that is committed, or at the end of the log. A last uncommitted entry still counts, because it may have been acknowledged. Only a single replica copies a proposal; others copy what they apply.
- **Cost:** Among three replicas, a revocation has only its two or three log copies for one more sync.
- **Test:** `AccountTest.shouldNotCarryAnAccountWhoseEntryALaterLeaderReplaced`.
