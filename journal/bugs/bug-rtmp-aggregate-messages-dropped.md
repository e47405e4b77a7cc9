# RTMP aggregate messages were discarded

- **Found by:** The independent test of ingest.
- **Symptom:** The sender was accepted, without video or a warning.
- **Cause:** Only message types 8 and 9 were copied.
- **Fix:** `FlvWriter` unpacks type 22. A sender without a picture in 15 s is disconnected with a warning.
- **Test:** `TransportTest`.
- **Cost:** Not measured.
