package org.gareplay.server.upload;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.javalin.http.Context;
import io.javalin.http.ForbiddenResponse;
import io.javalin.http.NotFoundResponse;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.server.api.ApiRouter;
import org.gareplay.server.api.Requests;
import org.gareplay.server.ingest.UploadNormaliser;
import org.gareplay.server.message.Names;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.UploadChange;
import org.gareplay.server.origin.state.FanUpload;
import org.gareplay.server.origin.state.FanUpload.Stage;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.runtime.OriginReplica;
import org.jspecify.annotations.Nullable;

/** A fan's upload in pieces, which continues on any replica, and its deletion. */
final class TransferRoutes {
  static final String DEFAULT_TITLE = "Fan video";

  private static final int NAME_DIGIT_COUNT = 16;
  private static final String DELETED = "deleted";

  record StartRequest(@Nullable String key, @Nullable Long sizeBytes, @Nullable String title) {}

  /** An upload as openapi.yaml describes it. It has sizes until it is accepted or deleted. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record UploadView(
      String name,
      String state,
      @Nullable Integer sizeBytes,
      @Nullable Integer storedBytes,
      @Nullable String error) {
    UploadView(String name, String state) {
      this(name, state, null, null, null);
    }

    @JsonIgnore
    boolean isReceiving() {
      return state.equals(formatStage(Stage.RECEIVING));
    }
  }

  private final OriginReplica replica;
  private final UploadAdmission admission;
  private final PieceCommitter committer;
  private final PieceReceiver receiver;

  TransferRoutes(
      OriginReplica replica,
      UploadAdmission admission,
      PieceReceiver receiver,
      PieceCommitter committer) {
    this.receiver = receiver;
    this.replica = replica;
    this.admission = admission;
    this.committer = committer;
  }

  void addRoutes(ApiRouter router) {
    router.addFanRoute("POST uploads/start", this::startTransfer);
    router.addAsyncTransferRoute("POST uploads/{name}/data", this::receivePiece);
    router.addFanRoute(
        "GET uploads/{name}",
        context -> context.json(getOwnUpload(context, context.pathParam("name"))));
    router.addFanRoute("DELETE uploads/{name}", this::deleteUpload);
  }

  /** Repeating the request with the same key finds the same upload. */
  private void startTransfer(Context context) throws IOException {
    if (ApiRouter.isOperator(context)) {
      throw new ForbiddenResponse("an upload in pieces needs a ticket; operators use POST uploads");
    }
    StartRequest request = Requests.readJson(context, StartRequest.class);
    String key = Requests.requireField(request.key(), "key");
    if (!key.matches("[!-~]{1,80}")) {
      throw new IllegalArgumentException("key must have 1 to 80 visible ASCII characters");
    }
    long sizeBytes = Requests.requireField(request.sizeBytes(), "size_bytes");
    if (sizeBytes < 1 || sizeBytes > UploadNormaliser.MAX_UPLOAD_BYTES) {
      throw new IllegalArgumentException(
          "size_bytes must be an integer from 1 to " + UploadNormaliser.MAX_UPLOAD_BYTES);
    }
    String title = Names.checkTitle(Objects.requireNonNullElse(request.title(), "").strip());
    int phoneId = ApiRouter.getPhoneId(context);
    String name = replica.queryMatch(match -> chooseName(match, phoneId + " " + key));
    boolean known = replica.queryMatch(match -> findUpload(match, name, phoneId)).isPresent();
    if (!known) {
      admission.admitUpload(context, sizeBytes);
      replica.executeCommand(
          new Command.ChangeRecording(
              new UploadChange.Start(
                  name, phoneId, title.isEmpty() ? DEFAULT_TITLE : title, (int) sizeBytes)));
    }
    UploadView upload = getOwnUpload(context, name);
    replica
        .queryMatch(match -> Optional.ofNullable(match.getUploads().findStart(name)))
        .filter(start -> start.sizeBytes() != sizeBytes)
        .ifPresent(
            start -> {
              throw new CommandException(
                  CommandResult.Status.CONFLICT,
                  "the key belongs to a file of " + start.sizeBytes() + " bytes");
            });
    if (known && upload.isReceiving()) {
      committer.postponeExpiry(name);
      admission.admitPiece(context, name);
    }
    context.json(upload);
  }

  /** A key whose upload was deleted or replaced before its acceptance gets the next name. */
  private static String chooseName(MatchState match, String ticketAndKey) {
    for (int useCount = 0; ; useCount++) {
      String text = useCount == 0 ? ticketAndKey : ticketAndKey + " " + useCount;
      String hash = Sha256.hashBytes(text.getBytes(StandardCharsets.UTF_8)).toString();
      String name = "upload-" + hash.substring(0, NAME_DIGIT_COUNT);
      if (match.getUploads().findStart(name) == null
          || match.getUploads().findUpload(name) != null
          || match.getCatalogue().findClip(name) != null) {
        return name;
      }
    }
  }

  private void receivePiece(Context context) throws IOException {
    String name = context.pathParam("name");
    int offset = Requests.readOffset(context);
    boolean receiving = getOwnUpload(context, name).isReceiving();
    receiver.receivePiece(
        context,
        bytes ->
            (receiving
                    ? committer.commitPiece(name, offset, bytes)
                    : CompletableFuture.<Void>completedFuture(null))
                .thenRun(() -> answerPiece(context, name)),
        () -> committer.postponeExpiry(name));
  }

  private void answerPiece(Context context, String name) {
    UploadView upload = getOwnUpload(context, name);
    if (upload.state().equals(DELETED)) {
      throw new NotFoundResponse("upload \"" + name + "\" was deleted");
    }
    context.json(upload);
  }

  private void deleteUpload(Context context) {
    String name = context.pathParam("name");
    replica.executeCommand(new Command.DeleteUpload(name, ApiRouter.getPhoneId(context)));
    context.json(new UploadView(name, DELETED));
  }

  private UploadView getOwnUpload(Context context, String name) {
    int phoneId = ApiRouter.getPhoneId(context);
    return replica
        .queryMatch(match -> findUpload(match, Names.checkClipName(name), phoneId))
        .orElseThrow(() -> new NotFoundResponse("upload \"" + name + "\" does not exist"));
  }

  private static Optional<UploadView> findUpload(MatchState match, String name, int phoneId) {
    Clip clip = match.getCatalogue().findClip(name);
    if (clip != null) {
      return clip.kind() == Clip.Kind.UPLOAD && clip.phoneId() == phoneId
          ? Optional.of(
              new UploadView(name, match.isSaved(clip.firstSegment()) ? "accepted" : DELETED))
          : Optional.empty();
    }
    FanUpload upload = match.getUploads().findUpload(name);
    return Optional.ofNullable(match.getUploads().findStart(name))
        .filter(start -> start.phoneId() == phoneId)
        .map(start -> upload == null ? new UploadView(name, DELETED) : describeUpload(upload));
  }

  private static UploadView describeUpload(FanUpload upload) {
    return new UploadView(
        upload.getName(),
        formatStage(upload.stage()),
        upload.start().sizeBytes(),
        upload.storedBytes(),
        upload.stage() == Stage.REFUSED ? upload.error() : null);
  }

  private static String formatStage(Stage stage) {
    return stage.name().toLowerCase(Locale.ROOT);
  }
}
