package org.gareplay.benchmarks.window;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gareplay.codec.Projection;
import org.gareplay.codec.SymbolFormat;
import org.gareplay.codec.WindowEncoder;
import org.gareplay.codec.WindowReceiver;
import org.gareplay.codec.WindowSymbol;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Sha256;

/**
 * A sliding window over a number of segments. Each received byte of a segment's frames is credited
 * to that segment, and pays for window symbols of the frame's kind: source, coded or recoded.
 */
final class WindowCode implements Code {
  private final int windowSegmentCount;
  private final boolean recoding;
  private final int symbolBytes;
  private final WindowEncoder encoder;
  private final List<WindowReceiver.Segment> segments = new ArrayList<>();
  private final int[] firstIndices;
  private final byte[] checksums;
  private final Map<List<Integer>, byte[]> symbols = new HashMap<>();

  /** Without {@code recoding}, frames need no room for explicit coefficients, as in RFC 8681. */
  WindowCode(Trace trace, int windowSegmentCount, boolean recoding) {
    this.windowSegmentCount = windowSegmentCount;
    this.recoding = recoding;
    int maxHeaderBytes =
        WindowSymbol.computeHeaderBytes(1, recoding ? WindowSymbol.MAX_EXPLICIT_COUNT : 0);
    symbolBytes =
        (SymbolFormat.ID_BYTES + GenerationInfo.CODED_BYTES_PER_FRAME - maxHeaderBytes) & ~7;
    encoder = new WindowEncoder(symbolBytes);
    firstIndices = new int[trace.generationLengths().size() + 1];
    SplittableRandom random = new SplittableRandom(1);
    ByteArrayOutputStream allChecksums = new ByteArrayOutputStream();
    for (int segment = 0; segment + 1 < firstIndices.length; segment++) {
      byte[] content =
          new byte[trace.generationLengths().get(segment).stream().mapToInt(bytes -> bytes).sum()];
      random.nextBytes(content);
      Sha256 hash = Sha256.hashBytes(content);
      segments.add(
          new WindowReceiver.Segment(
              firstIndices[segment],
              content.length,
              candidate -> Sha256.hashBytes(candidate).equals(hash)));
      firstIndices[segment + 1] = encoder.appendContent(content);
      allChecksums.writeBytes(
          new Projection(new SymbolFormat(countSymbols(segment), symbolBytes), CHECKSUM_SEED)
              .computeChecksums(content));
    }
    checksums = allChecksums.toByteArray();
  }

  private int countSymbols(int segment) {
    return firstIndices[segment + 1] - firstIndices[segment];
  }

  private int getWindowStart(int segment) {
    return firstIndices[Math.max(0, segment + 1 - windowSegmentCount)];
  }

  /** What one phone has received of one segment. */
  private final class Account {
    final List<Integer> unsentIndices = new ArrayList<>();
    int creditBytes;
    int repairCount;

    Account(int segment, SplittableRandom random) {
      IntStream.range(firstIndices[segment], firstIndices[segment + 1]).forEach(unsentIndices::add);
      Collections.shuffle(unsentIndices, new Random(random.nextLong()));
      // A uniform start makes the rounding to whole symbols unbiased.
      creditBytes = random.nextInt(symbolBytes + Frame.OVERHEAD_BYTES);
    }
  }

  @Override
  public List<Arrival> encodeReceptions(List<Trace.Reception> receptions, SplittableRandom random) {
    List<Account> accounts =
        IntStream.range(0, segments.size())
            .mapToObj(segment -> new Account(segment, random))
            .toList();
    List<Arrival> arrivals = new ArrayList<>();
    for (Trace.Reception reception : receptions) {
      Account account = accounts.get(reception.segment());
      account.creditBytes += reception.length() + Frame.OVERHEAD_BYTES;
      while (spendCredit(reception, account, random, arrivals)) {}
    }
    return arrivals;
  }

  /** Pays for one symbol and returns true, if the credit suffices. */
  private boolean spendCredit(
      Trace.Reception reception, Account account, SplittableRandom random, List<Arrival> arrivals) {
    int segment = reception.segment();
    boolean recoded = reception.symbolId() == SymbolFormat.RECODED_SYMBOL_ID;
    boolean source =
        !recoded
            && reception.symbolId() < SymbolFormat.MAX_SYMBOL_COUNT
            && !account.unsentIndices.isEmpty();
    int headerBytes =
        source
            ? WindowSymbol.computeHeaderBytes(0, 1)
            : WindowSymbol.computeHeaderBytes(1, recoded && recoding ? countSymbols(segment) : 0);
    int costBytes = Frame.OVERHEAD_BYTES + headerBytes + symbolBytes;
    if (account.creditBytes < costBytes) {
      return false;
    }
    account.creditBytes -= costBytes;
    // A recoder that had nothing new of this segment still covers the earlier ones.
    int endIndex = firstIndices[reception.dependent() ? segment : segment + 1];
    if (reception.dependent() && (source || endIndex == getWindowStart(segment))) {
      return true;
    }
    byte[] symbol =
        source
            ? encodeSymbol(account.unsentIndices.remove(account.unsentIndices.size() - 1), 0, 0)
            : encodeSymbol(
                getWindowStart(segment), endIndex, 1000 * segment + account.repairCount++);
    arrivals.add(
        new Arrival(
            reception,
            reception.wrong() ? Code.polluteSymbol(symbol, symbolBytes, random) : symbol,
            headerBytes));
    return true;
  }

  /** An {@code endIndex} of 0 selects a source symbol. All phones share the results. */
  private synchronized byte[] encodeSymbol(int firstIndex, int endIndex, int seed) {
    return symbols.computeIfAbsent(
        List.of(firstIndex, endIndex, seed),
        key ->
            (endIndex == 0
                    ? encoder.encodeSource(firstIndex)
                    : encoder.encodeRepair(firstIndex, endIndex, seed))
                .toBytes());
  }

  @Override
  public Receiver createReceiver() {
    WindowReceiver receiver = new WindowReceiver(symbolBytes);
    return new Receiver() {
      private int windowStart;

      @Override
      public void addSymbol(Arrival arrival) {
        receiver.addSymbol(arrival.bytes());
      }

      @Override
      public boolean tryDecode(int segment) {
        return receiver.tryDecode(segments.get(segment)) != null;
      }

      @Override
      public void finishSegment(int segment) {
        windowStart = getWindowStart(segment + 1);
        receiver.advanceWindow(windowStart);
      }

      @Override
      public boolean isRecovering() {
        return receiver.isRecovering();
      }

      @Override
      public void applyChecksums(int lastSegment) {
        receiver.applyChecksums(
            CHECKSUM_SEED,
            windowStart,
            Arrays.copyOfRange(
                checksums,
                Projection.CHECKSUM_BYTES * windowStart,
                Projection.CHECKSUM_BYTES * firstIndices[lastSegment + 1]));
      }

      @Override
      public int getRetainedBytes() {
        return receiver.getRetainedBytes();
      }
    };
  }
}
