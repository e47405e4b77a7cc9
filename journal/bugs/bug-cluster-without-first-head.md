# A cluster without a working head got no video

- **Found by:** Traces of the fault campaign's late failovers.
- **Test:** `FirstHeadTest`, `ReplacementSupplyTest.shouldGiveNewHeadAShareOfAQuietScene`, which failed before, and `DownloaderBudgetTest`.
- **Cost:** While no head delivers, one more slot per head and a copy of the stripes for at most 1.5 s, three times a minute. See [K2](bug-k2-late-failovers.md) for the counts.

| Seed | Symptom and cause | Fix |
|---|---|---|
| 812017 | A block of 50 had no head for seconds: direct downloads had taken a restarted edge's only slot. | They leave one slot for each cluster that awaits its first head. |
| 810505, 810603 | Replacements got no stripes for 1.3 s: the lost heads' slots filled a limit that congestion had halved. | Those slots count only against the whole limit, and a silent head is no supply. |
| 811478, 815614 | When all heads were cut off, deputies took over after 770 ms, but had only old video until a round trip later. | After 360 ms, `StandbyPrefetch` copies each head's stripes to a standby, which queues them. One copy for recoding alone did not help five deputies. |
| 811715, 810199 | In a quiet scene or on a starved tower, every small share went to the established heads. | A new head gets half of an equal share for 1.5 s. |
| 812059 | After a channel had seemed jammed, mute heads kept their leases for 10 s. | The back-off ends once a head is heard. |
