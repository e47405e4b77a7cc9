package org.gareplay.emulator.content;

import java.util.SplittableRandom;
import org.gareplay.protocol.content.GenerationBuffer;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.record.GenerationInfo;
import org.jspecify.annotations.Nullable;

/** A production buffer that, having decoded and verified the content, returns the shared copy. */
final class InterningBuffer implements GenerationBuffer {
  private final GenerationInfo generation;
  private final ContentRegistry registry;
  private final GenerationBuffer delegate;

  InterningBuffer(GenerationInfo generation, ContentRegistry registry) {
    this.generation = generation;
    this.registry = registry;
    delegate = new RlncContentEngine().createBuffer(generation);
  }

  @Override
  public AddResult addSymbol(byte[] bytes, int offset, int length, int senderId) {
    return delegate.addSymbol(bytes, offset, length, senderId);
  }

  @Override
  public int getDeficit() {
    return delegate.getDeficit();
  }

  @Override
  public byte @Nullable [] tryDecode() {
    byte[] content = delegate.tryDecode();
    return content == null ? null : registry.internContent(generation, content);
  }

  @Override
  public byte @Nullable [] recodeSymbol(SplittableRandom random, boolean trustedOnly) {
    return delegate.recodeSymbol(random, trustedOnly);
  }

  @Override
  public boolean isPolluted() {
    return delegate.isPolluted();
  }

  @Override
  public boolean isRecovering() {
    return delegate.isRecovering();
  }

  @Override
  public boolean applyChecksums(long seed, byte[] checksums) {
    return delegate.applyChecksums(seed, checksums);
  }

  @Override
  public int[] getPollutingSenders() {
    return delegate.getPollutingSenders();
  }
}
