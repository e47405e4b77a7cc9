# Thumbnails showed withdrawn video

- **Found by:** A reading of the code.
- **Symptom:** A rejected upload's picture stayed available, and a trimmed replay's showed the key frame before its in point.
- **Cause:** The cache ignored the clip's state, and the picture was the first stored frame.
- **Fix:** A withdrawn clip has no thumbnail for fans, and the picture is that of the in point.
- **Test:** `ApiConsistencyTest.shouldNotServeTheCachedThumbnailOfARejectedUpload`, `ApiConsistencyTest.shouldShowTheInPointInAThumbnail`.
- **Cost:** Not measured.
