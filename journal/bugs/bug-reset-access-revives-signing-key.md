# `match new --reset-access` made a leaked signing key valid again

- **Found by:** An independent audit of the operator's tools.
- **Symptom:** After `rotate-key` and the manual's remedy for a leaked `ticket.secret`, the next match signed with the leaked key.
- **Cause:** The option dropped the key's retirement together with the revocations. Both secrets are on every origin host, so one leak needs both remedies.
- **Fix:** It drops only the revocations.
- **Test:** `TicketCommandTest.shouldCarryOnlyTokenRevocationsAndTheKeysRetirementIntoLaterMatches`, whose last assertion had required the bug.
- **Cost:** Each later match uses one of its 255 rotations, also after `signing.key` is replaced.
