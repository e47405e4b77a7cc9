package org.gareplay.server.api;

import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.gareplay.protocol.venue.Seat;
import org.gareplay.protocol.venue.VenueMap;
import org.gareplay.server.origin.entry.IssuedSeat;
import org.gareplay.server.origin.entry.SeatName;
import org.gareplay.server.origin.state.SeatIndex;
import org.jspecify.annotations.Nullable;

/** A seat in a request: numbers or strings under the names of {@link IssuedSeat#FIELDS}. */
record SeatView(Map<String, @Nullable Object> fields) {
  /** The seats that an operator may mean. Either component can be absent. */
  record Query(@Nullable Seat numberedSeat, @Nullable SeatName name) {
    Set<Seat> findSeats(SeatIndex index) {
      Set<Seat> seats = new HashSet<>();
      if (name != null) {
        index.findSeats(name).forEach(seats::add);
      }
      // A printed name with an error, such as an omitted row, can be the indexes of another seat.
      boolean mayBeMistyped = name != null && seats.isEmpty() && index.isRenumbered(name.block());
      if (numberedSeat != null && index.containsSeat(numberedSeat) && !mayBeMistyped) {
        seats.add(numberedSeat);
      }
      return seats;
    }
  }

  SeatView {
    fields.forEach(
        (field, value) -> {
          if (!IssuedSeat.FIELDS.contains(field)) {
            throw new IllegalArgumentException("expected only the fields " + IssuedSeat.FIELDS);
          }
          if (!(value == null || value instanceof Integer || value instanceof String)) {
            throw new IllegalArgumentException(field + " must be an integer or a string");
          }
        });
  }

  private String getField(String field) {
    return Objects.toString(fields.get(field), "").strip();
  }

  IssuedSeat parseIssuedSeat(int blockCount) {
    return IssuedSeat.parseFields(this::getField, blockCount);
  }

  Query parseQuery(int blockCount) {
    if (IssuedSeat.isPlanned(this::getField)) {
      return new Query(parseIssuedSeat(blockCount).seat(), null);
    }
    SeatName name = SeatName.parseFields(this::getField);
    if (name.seat().isEmpty()) {
      throw new IllegalArgumentException("seat must not be empty");
    }
    // Beside a stand, a block is the printed one, which need not be an index into the venue file.
    boolean printed = !(name.stand() + name.tier() + getField("section")).isEmpty();
    return new Query(printed ? null : findNumberedSeat(), name);
  }

  private @Nullable Seat findNumberedSeat() {
    try {
      return parseIssuedSeat(VenueMap.MAX_BLOCK_COUNT).seat();
    } catch (IllegalArgumentException notNumbered) {
      return null;
    }
  }
}
