package org.gareplay.emulator.content;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.content.GenerationBuffer.TRUSTED_SENDER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.gareplay.codec.Projection;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.protocol.access.ContentKey;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.content.GenerationBuffer;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.content.SymbolEncoder;
import org.gareplay.protocol.content.WindowSymbol;
import org.gareplay.protocol.content.WindowSystem;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.record.SignedRecord;
import org.junit.jupiter.api.Test;

class SharedContentTest {
  private final SharedContent shared = new SharedContent();

  @Property(tries = 150, seed = "1")
  void coefficientBufferReturnsTheSameResultsAsTheProductionBuffer(
      @ForAll @IntRange(min = 1, max = 120_000) int length,
      @ForAll long seed,
      @ForAll boolean polluting,
      @ForAll boolean mostlyRecoded) {
    SplittableRandom random = new SplittableRandom(seed);
    byte[] content = createContent(length, seed);
    GenerationInfo generation = describeContent(content);
    SymbolEncoder encoder = shared.getPayloadEngine().createEncoder(generation, content);
    GenerationBuffer relay = new RlncContentEngine().createBuffer(generation);
    GenerationBuffer expected = new RlncContentEngine().createBuffer(generation);
    GenerationBuffer actual = shared.getCoefficientEngine().createBuffer(generation);
    for (int step = 0; expected.tryDecode() == null; step++) {
      assertThat(step).isLessThan(20_000);
      byte[] symbol = encoder.encodeSymbol(random.nextInt(3 * generation.getSymbolCount()));
      if (step > 0 && random.nextInt(10) < (mostlyRecoded ? 8 : 2)) {
        symbol = relay.recodeSymbol(random, false);
      } else {
        relay.addSymbol(symbol.clone(), 0, symbol.length, 1);
      }
      int senderId = random.nextInt(TRUSTED_SENDER, 5);
      if (polluting && senderId != TRUSTED_SENDER && random.nextInt(30) == 0) {
        symbol[random.nextInt(symbol.length)] ^= (byte) random.nextInt(1, 256);
      }
      assertThat(actual.addSymbol(symbol, 0, symbol.length, senderId))
          .isEqualTo(expected.addSymbol(symbol, 0, symbol.length, senderId));
      assertThat(Arrays.equals(actual.tryDecode(), expected.tryDecode())).isTrue();
      assertThat(actual.isPolluted()).isEqualTo(expected.isPolluted());
      assertThat(actual.isRecovering()).isEqualTo(expected.isRecovering());
      if (polluting && random.nextInt(200) == 0) {
        byte[] checksums =
            new Projection(RlncContentEngine.createFormat(generation), seed)
                .computeChecksums(content);
        assertThat(actual.applyChecksums(seed, checksums)).isTrue();
        assertThat(expected.applyChecksums(seed, checksums)).isTrue();
      }
      if (step % 7 == 0) {
        boolean trustedOnly = random.nextBoolean();
        assertThat(actual.getDeficit()).isEqualTo(expected.getDeficit());
        assertThat(actual.recodeSymbol(new SplittableRandom(step), trustedOnly))
            .isEqualTo(expected.recodeSymbol(new SplittableRandom(step), trustedOnly));
      }
    }
    // Checksums in the last step can complete the generation without a further symbol.
    assertThat(actual.tryDecode()).isEqualTo(content);
    assertThat(actual.getPollutingSenders()).isEqualTo(expected.getPollutingSenders());
  }

  @Property(tries = 150, seed = "1")
  void coefficientEngineSolvesWindowsLikeTheProductionEngine(
      @ForAll @IntRange(min = 2, max = 5) int span,
      @ForAll @IntRange(min = -3, max = 8) int surplusCount,
      @ForAll boolean polluting,
      @ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    ContentEngine production = new RlncContentEngine();
    Map<GenerationInfo, byte[]> contents = new LinkedHashMap<>();
    Map<GenerationInfo, GenerationBuffer> expectedBuffers = new LinkedHashMap<>();
    Map<GenerationInfo, GenerationBuffer> actualBuffers = new LinkedHashMap<>();
    List<SymbolEncoder> encoders = new ArrayList<>();
    int missingCount = 0;
    for (int index = 0; index < span; index++) {
      byte[] content = createContent(random.nextInt(16, 30_000), random.nextLong());
      GenerationInfo generation =
          GenerationInfo.describeContent(new SegmentId(1, index), 0, true, content);
      SymbolEncoder encoder = shared.getPayloadEngine().createEncoder(generation, content);
      contents.put(generation, content);
      encoders.add(encoder);
      if (index == 0 || random.nextBoolean()) {
        expectedBuffers.put(generation, production.createBuffer(generation));
        actualBuffers.put(generation, shared.getCoefficientEngine().createBuffer(generation));
        for (int count = random.nextInt(generation.getSymbolCount()); count > 0; count--) {
          byte[] symbol = encoder.encodeSymbol(random.nextInt(2 * generation.getSymbolCount()));
          expectedBuffers.get(generation).addSymbol(symbol, 0, symbol.length, 1);
          actualBuffers.get(generation).addSymbol(symbol, 0, symbol.length, 1);
        }
        missingCount += expectedBuffers.get(generation).getDeficit();
      }
    }
    List<GenerationInfo> generations = List.copyOf(contents.keySet());
    List<WindowSymbol> symbols = new ArrayList<>();
    while (symbols.size() < missingCount + surplusCount) {
      byte[] symbol = WindowSymbol.encodeSymbol(generations, encoders, random.nextInt());
      WindowSymbol parsed = WindowSymbol.parseSymbol(symbol, 0, symbol.length, 2 + symbols.size());
      symbol[parsed.payloadOffset()] ^= (byte) (polluting && symbols.isEmpty() ? 1 : 0);
      symbols.add(parsed);
    }
    List<WindowSystem.Window> windows = List.of(new WindowSystem.Window(generations, symbols));
    WindowSystem.Solution expected =
        production.solveSystem(new WindowSystem(expectedBuffers, windows, contents::get));

    assertThat(
            shared
                .getCoefficientEngine()
                .solveSystem(new WindowSystem(actualBuffers, windows, contents::get)))
        .usingRecursiveComparison()
        .withEqualsForType(Arrays::equals, byte[].class)
        .isEqualTo(expected);
    if (!polluting && surplusCount >= 2) {
      assertThat(expected.contents())
          .containsExactlyElementsOf(expectedBuffers.keySet().stream().map(contents::get).toList());
    }
  }

  @Test
  void payloadPhonesShareBytesOnlyAfterDecodingThem() {
    byte[] content = createContent(1000, 1);
    GenerationInfo generation = describeContent(content);
    SymbolEncoder encoder = shared.getPayloadEngine().createEncoder(generation, content);
    GenerationBuffer buffer = shared.getPayloadEngine().createBuffer(generation);
    byte[] wrong = encoder.encodeSymbol(0);
    wrong[10] ^= 1;
    buffer.addSymbol(wrong, 0, wrong.length, 1);
    assertThat(buffer.tryDecode()).isNull();
    byte[] correct = encoder.encodeSymbol(0);
    buffer.addSymbol(correct, 0, correct.length, 2);
    assertThat(buffer.tryDecode()).isSameAs(content);
  }

  @Test
  void reusedArrayIsZeroedAndIsNeverTheSharedCopy() {
    ContentRegistry registry = new ContentRegistry();
    byte[] first = createContent(1001, 1);
    byte[] second = first.clone();
    GenerationInfo generation = describeContent(first);
    assertThat(registry.exchangeContent(generation, first)).isSameAs(first);
    assertThat(registry.allocateContent(1001)).isNotSameAs(first);
    assertThat(registry.exchangeContent(generation, second)).isSameAs(first);
    assertThat(registry.allocateContent(1001)).isSameAs(second).containsOnly(0);
    assertThat(registry.allocateContent(1001)).isNotSameAs(second);
  }

  @Test
  void eachPhoneHashesTheSharedSegment() {
    byte[] source = createContent(1000, 1);
    LayerChunk chunk = Layers.createChunk(source, source.length, 2000, true);
    Manifest manifest =
        new Manifest(
            new SegmentId(1, 2),
            2000,
            0,
            0,
            false,
            Sha256.hashBytes(source),
            Sha256.hashBytes(chunk.keyBytes()),
            List.of(describeContent(chunk.keyBytes())));
    List<byte[]> contents = List.of(chunk.keyBytes());
    byte[] segment = shared.getPayloadEngine().assembleSegment(manifest, ContentKey.NONE, contents);
    assertThat(segment).isEqualTo(source);
    assertThat(shared.getPayloadEngine().assembleSegment(manifest, ContentKey.NONE, contents))
        .isSameAs(segment);
    segment[0] ^= 1;
    assertThat(shared.getPayloadEngine().assembleSegment(manifest, ContentKey.NONE, contents))
        .isNull();
  }

  @Test
  void cachedSignatureResultsDependOnKeyAndBytes() {
    byte[] privateKey = createContent(32, 1);
    byte[] publicKey = SignedRecord.derivePublicKey(privateKey);
    GenerationAnnouncement body = new GenerationAnnouncement(describeContent(new byte[1]));
    SignedRecord record = SignedRecord.signRecord(body, 0, 0, privateKey);
    byte[] forged = record.getBytes().clone();
    forged[9] ^= 1;
    ContentEngine engine = shared.getCoefficientEngine();
    assertThat(engine.isSignedBy(record, 0, publicKey)).isTrue();
    assertThat(engine.isSignedBy(record, 1, publicKey)).isFalse();
    assertThat(engine.isSignedBy(SignedRecord.parseRecord(forged), 0, publicKey)).isFalse();
    assertThat(engine.isSignedBy(record, 0, SignedRecord.derivePublicKey(new byte[32]))).isFalse();
  }

  @Test
  void enginesShareOnlyRecordsWithEqualBytes() {
    GenerationAnnouncement body = new GenerationAnnouncement(describeContent(new byte[1]));
    SignedRecord record = SignedRecord.signRecord(body, 0, 0, createContent(32, 1));
    SignedRecord copy = SignedRecord.parseRecord(record.getBytes().clone());
    SignedRecord underOtherKey = SignedRecord.signRecord(body, 0, 0, createContent(32, 2));

    assertThat(shared.getPayloadEngine().internRecord(record)).isSameAs(record);
    assertThat(shared.getCoefficientEngine().internRecord(copy)).isSameAs(record);
    assertThat(shared.getCoefficientEngine().internRecord(underOtherKey)).isSameAs(underOtherKey);
  }

  private static byte[] createContent(int length, long seed) {
    byte[] content = new byte[length];
    new SplittableRandom(seed).nextBytes(content);
    return content;
  }

  private static GenerationInfo describeContent(byte[] content) {
    return GenerationInfo.describeContent(new SegmentId(1, 2), 0, true, content);
  }
}
