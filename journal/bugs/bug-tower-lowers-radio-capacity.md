# A slow or congested tower lowered the radio's capacity

**Found by** the independent test a869-radio. With a tower delay of 250 ms and a playout delay of 1 s, a block fell to a tenth of the bitrate for good, on an idle channel.
After a dip of the sector it stayed there for a minute.

| Cause | Fix |
|---|---|
| Over a slow tower, phones must ask the edge before the heads have finished. Each such request counted as an overload, and a lower load removed none. | A top-up counts only if it arrives a round trip and 250 ms after the publication |
| Misses were excused only while the tower's estimate was below the load, which had already fallen to fit it | `DeliveryLedger` clears a phone's misses and top-ups for 5 s after its heads lagged, or its edge changed or resumed |
| Heads measured 26 kbit/s during the dip. That rate counted for 10 s, and even then only the report to the coordinator had a floor: the edge still booked stripes by it, and withheld them as late. | It counts for 6 s, and the floor applies to the bookings too |

| Share of the top bitrate, simulated, four seeds | a869f147 | With the first two fixes |
|---|---|---|
| 10 to 26 s after a dip of 14 s to 0.7 Mbit/s | 0.09 to 0.25 | 1 |
| 200 to 300 ms of delay, from 8 s on | 0.1 from 30 s, by the independent test | 0.98 to 1 |

**Cost.** A real overload of the radio is found up to 5 s later after a lag of the heads. Over a slow tower only misses show it, and the early top-ups still load the tower.

**Test.** `SupplyFaultTest`, two cases.
