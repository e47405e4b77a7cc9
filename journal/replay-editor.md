# The dashboard's replay editor

## Problem

An operator could publish only "the last 10 s". A replay needs in and out points to 200 ms or better, anywhere in a
match of three hours, within seconds of the goal.

## How the editor gets its video

| Option | Verdict |
|---|---|
| Fetch segments and play them through Media Source Extensions | My first plan. It needs key-frame flags, codec strings and gap handling in a second player beside the fan page's. Not built. |
| One MP4 of a minute from the origin, as a blob | Chosen. The browser seeks to any frame, and the token stays in a header. A lower rendition of 0.7 Mbit/s or more keeps it near 6 MB. |
| A film strip from the origin's thumbnails | Ten ffmpeg runs on a replica for each view. The page draws the strip from its blob instead. |

The price: the editor does not follow the live edge ("Latest" reloads it), and a minute in which the camera changed its
format cannot be loaded.

The two handles are native range inputs, so they work with the keyboard and screen readers. Each extends one handle's
width beyond its end of the strip; with equal tracks, a selection of 200 ms would put one handle on top of the other.

`ReplayEditorTest` compares pixels: the frame that the editor shows at the in point is the first frame of the published
replay's preview.

## A fan's camera before approval

The preview was the latest segment, played once, so operators approved a still. The page now plays the latest 6 s and
fetches again when they end, which is continuous video with that delay. Approve in the dialog is disabled while the
camera's newest segment is older than 5 s.

## Timing

Headless Chromium on loopback, load average 36 on 32 cores, 0.8 Mbit/s:

| Input | Editor ready, three runs | Page loaded with all waiting uploads |
|---|---|---|
| 90 s of match, 20 uploads | 459, 279, 382 ms | 464 ms |
| 900 s of match, 200 uploads (the origin's limit) | 242, 246, 253 ms | 435 ms |

In the demo, the editor was ready after 733 ms and publishing took 154 ms. Only visible rows load thumbnails, because each
costs the origin an ffmpeg run.
