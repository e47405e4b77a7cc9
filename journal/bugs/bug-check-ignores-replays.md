# `check` applied neither durability rule to replays

**Found by** the independent test of the emulator. A clip that never arrived, or was republished with other hashes, gave exit code 0.

**Cause.** `DurabilityChecker` dropped requests for clips, and ignored `clip_published`.

**Fix.** Each segment of a clip is a publication. Any rendition serves it, and its position in the clip adds to the 30 s, because a player needs it only then.

**Test.** `HistoryCheckerTest.unservedReplayBreaksDurability` and `republishingAClipWithOtherSegmentsBreaksDurability`; both failed before.

**Cost.** None in the product; only the emulator changes.
