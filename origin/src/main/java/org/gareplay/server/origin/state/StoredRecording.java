package org.gareplay.server.origin.state;

import org.gareplay.server.origin.entry.RecordingChange.Checkpoint;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of the pieces that the log holds of one recording.
 *
 * @param checkpoint null unless the clip is a feed that accepted a piece after its approval
 */
public record StoredRecording(
    String clipName, long id, int byteCount, int pieceCount, @Nullable Checkpoint checkpoint) {}
