package org.gareplay.protocol.edge.schedule;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.gareplay.protocol.content.SymbolEncoder;
import org.gareplay.protocol.content.WindowSymbol;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.tower.DeferredSymbols;

/** Supplies a new coded symbol over {@code window} with each call. */
record CodedSymbolSupplier(List<ContentCatalogue.Entry> window, SplittableRandom random)
    implements Supplier<byte[]> {
  /** Takes one symbol from each supplier. The coded ones are chosen now, and encoded when read. */
  static List<byte[]> takeSymbols(List<Supplier<byte[]>> suppliers) {
    List<DeferredSymbols.Symbol> symbols = new ArrayList<>(suppliers.size());
    for (Supplier<byte[]> supplier : suppliers) {
      if (supplier instanceof CodedSymbolSupplier coded) {
        symbols.add(coded.chooseSymbol());
      } else {
        byte[] bytes = supplier.get();
        symbols.add(new DeferredSymbols.Symbol(bytes.length, () -> bytes));
      }
    }
    return new DeferredSymbols(symbols);
  }

  @Override
  public byte[] get() {
    return chooseSymbol().encoder().get();
  }

  private DeferredSymbols.Symbol chooseSymbol() {
    List<GenerationInfo> infos = new ArrayList<>(window.size());
    List<SymbolEncoder> encoders = new ArrayList<>(window.size());
    for (ContentCatalogue.Entry entry : window) {
      infos.add(entry.info);
      encoders.add(entry.getEncoder());
    }
    int seed = random.nextInt();
    return new DeferredSymbols.Symbol(
        WindowSymbol.computeLength(infos), () -> WindowSymbol.encodeSymbol(infos, encoders, seed));
  }
}
