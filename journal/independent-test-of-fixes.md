# An independent test of the fixes

The fixes for lost video and wrong answers, and the new moments, accounts and uploads, were tested from their invariants and the manual, by someone who wrote none of them.

## Method

Three real origins ran in network namespaces. Frames showed their number and carried a tone, so an export proves what was saved.

| Test | Result |
|---|---|
| Uploads, feeds, moments, accounts and revocations at once, during kills, pauses, cuts, and empty and old disks | Three seeds with 15 faults: no violation in 10 uploads, 12 feeds, 77 moments, 130 accounts, 154 tickets and 2,690 segments |
| 60 recordings: spliced, truncated, overwritten and unusual | 10 lost video or sound without an error |
| Six live senders, with probes, silence and changes of tracks; a publisher paused for 8 s | Every frame. `status` reported the pause as 8.1 s of dropped video. |
| A crash of da272c7e with an open feed, pending uploads, spools and tickets, and then an upgrade | Everything opened. Its example app plays with the old and the new library. |
| Kills during `spool publish`; clocks off by 400 days | Each segment was saved once. |
| Damaged pieces of an upload on two and on three replicas | Published whole; refused with the cause |
| Mistyped seats, 61 spreadsheet forms of a list, every route with too low a role | One wrong revocation |

## Fixed

- **A printed block and seat without their row revoked another fan.** They were also read as indexes, and `plan`'s seats have no row. A block that is printed on a renumbered ticket is no longer an index alone.
  Dropping the indexes altogether would have broken every list without printed names.
- **A file that continued in another container** lost all after the first, as did chained Ogg, and truncated ASF went unnoticed. ffprobe ignores the same bytes as ffmpeg, so the comparison of the two saw nothing. `ContainerLayout` now recognises any container's header between two elements.
- **Zeros at the end of Matroska, or among the frames of AVI,** left no gap in the timestamps. A damaged file must now reach its declared duration.
- **Zeros in MPEG-TS, and sound that took over the video's PID,** were lost without an error; see [recording-completeness.md](recording-completeness.md).
- A live MPEG-TS source that gained AAC at a splice [lost its first 0.37 s of sound](live-track-changes.md).
- `match restore` did not list `operator remove` among the commands to repeat.

## Open

- A slow radio with a still scene that becomes busy (120 phones at 6 Mbit/s) played 0.86 Mbit/s on 31 seeds, against 0.90 on 30 at da272c7e, with standard errors of 0.014 and 0.016. Three and four seeds had under 95 % moving video, before and after. The difference was not traced.

## Changed tests

The bound for the playout delay on slow disks had been widened by one sync for every segment. Only the first round after the disks slow down is short, and none is long, so the test now demands that.
Three splices of AAC had been given other codecs, because the encoder's padding shifts their sound by about 50 ms; they are tested again.
The bounds on the time to publication stay wider by the [deadline's sync](one-deadline-per-segment.md).

## Not tried

The pages in a browser, phones during the faults, full or slow disks, power losses, RTSP, and ffmpeg other than 5.1.
