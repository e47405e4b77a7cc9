# After a rotation, no head proved a gap

**Found by** the independent test of relaying. A phone without a tower link never got `onSegmentUnused`.

**Cause.** A head offered only the manifest of the rendition that it held, which had a retired key. The edge had renewed another rendition's.

**Fix.** A head answers with any valid manifest of that number.

**Test.** `RadioRotationTest`.

**Cost.** Not measured.
