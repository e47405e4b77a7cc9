# The settings showed a state that was not saved

Found by the independent test of the pages, in Chromium on the demo.

**Cause.** A failed save stayed in the browser's storage, which a reload applies. Typing left the status alone.

**Fix.** A failed save restores the confirmed limits, and typing clears the status.

**Test.** `DialogPageTest.showsTheAppliedSettingsAfterFailedSaveAndAfterReload`, `DialogPageTest.doesNotCallATypedNumberSaved`. The cost was not measured.
