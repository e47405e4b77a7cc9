package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DamageDetectorTest {
  /**
   * In {@code events}, P is a picture, C a concealment in H.264, M one in MPEG-2, and R a missing
   * reference.
   */
  @ParameterizedTest
  @CsvSource({
    "CPP,true,true,true",
    "CPP,false,true,false",
    "RPP,true,true,false",
    "PCP,true,true,true",
    "PCP,true,false,false",
    "PCPCP,true,false,true",
    "PCPPPPP,false,false,false",
    "PMPPPP,false,false,false",
    "PMPPPPP,false,false,true"
  })
  void ignoresOnlyReportsThatACutExplains(
      String events, boolean wholeStart, boolean wholeEnd, boolean expectedDamaged) {
    DamageDetector detector = new DamageDetector();

    for (int event : events.chars().toArray()) {
      detector.addEvent(
          event == 'P'
              ? new DecoderLog.Picture(0, ColourSpace.fromTags("yuv420p", true, "", "", ""), 30)
              : new DecoderLog.IncompletePicture(event != 'R', event != 'M'));
    }
    detector.endProcess(wholeStart, wholeEnd);

    assertThat(detector.isDamaged()).isEqualTo(expectedDamaged);
  }
}
