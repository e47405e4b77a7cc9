# Looped and still sources over HTTP lost video

- **Found by:** The independent test of the clients, and that of the fixes to ingest, as leads.
- **Symptom:** `publish --loop` of MPEG-TS over HTTP lost its first second on each repeat. A JPEG at a URL as `--backup` saved under 1 s in 10 s.
- **Cause:** Every URL got `-stream_loop`, which seeks badly in MPEG-TS. A picture was one frame per connection, with 0.5 s between connections.
- **Fix:** MPEG-TS reaches the decoder [through a pipe](../decoder-restarts.md), and is opened again at its end. The pipeline repeats a single picture itself.
- **Test:** `RepeatedUrlTest`.
- **Cost:** The picture is fetched once each time that the backup starts.
- **Related:** [`--loop` misplaced sound](bug-loop-misplaces-sound.md).
