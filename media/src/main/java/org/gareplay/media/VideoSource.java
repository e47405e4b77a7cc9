package org.gareplay.media;

/**
 * One rendition's H.264 frames, with 32-bit length prefixes and without frame reordering.
 *
 * @param decoderConfig the payload of an {@code avcC} box
 */
@SuppressWarnings("ArrayRecordComponent") // Buffers are passed without copying and never compared.
public record VideoSource(byte[] decoderConfig, FrameSource frames) {}
