# A lack of memory deleted a fan's valid video

- **Found by** the test of the uploads' fixes, which limited the decoders' memory.
- **Symptom:** an acknowledged upload was refused and deleted, and a fan's camera lost its acknowledged pieces.
- **Cause:** only ffmpeg's last error, after a non-zero exit, was compared with the host's errors. After a failed allocation, a decoder reports invalid data, or drops pictures and exits with 0.
- **Fix:** `HostErrorDetector` reads each warning and error of a confined process. A lack of a resource is a `ProcessFailedException` whatever the exit code, so the bytes stay for another attempt.
- **Cost:** a damaged file that makes ffmpeg report a failed allocation stays `checking` until it is deleted. An allocation that fails without any such line still looks like damage.
- **Test:** `HostErrorTest`.
