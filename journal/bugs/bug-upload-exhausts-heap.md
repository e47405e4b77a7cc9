# Uploads exhausted a small replica's heap

- **Found by:** The independent follow-up of leads.
- **Symptom:** Two 60 s uploads killed a replica with a heap of 256 MiB.
- **Cause:** All six renditions were in memory twice, and the transcoder's permit ended before the commit.
- **Fix:** Segments go to files, and are committed one at a time under the permit. The number of permits follows the heap. Lines of ffmpeg's log and the sum of
  feeds' pieces are bounded too.
- **Test:** `UploadHeapTest`.
- **Cost:** Up to 100 MB of temporary disk per running transcoder. With one upload, the replica kept at most 57 MB after a full collection. Below 112 MiB of
  heap, uploads get 507.
