package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.gareplay.protocol.venue.Seat;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.origin.entry.IssuedSeat;
import org.gareplay.server.origin.state.SeatIndex;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** For a seat without a row, a869f147 stored nothing that tells a section from a printed block. */
class SharedLabelTest {
  private final SeatIndex index = new SeatIndex();

  @Test
  void shouldNotTakeAnIndexForAPrintedBlock() {
    addSeat(0, 0, "1", "1");
    addSeat(1, 3, "2", "3");

    assertThat(resolveSeat(Map.of("block", "1", "seat", "3")).isUnique()).isFalse();
    assertThat(resolveSeat(Map.of("block", "2", "seat", "3")).seats())
        .containsExactly(new Seat(1, 0, 3));
  }

  @Test
  void shouldRevokeALineWithASectionAndAnIndex() {
    addSeat(0, 5, "main", "5");
    addSeat(1, 5, "main", "5");

    assertThat(resolveSeat(Map.of("section", "Main", "block", "1", "seat", "5")).seats())
        .containsExactly(new Seat(1, 0, 5));
    assertThat(resolveSeat(Map.of("section", "Main", "block", "2", "seat", "5")).seats()).isEmpty();
  }

  @Test
  void shouldRefuseABlockThatIsOneSeatsLabelAndMayBeAnothersIndex() {
    addSeat(0, 5, "1", "5");
    addSeat(1, 5, "2", "5");

    assertThat(resolveSeat(Map.of("block", "1", "seat", "5")).isAmbiguous()).isTrue();
  }

  @Test
  @ExpectedToFail("The block was never stored, so a seat of another block cannot be excluded")
  void shouldRevokeAPlannedSeatByItsSectionAndPrintedBlock() {
    addSeat(0, 0, "main", "5");

    assertThat(resolveSeat(Map.of("section", "Main", "block", "B12", "seat", "5")).isUnique())
        .isTrue();
  }

  private void addSeat(int block, int number, String label, String seat) {
    WireWriter out = new WireWriter().writeInt16(block).writeInt16(0).writeInt16(number);
    List.of("", "", label, "", seat).forEach(out::writeString);
    index.addSeat(IssuedSeat.readWithSharedLabel(new WireReader(out.toByteArray())));
  }

  private SeatQuery.Result resolveSeat(Map<String, Object> fields) {
    SeatQuery query = new SeatView(fields).parseQuery(4);
    return query.resolveSeat(List.of(query.lookUpSeats(index)));
  }
}
