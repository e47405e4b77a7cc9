# A publisher on a slow link made no progress

- **Found by:** The independent check of recorded histories.
- **Symptom:** While another camera published, a drain of 1.9 MB at 1.5 Mbit/s sent 10.8 MB, and saved 3 of 6 segments in 62 s.
- **Cause:** Probes queue behind a chunk. Any other stream's probe removed the silent session, so the chunk was dropped. Without replies, the publisher also sent its window again through each follower.
- **Fix:** A silent session lasts 60 s unless another publisher claims its stream. While a message is arriving, the receiving replica reports that to the leader every 100 ms, which answers the publisher and counts it as heard.
- **Test:** `StreamOwnershipTest.shouldAcceptAChunkThatTookSecondsWhileAnotherStreamPublishes`, `shouldKeepAPublisherWhileItsChunkIsArriving`; `SlowPublisherTest`.
- **Cost:** Not measured. The same drain now saves all 6 in 13 s and sends 2.0 MB; with only the longer session, 29 s and 5.0 MB.
