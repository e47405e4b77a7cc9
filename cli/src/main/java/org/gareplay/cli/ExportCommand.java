package org.gareplay.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.gareplay.server.api.VideoDownloader;
import org.gareplay.server.ingest.Remuxer;
import org.gareplay.server.storage.StagedPath;
import org.gareplay.server.transport.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code export} command. */
@Command(
    name = "export",
    description = {
      "Write a whole stream or a clip to a new MP4 file, without re-encoding.",
      "Camera pauses are left out. Needs ffmpeg.",
      "Exits with 1 if it wrote a stream without segments whose files are lost."
    })
final class ExportCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private OriginApiOptions api;

  @Option(names = "--stream", paramLabel = "NAME", description = "Stream name (default: live).")
  private @Nullable String stream;

  @Option(
      names = "--stream-id",
      paramLabel = "ID",
      description = "A removed stream whose name was reused (default: the latest of the name).")
  private int streamId;

  @Option(names = "--clip", paramLabel = "NAME", description = "Export this clip instead.")
  private @Nullable String clip;

  @Option(names = "--angle", paramLabel = "INDEX", description = "A moment's angle (default: 0).")
  private int angle;

  @Option(
      names = "--rendition",
      paramLabel = "INDEX",
      description = "Index in the stream's renditions (default: 0, the top one).")
  private int rendition;

  @Parameters(paramLabel = "FILE", description = "The MP4 file, which must not exist.")
  private Path file;

  @Override
  public Integer call() throws IOException {
    if (stream != null && clip != null) {
      throw new IllegalArgumentException("expected at most one of --stream and --clip");
    }
    if (angle != 0 && clip == null) {
      throw new IllegalArgumentException("--angle needs --clip");
    }
    String streamName = stream == null ? "live" : stream;
    ObjectNode result = Json.MAPPER.createObjectNode().put("file", file.toString());
    List<Integer> omittedNumbers = new ArrayList<>();
    try (StagedPath staged = new StagedPath(file)) {
      VideoDownloader downloader = new VideoDownloader(api.connect(), rendition);
      if (clip == null) {
        result.set("stream_ids", downloader.listStreamIds(streamName));
      }
      Remuxer.writeMp4(
          output -> {
            if (clip != null) {
              downloader.downloadClip(clip, angle, output);
            } else {
              omittedNumbers.addAll(downloader.downloadStream(streamName, streamId, output));
            }
          },
          clip == null ? null : downloader.getClipRange(clip, angle),
          staged.getPath());
      staged.commitContent();
    }
    if (!omittedNumbers.isEmpty()) {
      omittedNumbers.forEach(result.putArray("omitted_segments")::add);
      ErrorHandler.printError(
          spec.commandLine(),
          "%s lacks %d saved segments, because no replica could serve a file that they need; see 'gareplay status'"
              .formatted(file, omittedNumbers.size()));
    }
    api.printJson(result.put("bytes", Files.size(file)));
    return omittedNumbers.isEmpty() ? 0 : 1;
  }
}
