package org.gareplay.benchmarks;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.gareplay.codec.Decoder;
import org.gareplay.codec.Encoder;
import org.gareplay.codec.Recoder;
import org.gareplay.codec.SymbolFormat;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** Times the codec through its public API, from bytes to bytes, at the largest symbol size. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Fork(1)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 1, time = 1)
public class CodecBenchmark {
  /** The symbol count and the number of lost source symbols. */
  @Param({"16:5", "32:10", "64:19", "128:38", "256:77", "220:147"})
  public String shape = "";

  private final SplittableRandom random = new SplittableRandom(1);
  private final BitSet noSymbols = new BitSet();
  private final List<byte[]> receivedSymbols = new ArrayList<>();
  private SymbolFormat format;
  private Encoder encoder;
  private Decoder relay;
  private byte[][] denseSymbols;
  private byte[] recodedSymbol;
  private byte[] decodedContent;

  @Setup
  public void createGeneration() {
    String[] counts = shape.split(":", -1);
    int symbolCount = Integer.parseInt(counts[0]);
    int missingCount = Integer.parseInt(counts[1]);
    format = new SymbolFormat(symbolCount, (SymbolFormat.MAX_SYMBOL_BYTES - symbolCount) & ~7);
    byte[] content = new byte[symbolCount * format.symbolBytes()];
    random.nextBytes(content);
    encoder = new Encoder(format, content);
    for (int symbolId = 0; symbolId < symbolCount + missingCount; symbolId++) {
      if (symbolId >= symbolCount || symbolId * missingCount % symbolCount >= missingCount) {
        receivedSymbols.add(encoder.encodeSymbol(symbolId));
      }
    }
    denseSymbols = new byte[symbolCount][];
    Arrays.setAll(denseSymbols, index -> encoder.encodeSymbol(symbolCount + index));
    recodedSymbol = new byte[format.getEncodedLength(SymbolFormat.RECODED_SYMBOL_ID)];
    decodedContent = new byte[content.length];
    relay = fillDecoder();
    if (!decodeGeneration() || !Arrays.equals(decodedContent, content)) {
      throw new IllegalStateException("shape " + shape + " does not decode to its content");
    }
  }

  @Benchmark
  public void encodeDenseGeneration() {
    encoder.encodeSymbols(random.nextInt(format.symbolCount(), 1 << 30), denseSymbols);
  }

  @Benchmark
  public void encodeOneSymbol() {
    encoder.writePayload(denseSymbols[random.nextInt(denseSymbols.length)]);
  }

  @Benchmark
  public void recodeOneSymbol() {
    Recoder.recodeSymbol(relay, noSymbols, random, recodedSymbol);
  }

  @Benchmark
  public boolean decodeGeneration() {
    return fillDecoder().decodeContent(decodedContent);
  }

  @Benchmark
  public int computeRank() {
    return fillDecoder().computeRank();
  }

  private Decoder fillDecoder() {
    Decoder decoder = new Decoder(format);
    receivedSymbols.forEach(symbol -> decoder.addSymbol(symbol, 0, symbol.length));
    return decoder;
  }
}
