# A phone at a stale edge never asked its neighbours for a new key

- **Found by:** A lead from reading the code of a869f147, confirmed by the independent test of the clients.
- **Symptom:** After a change of the content key, the phone could not play what another sector's heads sent.
- **Cause:** Only a phone without any edge asked through a neighbour.
- **Fix:** A phone also asks while its edge is stale and a key is due.
- **Cost:** Those phones send time requests, with the backoff of phones without a tower link.
- **Test:** `TicketAccessTest.shouldAskANeighbourForTheKeyThatAStaleEdgeLacks`.
