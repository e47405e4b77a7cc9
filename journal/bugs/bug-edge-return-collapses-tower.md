# An edge's return, or long stalls, collapsed the tower

**Found by** the independent test a869-radio. A jammed block's top-ups filled its permits, and its edge paused for 1.5 s: 13 downloaders at a limit of 12.
Stalls of 1 to 3 s did the same with one edge.

| Cause, from traces of both edges' permits | Fix |
|---|---|
| An arriving block got half of its share, and first heads and replacements all of it, beside the previous edge's downloads | `PeerDownloaders` exchanges the holders every 100 ms. Every admission must fit the union of all edges' holders. |
| A silent edge may have granted its whole share | An arriving block then has its adopted heads and one first head. The last report counts for 3 s. |
| `transferDownload` forgot a moving head, although the new edge might not supply it | It counts against the sector for 2 s |
| A resumed edge served queued requests by its limits from before the pause | `Sector.detectPause` precedes each message. After 2 s, heads need new permits too. |
| A silent head's permit was freed after 1 s, and its stalled stripes arrived later | It is kept while peers have heard the head outlive its link |

**Failed attempt.** The first version exempted first and adopted heads from the sector's limit, and 5 of 56 runs still collapsed. On a jammed channel heads change constantly, and each new one is a first head.

| Simulated fault; limit | Peak downloaders, a869f147, 8 seeds | Collapses | Peak now, 3 to 5 of those seeds |
|---|---|---|---|
| One block: pause, crash, cut from the tower, cut from the origin; 12 | 13 | 6, 3, 1, 2 | 9 |
| Four blocks: pause, crash; 16 | 17 | 2, 2 | 13 |
| Stalls and a dip; 10 | 11 | 2 | 8 |

**Cost.** Each edge sends its peers ten small messages a second, through the origin. For 3 s after an edge fails, a block that had filled the sector's permits gets no new downloader.
A cut head holds its permit for 6 s instead of 1, [except against other heads](bug-cut-heads-hold-permits.md). An edge of a869f147 drops the new message and sends none, so its peers treat it as silent.

**Left.** Two edges that serve parts of one block for over 3 s without reaching each other each use its share. Phones leave an edge that has lost the origin, which ends such a split.

**Test.** `DownloaderLimitTest`, and three cases of `DownloaderBudgetTest`.
