# Fans' recordings are blobs of the log

## Problem

A feed's accepted pieces had a replication protocol of their own: HTTP copies between replicas, a collection at each resumption, a marker and a repair thread
for new disks, and a majority rule for backups. Eleven bug notes concern it, and three faults were open:

| Fault | Evidence | Cause |
|---|---|---|
| A damaged copy overwrote an intact one | 2 of 16 s saved, on real processes | No checksums, and a collection rewrote held bytes |
| Both disks with the pieces were lost, and `DELETE` answered 200 | 2 of 16 s saved | Nothing recorded that the pieces had existed |
| A host that was replaced did not report its losses | `FeedLossTest.shouldNameTheLossOfARecordingBeforeAResumption` | A loss was a string in the host's thread, and only the last host ended the feed |

## Options

| Option | Result |
|---|---|
| Add checksums, a length in the log and a loss record to the second protocol | Not built. It needs a commit per piece anyway, and repeats the log's verification, repair and backup. |
| Every piece is a log entry with a blob, from the first | Rejected on paper: one ticket could add over a million entries in a match without any approval, of a limit of two million. |
| **Blobs, but only full ones of 1 MiB before the approval** | Chosen. An approved feed commits each piece. |

An earlier round had rejected an entry per piece for its commit. That was a wrong estimate: the old path took two syncs, two HTTP requests and a second read barrier.

## Design

- `AddPiece` carries the offset and the transcoder's checkpoint. The leader stores only bytes beyond those that it holds, and only from the current host.
- `Finish` deletes a recording's blobs and records its loss. The loss is measured against the log: the transcoded duration of each segment minus what was saved under its token.
  The checkpoint carries the loss so far, so it survives its host.
- The leader composes `end_reason`. An approved recording that nobody finished counts as a loss, so a new failure path cannot forget to report one.
- Two disks can take the entries with them. A replica that sees two logs that are empty or untrusted, outside a restore, marks the open feeds. Their end then says that video may be missing.
- Commands with video yield to all others at the leader, so a command waits for at most one piece.
- Each replica imports the recordings of earlier releases once, and says so in the log. Such a feed is recovered only after all have.

## Cost

- An approved feed needs the log's reserve of 64 MiB on a majority; it was 16 MiB. Below that, pieces get 507 instead of being stored.
- An approved feed adds two entries a second with the page's slices of 500 ms.
- A recovery first joins the pieces into a temporary file.
- After two lost disks, a feed reports a possible loss even if the third replica had everything.
- The imported recordings have no checksums: of two different copies, the first import holds.
- A piece without `offset` gets 400. Treating an equal piece as a repetition was rejected: it would drop real bytes silently, and could not detect a missing piece.
