# One phone could raise its block's warning

Recorded as a limit in [dashboard-health.md](../dashboard-health.md).

**Cause.** A block summed the outcomes that its phones reported, up to 255 per message. A stream bounded them, but a silent phone could save up its allowance.

**Fix.** In a block each phone weighs 1, divided among its recent outcomes, and the warning needs more than one phone's weight. For a stream,
the allowance expires with the report's timeout. Bounding the block's counts alone would not do: 32 s of skips exceed 10 % of 24 phones' reports.
One of fewer than 100 viewers could still raise a stream's warning. The edge now counts recent frozen outcomes by ticket, across sessions, and the rule leaves out the worst of three or more viewers.
Subtracting one viewer's full weight instead would hide ten phones that each freeze for 5 % of the time. One silent viewer of three or more raises no warning either.

That first fix broke the promise that moving video under 99 % of a stream is reported: one phone that really failed showed only in the figures. An edge cannot tell its reports from false ones,
so one alarm cannot sound for the one and stay silent for the other. Every missed limit is now reported again, on the page, by `status` and in the metrics. If it rests on one phone, it is a notice that says so, and raises no alarm.

**Tests.** `PlaybackLedgerTest.shouldWeighAPhoneThatSavesUpItsReportsAsOneViewer`, `DashboardHealthTest.warnsOfABlockOnlyOnTheReportsOfSeveralPhones`, `ProblemRulesTest.shouldWarnOfAStreamOnlyOnTheReportsOfSeveralPhones` (failed before).

**Cost.** In an edge's `/status`, a cluster has `viewer_counts` instead of `outcome_counts`. Speed was not measured.
An operator who wants an alert for one failing phone must add `gareplay_notices` to `gareplay_problems`.
