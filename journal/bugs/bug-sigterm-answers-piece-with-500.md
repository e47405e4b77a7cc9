# A rolling restart ended uploads for good

- **Found by:** The independent test a869-storage. A piece in flight at SIGTERM got 500, and the page deleted its copy.
- **Cause:** A piece holds no permit of the router while its body arrives, so the stop did not wait for it. The page and its proxy moved on only after 502 or 503.
- **Fix:** The stop waits for pieces within its 6 s, and a later one gets 503. The proxy changes the replica after any 5xx. The page repeats each 5xx, but gives up at the third 501.
- **Cost:** None measured.
- **Test:** `FanUploadTest.shouldStoreAPieceThatIsInFlightWhenTheReplicaStops`, `OriginProxyTest`, `UploadPageTest`.
