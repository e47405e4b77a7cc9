# One phone could raise its block's warning

Recorded as a limit in [dashboard-health.md](dashboard-health.md).

**Cause.** A block summed the outcomes that its phones reported, up to 255 per message. A stream bounded them, but a silent phone could save up its allowance.

**Fix.** In a block each phone weighs 1, divided among its recent outcomes, and the warning needs more than one phone's weight. For a stream,
the allowance expires with the report's timeout. Bounding the block's counts alone would not do: 32 s of skips exceed 10 % of 24 phones' reports.
One of fewer than 100 viewers can still raise a stream's warning; an edge cannot tell its report from a true one.

**Tests.** `PlaybackLedgerTest.shouldWeighAPhoneThatSavesUpItsReportsAsOneViewer`, `DashboardHealthTest.warnsOfABlockOnlyOnTheReportsOfSeveralPhones`.

**Cost.** In an edge's `/status`, a cluster has `viewer_counts` instead of `outcome_counts`. Speed was not measured.
