package org.gareplay.server.ingest;

/**
 * A part of a recording that ffprobe can read again.
 *
 * @param minDurationUs the duration that a manifest promises, or 0
 */
record RecordedPart(Input input, long minDurationUs) {}
