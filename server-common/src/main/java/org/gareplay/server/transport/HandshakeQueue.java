package org.gareplay.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.util.concurrent.EventExecutor;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits connections to their TLS handshakes one at a time, in the order of their first bytes, and
 * the more slowly the longer the input of established connections waits. A connection that its
 * phone closes meanwhile costs no handshake. All channels must be on its event loop. See
 * journal/enrolment-admission.md.
 */
final class HandshakeQueue {
  /** The pause after an admission is this fraction of the input lag. */
  private static final int LAG_DIVISOR = 20;

  /** An edge that stays overloaded still admits up to 200 connections a second. */
  private static final long MAX_PAUSE_US = 5000;

  /** The handshakes of two blocks. */
  private static final int BACKLOG_COUNT = 200;

  /** A client sends only its hello before an answer, and that has under 2 KiB. */
  private static final int MAX_HELLO_BYTES = 8192;

  private final EventExecutor loop;
  private final LongSupplier inputLagUs;
  private final Set<Entry> entries = new LinkedHashSet<>();
  private volatile int waitingCount;
  private boolean admissionScheduled;

  HandshakeQueue(EventExecutor loop, LongSupplier inputLagUs) {
    this.loop = loop;
    this.inputLagUs = inputLagUs;
  }

  /** Returns a channel's first handler, which one from {@code tlsFactory} replaces in its turn. */
  ChannelHandler createHandler(Supplier<ChannelHandler> tlsFactory) {
    return new Entry(tlsFactory);
  }

  /** Any thread may call this. */
  boolean hasBacklog() {
    return waitingCount > BACKLOG_COUNT;
  }

  /** A scheduled task follows a poll of the sockets, which finds the closed ones. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed handshake closes its channel.
  private void scheduleAdmission() {
    waitingCount = entries.size();
    if (!admissionScheduled && !entries.isEmpty()) {
      admissionScheduled = true;
      long pauseUs = Math.min(MAX_PAUSE_US, inputLagUs.getAsLong() / LAG_DIVISOR);
      loop.schedule(this::admitOldest, pauseUs, TimeUnit.MICROSECONDS);
    }
  }

  private void admitOldest() {
    try {
      entries.stream().findFirst().ifPresent(Entry::startHandshake);
    } finally {
      admissionScheduled = false;
      scheduleAdmission();
    }
  }

  /** Keeps the input, which its superclass passes on when it is replaced. */
  private final class Entry extends ByteToMessageDecoder {
    private final Supplier<ChannelHandler> tlsFactory;
    private @Nullable ChannelHandlerContext context;

    Entry(Supplier<ChannelHandler> tlsFactory) {
      this.tlsFactory = tlsFactory;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      int byteCount = input.readableBytes();
      if (byteCount > MAX_HELLO_BYTES) {
        input.skipBytes(byteCount);
        throw new TooLongFrameException(
            "TLS hello has " + byteCount + " bytes, limit is " + MAX_HELLO_BYTES);
      }
      this.context = context;
      entries.add(this);
      scheduleAdmission();
    }

    @Override
    protected void decodeLast(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      entries.remove(this);
      waitingCount = entries.size();
    }

    void startHandshake() {
      entries.remove(this);
      if (context != null && context.channel().isActive()) {
        context.pipeline().replace(this, null, tlsFactory.get());
      }
    }
  }
}
