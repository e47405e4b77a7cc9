# An ended fan camera could not be cut

Found by the independent test of the pages, in Chromium on the demo.

**Cause.** The origin dropped the camera from its directory seconds after its end.

**Fix.** The origin now archives it, and the dashboard lists and edits archived cameras.

**Test.** `ReplayEditorTest.offersACameraThatHasLeftTheDirectory`. The cost was not measured.
