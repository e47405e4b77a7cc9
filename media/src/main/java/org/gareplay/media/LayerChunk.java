package org.gareplay.media;

/**
 * The bytes that one captured piece of a segment (about 200 ms) appends to each layer. A layer is
 * the concatenation of its chunks' bytes.
 *
 * @param keyBytes key-layer bytes, including the layout information that rejoins the layers
 * @param endOfSegment whether this chunk closes the segment
 */
@SuppressWarnings("ArrayRecordComponent") // Buffers are passed without copying and never compared.
public record LayerChunk(
    byte[] keyBytes, byte[] dependentBytes, int durationMs, boolean endOfSegment) {}
