# Keeping the fan page off the tower

## Problem

Two ordinary web features scale with the number of phones, and both peak after a goal. The figures here are arithmetic, not measurements.

## Thumbnails

| Option | Cost per clip | Coverage |
|---|---|---|
| A JPEG from the origin | 40,000 x 15 kB = 600 MB of tower traffic; a 10 s clip at 0.25 copies for 400 clusters is 500 MB | Every clip |
| A JPEG in the signed catalogue entry | About ten more frames in a control message that every phone must hold; 75 MB for 5,000 clips | Every clip |
| Request the first segment of each listed clip | 1 MB of airtime for clips that nobody opens | Every clip |
| **A key frame that the phone has verified** | None | Cuts from the last two minutes of the watched stream, and clips that the fan has opened |

The last option is the default. The phone has no decoder of ours, so the thumbnail is a one-frame MP4 file in a `<video>` element. Other rows show a placeholder. The setting "All thumbnails" fills them from the origin, lazily; it suits a venue with spare tower capacity.

## "Last 10 seconds"

Waiting for the origin to cut the clip, and for its catalogue entry to return over the radio, would make the most used button depend on the uplink at its busiest moment. The phone's HLS window already holds those segments. The button plays them at once, and sends the cut request in the background. If the origin refuses it or is unreachable, only the entry in the shared list is lost. The local replay shows what the phone received, key-only segments included.
