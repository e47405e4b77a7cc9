package org.gareplay.server.api;

import org.gareplay.protocol.record.Manifest;

/** A saved segment as the HTTP API and the {@code publish} command describe it. */
public record SegmentView(
    String stream,
    int segment,
    String sha256,
    String keySha256,
    int durationMs,
    long capturedAtMs,
    long deadlineMs) {
  public static SegmentView describeSegment(String stream, Manifest manifest) {
    return new SegmentView(
        stream,
        manifest.segment().number(),
        manifest.sha256().toString(),
        manifest.keySha256().toString(),
        manifest.durationMs(),
        manifest.capturedAtMs(),
        manifest.deadlineMs());
  }
}
