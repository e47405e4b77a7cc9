# A stand-in that started before a crash counted as its replacement

**Symptom.** In `match-day.json` with 200 ms segments and seed 901, one of 111 lost heads was never replaced.

**Reproduction.** A grid of 60 blocks with 20 phones each has the bowl's cycle and tower. With a stall every 15 s per link, and three heads per block that crash six times,
one run has 1,080 failovers and costs 150 core-seconds. Seed 1 had three without a start. The first guess, a retiring head without a stand-in, was wrong.

**Cause.** In a long cycle, most stalls of a head's link start a stand-in. If the head then crashes, the edge knows only the last turn that peers heard, which is up to a cycle earlier.
It took every start after that turn for a replacement. Each fix uncovered a rarer case of the same kind:

| Case | Fix |
|---|---|
| The stand-in started between the last turn and the crash. | A start counts only after the first *missing* heartbeat or turn (`Term.missedAtUs`). |
| The edge ended a silent head before its peers had missed a turn. | A head that is heard after its link fell silent is watched until it outlasts the longest stall. |
| The edge appointed a standby that had started by itself, and dated the start by the appointment. | The first heartbeat dates it. |
| The earlier of two stand-ins was kept, or one that had ended still counted. | A stand-in is surplus only beside one that also follows the loss, and a verdict forgets ended ones. |
| The phone had started for another sender than the edge assumed. | The edge names the predecessor when the phone first reports. |
| A handover's successor crashed before any peer had heard it, which added no loss. | It does if its link is silent too, and its predecessor works. |

The property test, extended to a change of edge, and `RelayFaultTest.headsThatPauseDuringAChangeOfEdge_areReplacedWithinOneSecond` showed three more:

- A new edge lists the heads before the standbys, and a head without standbys did not report its lost receiver. It now reports for two more seconds.
- A head that the new edge appoints for one that never arrived waited for stripes, without a downloader slot. Every unplanned start now recodes at once.
- A dismissed head that arrived with its claim took the position of a lost one. The new edge now adds a position for it.

`EnvelopeTest.sparseVenueRecoversInTime` passes with these changes, but its own cause remains: after a cut of all tower links, the edge sends the oldest key layers again, one symbol per stripe,
and they expire before they leave the head. It failed again later, because [the send window had decayed](../roster.md#unseen-seeds-at-9013a67c), which is fixed.

**What remains.**

- A tower link that is cut during a stall, after that stall's stand-in has started, gets no further start. The edge cannot tell it from an earlier cut. The cluster keeps five senders.
- While no edge serves a block, its standbys cannot tell a cut tower link. A new edge can also appoint a phone whose radio failed at the old one.
  The property test with a failed edge therefore allows 2 s for a cut link. It [includes stand-ins now](../roster.md#unseen-seeds-at-9013a67c), and 3 of 200 runs are late; none of 300 without a failed edge were at 9013a67c.
- A standby whose link stalls just as it is appointed for such a crash delays the start: twice in about 13,000 failovers of the grid, by up to 120 ms.

A new head sends the lost head's oldest stripes first, which no phone may need. That made 9 of about 10,000 starts late, because the grid's cycle was just below the 250 ms from which a new head also sent new video out of turn.
Without that threshold, two runs had no late failover among 2,160. It is now 100 ms, and a further run had one of 1,080, of the kind above.
