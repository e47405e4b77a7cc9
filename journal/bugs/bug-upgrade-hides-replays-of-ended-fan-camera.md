# An upgrade from 81c4eb3 hides the replays of a fan's camera (open)

- **Found by:** The independent test of the operator's tools, at a869f147.
- **Symptom:** A replay of a camera that its fan ended is hidden from fans, and `stream remove` withdraws it. Operators can still export it before that.
- **Cause:** 81c4eb3 committed `ModerateClip(name, false)` both for a camera's end and for a moderator's withdrawal, without an actor.
- **Fix:** None exists: the two entries are equal, and listing both would [publish withdrawn video](bug-upgrade-revives-withdrawn-camera-replays.md). The changelog has the upgrade step.
- **Test:** `Release81c4eb3FixtureTest.shouldListTheReplayOfACameraThatItsFanEnded`, expected to fail.
