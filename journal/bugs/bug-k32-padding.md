# Heads sent useless frames to satisfy the failover clock

- **Found by:** A review of the protocol.
- **Symptom:** Failover figures looked better than they were.
- **Cause:** The rate floor, and the recoding beside stripes and of expired video; see [lost substitutes](../lost-substitutes.md).
- **Fix:** Both are deleted. A head recodes only while it gets no stripes, and only before the signed deadline.
- **Test:** `ReturningHeadTest`, whose three cases for the padding now require its absence.
- **Cost:** It exposed [a fault of the clock](bug-quiet-scene-failover.md) in quiet scenes.
