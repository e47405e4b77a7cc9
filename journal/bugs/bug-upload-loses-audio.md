# Uploads lost late or trailing sound

- **Found by:** The independent test of ingest.
- **Symptom:** A 13 s file became 3 s, and a file whose audio starts at 8 s became silent.
- **Cause:** The last picture got its predecessor's duration. The probe ended before the track's first packet.
- **Fix:** The last picture lasts until the sound ends. A declared track without parameters causes a second, complete probe. The new test also showed that
  silence ran ahead of returning audio and cut its first 0.2 s; in recordings it now trails.
- **Test:** `SourceRecoveryTest.keepsAllSoundOfAnUpload`.
- **Cost:** A file whose sound alone exceeds 64 s is refused.
