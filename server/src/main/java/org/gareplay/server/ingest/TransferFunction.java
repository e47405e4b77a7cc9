package org.gareplay.server.ingest;

/** How a video encodes light. The HDR curves are those of ITU-R BT.2100. */
enum TransferFunction {
  SDR(""),
  HLG("if(lte(ld(0),0.5),ld(0)*ld(0)/3,(exp((ld(0)-0.55991)/0.178833)+0.284669)/12)/0.265"),
  PQ(
      "pow(max(pow(ld(0),0.0126833)-0.8359375,0)/(18.8515625-18.6875*pow(ld(0),0.0126833)),6.27739)*10000/203");

  /**
   * An ffmpeg expression from the signal {@code ld(0)} to linear light with reference white at 1.
   */
  final String linearExpression;

  TransferFunction(String linearExpression) {
    this.linearExpression = linearExpression;
  }

  static TransferFunction fromFfprobeName(String name) {
    return switch (name) {
      case "arib-std-b67" -> HLG;
      case "smpte2084" -> PQ;
      default -> SDR;
    };
  }
}
