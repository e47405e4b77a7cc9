# A resumed phone delivered a withdrawn clip

**Found by** the independent reproduction of leads. After 71 missed entries, a phone without a tower link delivered a cached, withdrawn clip.

**Cause.** It fetched the oldest missing entry first, one per beacon, and noticed the gap only at the newest.

**Fix.** It asks for the newest first, and then for four missing ones at a time; heads fetch those that they have dropped. No clip starts while a later entry is known to be missing.

**Test.** `CatalogueGapTest.shouldFetchMissedEntriesByRadioBeforePlayingClip`.

**Cost.** A lost entry delays the start of older clips until it is fetched; not measured.
