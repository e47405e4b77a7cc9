# A second revocation read like the first

Found by the independent test of the pages, in Chromium on the demo.

**Cause.** The origin answered alike for every seat, and the page assumed a holder.

**Fix.** The page shows the origin's `already_revoked`. The origin does not know who holds a seat, so the text no longer claims a phone.

**Test.** `DashboardActionTest.revokesTheTicketOfASeatAndExplainsAnInvalidToken`. The cost was not measured.
