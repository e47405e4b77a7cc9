# Fans saw video outside a replay's points

Found by the independent test of the pages, in Chromium on the demo.
The player's own controls, HLS and the thumbnail showed the key frame before the in point. The dashboard's preview ran four frames past the out point.

**Cause.** The playlist held whole segments from the key frame, and only the page's first seek skipped them. A media fragment's end is checked only a few times a second.

**Fix.** A phone cannot re-encode, and the in point needs its predecessors. `Segment.trimStart` keeps them for one tick each, without audio, so
the timeline starts at the in point. Chromium paints the first frame before any seek, so a black key frame precedes them. Thumbnails are built the same way,
also from the live buffer. The dashboard asks the origin for a preview that ends at the out point, and hides the picture until it has sought the in point.

**Failed attempt.** A thumbnail at 5 ms still showed a cut frame: in a plain file, Chromium gives each frame its nominal duration. The page seeks to 1.5 s.

**Tests.** `ReplayPageTest.presentsNoFrameOutsideInAndOutPoints` checks the colour of each presented frame, and `FanServerTest` the frames that ffmpeg
takes from HLS at the video's rate. `ReplayEditorTest` covers the preview, and `StandaloneDashboardTest` two separate phones.

**Cost.** A thumbnail between key frames holds up to a group of pictures; phones keep 16 MiB of them. A tool that dumps every decoded frame still gets the preroll.
