# One phone could raise its block's warning

Recorded as a limit in [dashboard-health.md](dashboard-health.md).

**Cause.** A block summed the outcomes that its phones reported, up to 255 per message. A stream bounded them, but a silent phone could save up its allowance.

**Fix.** In a block each phone weighs 1, divided among its recent outcomes, and the warning needs more than one phone's weight. For a stream,
the allowance expires with the report's timeout. Bounding the block's counts alone would not do: 32 s of skips exceed 10 % of 24 phones' reports.
One of fewer than 100 viewers could still raise a stream's warning. The edge now counts recent frozen outcomes by ticket, across sessions, and the rule leaves out the worst of three or more viewers.
Subtracting one viewer's full weight instead would hide ten phones that each freeze for 5 % of the time. One silent viewer of three or more raises no warning either.

**Tests.** `PlaybackLedgerTest.shouldWeighAPhoneThatSavesUpItsReportsAsOneViewer`, `DashboardHealthTest.warnsOfABlockOnlyOnTheReportsOfSeveralPhones`, `ProblemRulesTest.shouldWarnOfAStreamOnlyOnTheReportsOfSeveralPhones` (failed before).

**Cost.** In an edge's `/status`, a cluster has `viewer_counts` instead of `outcome_counts`. Speed was not measured.
An edge cannot tell a false report from a true one, so one phone that really fails shows only in the figures.
