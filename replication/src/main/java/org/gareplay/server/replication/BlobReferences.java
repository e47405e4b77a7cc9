package org.gareplay.server.replication;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Records, by hash, the blobs that applied entries reference, and the files that none does yet. */
final class BlobReferences {
  private static final int BUCKET_COUNT = 1 << 16;

  /** A hash set in 8 bytes per element, because a match has millions of blobs. */
  private final long[][] buckets = new long[BUCKET_COUNT][];

  /** When each unreferenced file was last written or found, oldest first. */
  private final Map<Long, Long> unreferencedTimesUs = new LinkedHashMap<>();

  BlobReferences() {
    Arrays.fill(buckets, new long[0]);
  }

  boolean isReferenced(long hash) {
    for (long element : buckets[getBucketIndex(hash)]) {
      if (element == hash) {
        return true;
      }
    }
    return false;
  }

  void addReference(long hash) {
    unreferencedTimesUs.remove(hash);
    if (!isReferenced(hash)) {
      int index = getBucketIndex(hash);
      long[] bucket = Arrays.copyOf(buckets[index], buckets[index].length + 1);
      bucket[bucket.length - 1] = hash;
      buckets[index] = bucket;
    }
  }

  void removeReference(long hash) {
    int index = getBucketIndex(hash);
    buckets[index] = Arrays.stream(buckets[index]).filter(element -> element != hash).toArray();
  }

  void addFile(long hash, long nowUs) {
    if (!isReferenced(hash)) {
      unreferencedTimesUs.remove(hash);
      unreferencedTimesUs.put(hash, nowUs);
    }
  }

  void removeFile(long hash) {
    unreferencedTimesUs.remove(hash);
  }

  /** Returns up to {@code limit} unreferenced files that were added before {@code endUs}. */
  List<Long> listUnreferencedFiles(long endUs, int limit) {
    return unreferencedTimesUs.entrySet().stream()
        .limit(limit)
        .filter(file -> file.getValue() < endUs)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static int getBucketIndex(long hash) {
    return Long.hashCode(hash) & (BUCKET_COUNT - 1);
  }
}
