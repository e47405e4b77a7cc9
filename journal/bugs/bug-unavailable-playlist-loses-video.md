# One failed request for a live HLS playlist lost video

- **Found by:** The independent test a869-reports, as a lead.
- **Symptom:** A playlist that answered 503 for 1 s cost 1 to 2 s of video that it still listed.
- **Cause:** The first failure ended the connection, and the next one starts three segments before the playlist's end.
- **Fix:** `LiveHlsSource` repeats the request for as long as the playlist lasts. A client error gets only 2 s, because a reconnection renews a token or chooses another variant. A segment's three requests followed each other at once, so those with a server error now go on for 2 s.
- **Test:** `LiveHlsTest.repeatsARequestAfterAServerError`.
- **Cost:** A server that stays down is reported later: after 2 to 20 s.
