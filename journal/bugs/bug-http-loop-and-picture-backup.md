# Looped and still sources over HTTP lose video

**Finder.** The independent test of the clients, and that of the fixes to ingest, as leads.

**Symptom.** `publish --loop` of MPEG-TS over HTTP loses its first second on each repeat. A JPEG at a URL as `--backup` saves under 1 s in 10 s.
Seen by one test only: `--loop` misplaces sound that is shorter than the video, and loses about 1 s of sound per repeat with an edit list.

**State.** Open. No cause is traced, no fix was tried, and no test shows it.
