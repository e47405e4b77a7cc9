package org.gareplay.benchmarks.crowd;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gareplay.benchmarks.crowd.Event.Kind;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.content.SymbolEncoder;
import org.gareplay.protocol.content.WindowSymbol;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.DownlinkMessage.Stripe;
import org.junit.jupiter.api.Test;

/** Plants errors in the four source symbols and one coded symbol of a generation. */
class SupplyVerifierTest {
  private final byte[] signingKey = new byte[32];
  private final byte[] publicKey = SignedRecord.derivePublicKey(signingKey);
  private final List<byte[]> symbols = new ArrayList<>();
  private final List<GenerationInfo> generations = new ArrayList<>();
  private final List<SymbolEncoder> encoders = new ArrayList<>();

  SupplyVerifierTest() {
    for (int number = 0; number < 2; number++) {
      byte[] content = new byte[5000];
      new SplittableRandom(number).nextBytes(content);
      GenerationInfo generation =
          GenerationInfo.describeContent(new SegmentId(1, number, 0), 0, true, content);
      generations.add(generation);
      encoders.add(new RlncContentEngine().createEncoder(generation, content));
    }
    List.of(0, 1, 2, 3, 1000).forEach(id -> symbols.add(encoders.get(1).encodeSymbol(id)));
  }

  /** Supplies each symbol to another head, and returns the second generation's counts by result. */
  private Map<Kind, Integer> verifySymbols() {
    List<Event> history = new ArrayList<>();
    SupplyVerifier verifier = new SupplyVerifier(publicKey, history::add);
    List<byte[]> earlierSymbols = Stream.of(0, 1, 2, 3).map(encoders.get(0)::encodeSymbol).toList();
    for (GenerationInfo generation : generations) {
      history.clear();
      verifier.addRecord(
          SignedRecord.signRecord(new GenerationAnnouncement(generation), 1, 0, signingKey), 0);
      for (byte[] symbol : generation.segment().number() == 0 ? earlierSymbols : symbols) {
        verifier.addStripe(0, new Stripe(generation.id(), 0, true, 1, List.of(symbol)));
      }
      verifier.verifySupplies(Long.MAX_VALUE);
    }
    return history.stream().collect(Collectors.toMap(Event::kind, Event::number));
  }

  @Test
  void acceptsCorrectSymbols() {
    symbols.add(symbols.get(0).clone());
    assertThat(verifySymbols()).isEqualTo(Map.of(Kind.CORRECT_SYMBOLS, 6));
  }

  @Test
  void findsWrongBitInSourceSymbol() {
    symbols.get(1)[100] ^= 1;
    assertThat(verifySymbols()).containsKey(Kind.WRONG_SYMBOLS);
  }

  @Test
  void findsWrongBitInSurplusSymbol() {
    symbols.get(4)[100] ^= 1;
    assertThat(verifySymbols()).isEqualTo(Map.of(Kind.CORRECT_SYMBOLS, 4, Kind.WRONG_SYMBOLS, 1));
  }

  @Test
  void findsWrongBitInWindowSymbol() {
    symbols.add(WindowSymbol.encodeSymbol(generations, encoders, 1));
    symbols.add(WindowSymbol.encodeSymbol(generations, encoders, 2));
    symbols.get(6)[100] ^= 1;
    assertThat(verifySymbols()).isEqualTo(Map.of(Kind.CORRECT_SYMBOLS, 6, Kind.WRONG_SYMBOLS, 1));
  }

  @Test
  void findsWrongCopyOfSymbol() {
    symbols.add(symbols.get(2).clone());
    symbols.get(5)[100] ^= 1;
    assertThat(verifySymbols()).containsKey(Kind.WRONG_SYMBOLS);
  }

  @Test
  void doesNotAcceptTooFewSymbols() {
    symbols.subList(3, 5).clear();
    assertThat(verifySymbols()).isEqualTo(Map.of(Kind.UNVERIFIED_SYMBOLS, 3));
  }

  @Test
  void findsForgedAnnouncement() {
    signingKey[0] = 1;
    assertThat(verifySymbols()).containsOnlyKeys(Kind.FORGED_RECORD, Kind.UNVERIFIED_SYMBOLS);
  }
}
