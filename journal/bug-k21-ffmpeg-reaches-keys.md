# Fans' video reached an unconfined ffmpeg

- **Found by:** The review of known limits.
- **Symptom:** No exploit is known.
- **Cause:** ffmpeg ran with the origin's privileges.
- **Fix:** `Sandbox` applies Landlock before it executes the probe or the decoder. Bubblewrap was rejected, because it needs a package and user namespaces,
  which containers usually deny. Encoders and thumbnails read only the decoder's raw frames and our own encoding.
- **Failed attempt:** JNA first unpacked its library in `/tmp`, which the review of the fix mounted noexec. It now uses the cache directory. An ffmpeg behind a wrapper
  script still gets 501, because the sandbox cannot know what the script runs.
- **Test:** `SandboxTest`.
- **Cost:** Each confined process starts a small JVM first; not measured. Systems without Landlock get only a warning.
