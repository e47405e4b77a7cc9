# At the limit of the log, a restarted origin served nothing

- **Found by:** The independent test of the origin, on real processes.
- **Symptom:** With 2,000,000 entries, edges found no leader, and revocations got 507.
- **Cause:** A leader serves only within 10 minutes of its last entry, and could not write another.
- **Fix:** That limit now applies to video. Commands may add 20,000 entries, and the leader's own entries another
  70,000.
- **Test:** `LogLimitTest`.
- **Cost:** None known; not measured.
