# A truncated upload was accepted

- **Found by:** The independent test of clients.
- **Symptom:** The first 40 % of an MP4, MOV, Matroska, AVI or MPEG-TS file became a shorter clip, without any message.
- **Cause:** ffmpeg decodes as far as a file goes, and exits with 0.
- **Fix:** `TruncationCheck`, now `ContainerLayout`, follows the container's element sizes. An upload that ends inside an element gets 422, and `publish` warns about such a file.
- **Also fixed:** The independent verification found GStreamer's streamed AVI accepted, and a file of 16 million boxes checked for a minute. The check now enters AVI's lists, and stops after 200,000 elements.
- **Test:** `UploadNormaliserTest.rejectsTruncatedUpload`, `rejectsTruncatedAviWhoseDeclaredSizeIsTooSmall`, `acceptsAVendorTrailerAfterTheLastBox`.
- **Cost:** The file of a crashed recorder must be remuxed first. A file without a declared length that ends between two elements is a valid shorter one.
