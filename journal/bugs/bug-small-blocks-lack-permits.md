# Small blocks lacked downloader permits, or starved a neighbour

**Found by** `EnvelopeTest`, whose seeds crossed their limits with the fixes of the [tower's collapse](bug-edge-return-collapses-tower.md) and the [radio's capacity](bug-tower-lowers-radio-capacity.md).
Each trace showed an older fault.

| Seed | Cause | Fix |
|---|---|---|
| 90817: recovery in up to 35.8 s; 28.9 at a869f147 | Slow recoveries borrowed permits by phone counts, so a block of eight kept one slow head | They borrow equally |
| 294: motion 0.94 from 32 s | A block of one phone had half of the turns, but its slow downlink set no limit. The neighbour's measured delivery included those turns. | On a shared medium, a block with over a third of the turns limits its zone |
| 297: motion 0.989 from 32 s | Two heads filled an edge's share, so it refused every top-up while the sector had free permits | An edge may borrow one, if the others' reports show room |

**Cost.** The second fix lowers the rendition of a small zone with one slow head. Large blocks borrow fewer permits for a recovery beside small ones.

**Still marginal.** Any change of timing redraws these runs. Over the builds of these fixes, the motion from 32 s was 0.9889 to 0.9942 in seed 296, and 0.9892 to 0.9958 in seed 297; a869f147 has 0.9962 and 0.9984, and the limit is 0.99.
Before the second fix, the scenario of seed 294 with ten other seeds had a mean motion of 0.983 on both builds.

**Test.** `EnvelopeTest`, and `DownloaderBudgetTest.shouldBorrowOnePermitThatOtherEdgesLeave`.
