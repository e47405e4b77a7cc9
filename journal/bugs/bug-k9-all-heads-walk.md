# A block played only key layers when all its heads walked away

- **Found by:** The promise check.
- **Symptom:** `walking-heads:basic` had a motion of 0.908.
- **Cause:** As for [three heads](bug-three-walking-heads-stall-cluster.md), and no head remained as a reference.
- **Fix:** When the best head falls to 70 % of the cluster's recent peak, one head is replaced. Its successor shows whether the heads or the channel have changed. The motion is now 1.
- **Test:** `AudienceTest`; `walking-heads:basic` in the slice.
- **Cost:** One needless handover when the whole channel worsens.
