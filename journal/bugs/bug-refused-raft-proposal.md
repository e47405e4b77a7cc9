# MicroRaft's refusal of a proposal was ignored

- **Symptom:** Of 5,001 proposals without a commit, 5,000 were applied, and the leadership continued. The caller of the last would wait forever.
- **Reach:** Shown on the log alone. The origin has one command and at most 512 segments in flight, and logs peaks every 5 s, so it would need hours without a commit.
- **Fix:** A refusal ends the leadership, which every caller already handles.
- **Test:** `ProposalLimitTest`.
