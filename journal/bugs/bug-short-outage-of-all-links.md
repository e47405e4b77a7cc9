# Video resumed a round trip late after a short outage of all links

- **Found by:** The fault campaign's seed 90817: all phones lose receiver and tower for 0.48 s, and a lone head resumed after 1,060 ms.
- **Cause:** A silence that all phones share expires no lease, so the lost stripes were not sent again. They filled the send window and counted as a queue until the head had confirmed a later message.
- **Fix:** A gap between the send times of a holder's heartbeats is an outage, because a stall only delays them. The edge then sends its assignment and stripes again, and counts neither window nor lag from before.
- **Failed attempt:** Freeing only the window changed nothing, because the lag still withheld the dependent layers.
- **Test:** `ReplacementSupplyTest.shouldSendStripesAgainThatAnOutageOfAllLinksHasLost`, which failed before, and `EnvelopeTest.sparseVenueRecoversInTime`.
- **Cost:** A head that was only suspended can be sent one window of stripes twice.
