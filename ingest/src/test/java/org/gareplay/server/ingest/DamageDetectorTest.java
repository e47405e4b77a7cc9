package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DamageDetectorTest {
  /**
   * In {@code events}, P is a picture, C a concealment in H.264, M one in MPEG-2, and R a missing
   * reference. S is a frame of sound, and E an error in one.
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
    "PMPPPPP,false,false,true",
    "SESSESSSSS,false,false,false",
    "SSSESSSESSSESSS,false,false,true",
    "SSSSESSS,false,false,true"
  })
  void ignoresOnlyReportsThatACutExplains(
      String events, boolean wholeStart, boolean wholeEnd, boolean expectedDamaged) {
    DamageDetector detector = new DamageDetector();

    for (int event : events.chars().toArray()) {
      detector.addEvent(
          switch (event) {
            case 'P' ->
                new DecoderLog.Picture(0, ColourSpace.fromTags("yuv420p", true, "", "", ""), 30);
            case 'S' -> new DecoderLog.Sound(0, 1152);
            case 'E' -> new DecoderLog.DecodingError(/* audio= */ true);
            default -> new DecoderLog.IncompletePicture(event != 'R', event != 'M');
          });
    }
    detector.endProcess(wholeStart, wholeEnd);

    assertThat(detector.isDamaged()).isEqualTo(expectedDamaged);
  }
}
