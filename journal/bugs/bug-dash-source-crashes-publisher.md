# Any DASH source crashed `publish`

- **Found by:** The independent verification of the ingest fixes.
- **Symptom:** Exit code 70 at the second segment. 1b9a51d0 was not affected.
- **Cause:** Fragment headers became events of the decoder, and `RewindFilter` cast all but sound to a picture. No test sent DASH through the pipeline.
- **Fix:** It passes headers on.
- **Test:** The DASH case of `TransportTest.keepsEveryFrameAndTheTone`.
- **Cost:** None.
