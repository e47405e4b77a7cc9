# Collecting files without an entry

**Problem.** A leader sends a file, syncs it, and only then proposes its entry. If it fails in between, the file stays on every replica, and a fan's deletion misses it.
A replica must tell such a file from one whose entry is still to come.

| Option | Verdict |
|---|---|
| Delete by age | A lagging follower, or a leader with a hung sync, has old files whose entries will commit. With this rule in place of the barrier, `BlobCollectionTest` fails. |
| Delete once an entry of a later term is applied | Rejected on paper. A file of an earlier run has no term, so a crashed leader that returns as a follower would wait for the next election. It also misses a copy that arrives after its deletion. |
| Log an intent before each file | Rejected on paper: one more commit on each segment's path, and no help for the files of earlier releases. |
| **Ask the leader for a barrier** | Chosen. It trusts no clock, and costs nothing while no file is unreferenced for 2 s. |

The leader answers after its next sync, when it has proposed every file that it has sent, with the end of its log. Both are in one term and are a majority, so no later leader had sent a file when the request left.
Once the replica has applied that index, a file from before the request that is still unreferenced can never be committed, unless a repeated command sends it anew.
The collector also spares the files of unapplied entries, and waits until the replica has caught up, because a replica that lost its log still holds confirmed copies.

The barrier keeps redundancy; durability does not rest on it. A follower confirms an entry only while it has the file, so after a wrong deletion it would fetch that again.

The references are a hash set of 8 bytes per file. Compacted summaries lack the hashes, so a start reads those entries from the log in the background, and then lists the directory there.
