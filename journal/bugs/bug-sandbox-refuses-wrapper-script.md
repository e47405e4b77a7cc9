# An ffmpeg behind a wrapper script got 501

- **Found by:** The comparison of the ingest fixes with 1b9a51d0.
- **Symptom:** Uploads and feeds failed if `ffmpeg` was a script for a program outside the system's directories.
- **Cause:** The [sandbox](bug-k21-ffmpeg-reaches-keys.md) guessed the program's files from `PATH`.
- **Fix:** `Executable` starts the command once, unconfined and on zeros, and reads the innermost process's executable, arguments, environment and libraries from `/proc`.
  The sandbox runs exactly that. The directories of `LD_LIBRARY_PATH` are no longer readable as a whole.
- **Test:** `SandboxTest.confinesWhatAWrapperScriptRuns`, and the same tests with conda-forge's ffmpeg 9.
- **Cost:** One more process at the first upload. A wrapper that starts a container still gets 501, and a changed wrapper counts only after a restart, or once a file of its former program is gone.
