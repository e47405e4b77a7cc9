# Old disks, and `--disk-is-current`

- **Found by:** The [design of recovery](../origin-recovery.md), and a later code review.
- **Symptom:** `status` recommended the flag without its risk. Left in a unit file, it acted at every start. With it, or
  with old disks on every replica that held a commit, the match continued silently without acknowledged data.
- **Cause:** No replica can notice that all its witnesses are old, and nothing recorded a use of the flag.
- **Fix:** `status` names the empty directory first, and the risk beside the flag. A replica and its peers keep a marker
  of each use until it starts without the flag. Missing files are never excused by it. The leader's answer to each
  heartbeat of an edge or publisher carries a receipt: the match's incarnation, a committed index and the log's checksum
  there, authenticated with the signing key. Clients return it. A leader that lacks that log marks its directory as
  outdated, and leaves Raft. A receipt of a later term counts only after a majority has confirmed the leader again.
  A publisher stores each receipt beside its spool before it reports the segment, so its restart keeps the evidence.
  An edge stores its receipt every 100 ms, which also covers commands while no publisher runs.
- **Test:** `CommitReceiptTest`; `EdgeReceiptTest`; `LostReplicaTest.shouldIgnoreAFlagThatStaysInTheStartCommand`.
- **Cost:** 28 bytes per heartbeat and answer. A second use of the flag needs a start without it in between. The
  publisher writes and syncs 37 bytes per segment, and waits for neither. An edge does so up to ten times per second, on its own thread;
  if its directory is unwritable, as under an old systemd unit, it logs an error and keeps the receipt in memory.
  The first version ignored a receipt on a read-only disk, logged no full one, and did not start on a hung one, as an independent test showed. A fork that acknowledged changes on both sides needs a restore.

## What no fix can reveal

Let every disk, those of spools and edges included, return to a copy from time T, and every process restart. All inputs then equal those after a power loss at T, in which
nothing was lost and the match must continue. A program decides alike on equal inputs. Wall clocks do not help, because a power loss can last any time.
`CommitReceiptTest.shouldRefuseToContinueAfterEveryDiskIsReverted` is expected to fail.
The same holds if every client lost power before it stored the receipt, or is unreachable when the origin starts: an origin without clients must run too.
For the same reason, a leader on an old disk answers, also to revoked tickets, if no client shows it a receipt [within 1.5 s](bug-old-disks-accept-revoked-ticket.md).
Waiting for an edge's fsync before each acknowledgement would only add one more disk that can be reverted, and stop the match whenever the edges are down.
