# An edge with a wrong clock was shown as "not serving"

Found by a review of the code.

**Cause.** Any problem of the edge selected that label.

**Fix.** Only a lost origin or a missing report does; the clock stays in the problem list.

**Test.** `DashboardHealthTest.reportsClockSkew`. The cost was not measured.
