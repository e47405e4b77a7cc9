# Three connected replicas never elected a leader

- **Found by:** Seed 986 of the origin's campaign with disk faults.
- **Symptom:** One replica stayed in term 4, and two in term 8.
- **Cause:** The two had failed several elections and then restarted, so they supported only the third one's longer log.
  MicroRaft ignores the term of a rejected pre-vote, so the third never learned it.
- **Fix:** A replica adopts that term.
- **Test:** `LostReplicaTest.shouldElectTheLongestLogAlthoughItMissedSeveralTerms`.
- **Cost:** None known; not measured.
