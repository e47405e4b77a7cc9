# A busy host refused and deleted a valid upload

- **Found by:** The independent test a869-storage. Beside six busy loops, the check "exceeded the timeout of 20 s".
- **Cause:** A wall-clock timeout at niceness 19, a signal, and a failed start of the sandbox all counted as an invalid file.
- **Fix:** A confined process is limited by CPU time. A stall, a signal and a lack of memory or descriptors are a `ProcessFailedException`, which releases the claim. A refusal needs two failures on new copies that are readable afterwards.
- **Cost:** A hostile file can take 852 s of CPU time twice, instead of 213 s on the clock twice. A file that crashes ffmpeg stays `checking` until someone deletes it.
- **Test:** `SandboxTest`, `UploadQueueTest.shouldRepeatAFailingCheckUntilItSucceeds`.
