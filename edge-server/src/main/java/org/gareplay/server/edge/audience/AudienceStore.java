package org.gareplay.server.edge.audience;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gareplay.server.storage.Directories;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each {@link AudienceRecord} in a file that is replaced atomically. A record stays in memory
 * until it is durable, so a disk that fails or hangs blocks no caller of {@link #putRecord}.
 */
public final class AudienceStore implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(AudienceStore.class);
  private static final Pattern FILE_NAME = Pattern.compile("([0-9a-f]{8})-([0-9]{13})-.*\\.json");
  private static final long CLOSE_TIMEOUT_MS = 1000;

  private final @Nullable Path directory;

  /** In the order of writing. Guarded by {@code this}, like the next field. */
  private final Map<String, AudienceRecord> unwrittenByFileName = new LinkedHashMap<>();

  /** Null unless a write is queued. */
  private @Nullable CompletableFuture<Void> nextWrite;

  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("audience", true));
  private volatile @Nullable String problem;

  /** Without a {@code directory}, all records stay in memory. */
  public AudienceStore(@Nullable Path directory) {
    this.directory = directory;
  }

  /**
   * Replaces the record {@code name}, which starts with its time as 13 digits and a hyphen.
   *
   * @return completes once all records so far are durable; never if that write fails
   */
  synchronized CompletionStage<Void> putRecord(String match, String name, AudienceRecord record) {
    unwrittenByFileName.put(match + "-" + name + ".json", record);
    if (directory == null) {
      return CompletableFuture.completedStage(null);
    }
    if (nextWrite == null) {
      thread.execute(() -> writeFiles(Objects.requireNonNull(directory)));
      nextWrite = new CompletableFuture<>();
    }
    return nextWrite;
  }

  private synchronized Map<String, AudienceRecord> copyUnwrittenRecords() {
    return new LinkedHashMap<>(unwrittenByFileName);
  }

  /** Returns why the latest write failed, or null if it succeeded. */
  @Nullable String findProblem() {
    return problem;
  }

  /** Returns the start of each match's latest record, in UTC milliseconds. */
  public Map<String, Long> listMatches() throws IOException {
    Map<String, Long> timesMs = new TreeMap<>();
    for (String name : listFileNames(copyUnwrittenRecords())) {
      Matcher matcher = FILE_NAME.matcher(name);
      if (matcher.matches()) {
        timesMs.merge(matcher.group(1), Long.parseLong(matcher.group(2)), Math::max);
      }
    }
    return timesMs;
  }

  /** Writes the records of {@code match} as JSON lines, oldest first. */
  public void copyRecords(String match, OutputStream output) throws IOException {
    Map<String, AudienceRecord> unwritten = copyUnwrittenRecords();
    for (String name : listFileNames(unwritten)) {
      Matcher matcher = FILE_NAME.matcher(name);
      if (matcher.matches() && matcher.group(1).equals(match)) {
        AudienceRecord record = unwritten.get(name);
        output.write(
            record == null
                ? Files.readAllBytes(Objects.requireNonNull(directory).resolve(name))
                : AudienceRecord.MAPPER.writeValueAsBytes(record));
        output.write('\n');
      }
    }
  }

  private SortedSet<String> listFileNames(Map<String, AudienceRecord> unwritten)
      throws IOException {
    SortedSet<String> names = new TreeSet<>(unwritten.keySet());
    if (directory != null && Files.isDirectory(directory)) {
      Directories.listEntries(directory).forEach(file -> names.add(file.getFileName().toString()));
    }
    return names;
  }

  private void writeFiles(Path target) {
    Map<String, AudienceRecord> records;
    CompletableFuture<Void> written;
    synchronized (this) {
      records = copyUnwrittenRecords();
      written = Objects.requireNonNull(nextWrite);
      nextWrite = null;
    }
    try {
      if (!Files.isDirectory(target)) {
        Files.createDirectories(target);
        Directories.syncPath(target.toAbsolutePath().resolveSibling(""));
      }
      Path partial = target.resolve("partial");
      for (Map.Entry<String, AudienceRecord> entry : records.entrySet()) {
        Files.write(partial, AudienceRecord.MAPPER.writeValueAsBytes(entry.getValue()));
        Directories.syncPath(partial);
        Files.move(partial, target.resolve(entry.getKey()), StandardCopyOption.ATOMIC_MOVE);
        Directories.syncPath(target);
        synchronized (this) {
          unwrittenByFileName.remove(entry.getKey(), entry.getValue());
        }
      }
      problem = null;
      written.complete(null);
    } catch (IOException e) {
      String description = "cannot store the match report's records in " + target + ": " + e;
      if (problem == null) {
        logger.error("{}", description);
      }
      problem = description;
    }
  }

  /** Completes the queued write, unless the disk hangs. */
  @Override
  public void close() {
    if (!thread.isShutdown()) {
      CompletableFuture<?> written =
          CompletableFuture.runAsync(() -> {}, thread)
              .completeOnTimeout(null, CLOSE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
      thread.shutdown();
      written.join();
    }
  }
}
