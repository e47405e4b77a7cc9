# Fans' video reached an unconfined ffmpeg

- **Found by:** The review of known limits.
- **Symptom:** No exploit is known.
- **Cause:** ffmpeg ran with the origin's privileges.
- **Fix:** `Sandbox` applies Landlock before it executes the probe or the decoder. Bubblewrap was rejected, because it needs a package and user namespaces,
  which containers usually deny. Encoders and thumbnails read only the decoder's raw frames and our own encoding.
- **Failed attempt:** JNA first unpacked its library in `/tmp`, which the review of the fix mounted noexec. It now uses the cache directory.
- **Without Landlock:** The first fix only warned. Fans' video now gets 501, unless the operator sets a variable.
- **Test:** `SandboxTest`, `SandboxPolicyTest`.
- **Cost:** Each confined process starts a small JVM first; not measured. Systems without Landlock take no fans' video by default.
