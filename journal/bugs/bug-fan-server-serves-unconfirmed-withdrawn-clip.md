# The fan server served a clip whose withdrawal the phone had missed

**Found by** the independent test of the phones' fixes. After over 64 missed catalogue entries, a phone without a tower link still served its download.

**Cause.** Only the protocol knew that the clip was unconfirmed.

**Fix.** `onClipConfirmationChanged` tells the app, and the fan server treats such a clip as unknown until an edge confirms it.

**Test.** `CatalogueGapTest.shouldReportThatClipIsUnconfirmedUntilEdgeAnswers`, which failed before, and `FanServerTest.unconfirmedClipIsNotServedFromItsDownload`.

**Cost.** After such a gap, older clips leave the page's list until they are confirmed, at 40 per second.
