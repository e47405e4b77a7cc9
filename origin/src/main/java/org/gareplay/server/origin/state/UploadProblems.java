package org.gareplay.server.origin.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.gareplay.server.origin.state.FanUpload.Stage;

/** Describes the uploads that make no progress, with the oldest of each kind as the example. */
public final class UploadProblems {
  /** Longer than the queue after a goal. */
  private static final long MAX_WAIT_MS = 300_000;

  private final List<FanUpload> uploads;
  private final List<String> problems = new ArrayList<>();

  private UploadProblems(List<FanUpload> uploads) {
    this.uploads = uploads;
  }

  /** {@code freeBytes} is the space on this replica's disk. */
  public static List<String> listProblems(MatchState match, long nowMs, long freeBytes) {
    UploadProblems report = new UploadProblems(match.getUploads().listUploads());
    report.addProblem(
        upload -> upload.stage() == Stage.PENDING && !upload.error().isEmpty(),
        "could not be transcoded, and need another approval",
        FanUpload::error);
    report.addProblem(
        upload -> upload.needsTranscoder() && upload.attemptCount() > (upload.isClaimed() ? 2 : 1),
        "have failed repeatedly, and are tried again",
        FanUpload::error);
    report.addProblem(
        upload -> isWaiting(upload) && freeBytes < upload.getJobBytes() + FanUpload.MIN_FREE_BYTES,
        "need more free disk space than this replica has",
        upload -> ((upload.getJobBytes() + FanUpload.MIN_FREE_BYTES) >> 20) + " MiB");
    report.addProblem(
        upload -> isWaiting(upload) && nowMs - upload.changedAtMs() > MAX_WAIT_MS,
        "have waited over " + MAX_WAIT_MS / 60_000 + " minutes for a transcoder",
        upload -> "check the replicas' load and logs");
    return List.copyOf(report.problems);
  }

  private static boolean isWaiting(FanUpload upload) {
    return upload.needsTranscoder() && !upload.isClaimed();
  }

  private void addProblem(
      Predicate<FanUpload> filter, String description, Function<FanUpload, String> detail) {
    List<FanUpload> matches = uploads.stream().filter(filter).toList();
    if (!matches.isEmpty()) {
      FanUpload oldest = matches.get(0);
      problems.add(
          "%d upload(s) %s; %s: %s"
              .formatted(matches.size(), description, oldest.getName(), detail.apply(oldest)));
    }
  }
}
