# `replica.token` had an operator's rights

- **Found by:** The review of the changes since 1b9a51d0; a regression of [this fix](bug-feed-needs-equal-admin-tokens.md).
- **Symptom:** On `http_port`, the token could issue tickets, rotate keys and download video.
- **Cause:** The router treated it as the admin token on every route.
- **Fix:** It is valid only for a feed's name, on the three routes that copy recordings and the four that a replica forwards to a feed's host. Elsewhere it gets 401, as in 1b9a51d0. The three refuse the admin token.
- **Test:** `FeedDurabilityTest.shouldAcceptTheReplicaTokenOnlyForFeeds` and `shouldLetOnlyReplicasChangeTheCopiesOfARecording`; both failed before.
- **Cost:** None.
