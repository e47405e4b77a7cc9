# Checks of the origin's fixes

## Can the campaign fail?

One fix at a time was reverted, and `OriginCampaignTest.shouldLoseNothingWhileDisksFail` ran its 20 default seeds.

| Reverted | Failing seeds |
|---|---|
| [A damaged log reports the commits that it shows](bugs/bug-corrupt-logs-erase-match.md) | 14 |
| [The log is written again after a restart](bugs/bug-failed-fsync-trusted-after-restart.md) | 11 |
| The same for segment files | 2 |
| [An exclusion counts only if the replica's own intact log agrees](bugs/bug-stale-exclusion-loses-data.md) | 2 |

With all fixes, seeds 0 to 1,499 pass in each of the three variants, at 06343d9b.

## Leads of the code review

| Lead | Result |
|---|---|
| A segment file is trusted after a failed fsync | [Fixed](bugs/bug-failed-fsync-trusted-after-restart.md) |
| A hung disk blocks an excluded replica's return | Reproduced; [no safe fix exists](bugs/bug-hung-follower-blocks-inclusion.md) |
| One under 4 MiB does too, and a full one prevents an exclusion | [Fixed](bugs/bug-full-follower-blocks-inclusion.md) |
| One unavailable file and an absent peer keep a replica at 503; `status` lists no missing files | [Fixed](bugs/bug-repairing-leader-serves-no-replay.md) |
| Corruption found while answering a peer starts no repair | [Fixed](bugs/bug-unreadable-segment-kills-replica.md) |
| `status` needs `admin.token`; `profile` and `link` lack checks | [Fixed](bugs/bug-operator-command-leads.md) |
| A rejected upload's thumbnail is served | [Fixed](bugs/bug-thumbnail-shows-withdrawn-video.md) |
| An upload finishes after its ticket is revoked | [Fixed](bugs/bug-upload-outlives-revocation.md) |
| Fans' responses are written outside their slots | [Fixed](bugs/bug-unread-responses-block-origin-api.md) |
| One limit gives 429 instead of 503 | [Fixed](bugs/bug-ticket-concurrency-status.md) |
| Some 429s lack `Retry-After` | Fixed: all three sources set it. The test of a revoked upload checks that of a second upload; the limit of 200 pending clips has no such test. |
| The manifest cache is smaller than a replay | [Fixed](bugs/bug-rotate-key-replay-storm.md); `EdgeReplayTest.shouldSignTheManifestsOfALargeReplayOnlyOnce` fails with the old size |
