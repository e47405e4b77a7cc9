package org.gareplay.server.api;

import java.util.Map;
import java.util.Objects;
import org.gareplay.protocol.venue.Seat;
import org.gareplay.server.origin.entry.IssuedSeat;
import org.gareplay.server.origin.entry.SeatName;
import org.jspecify.annotations.Nullable;

/** A seat in a request: numbers or strings under the names of {@link IssuedSeat#FIELDS}. */
public record SeatView(Map<String, @Nullable Object> fields) {
  public SeatView {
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

  public SeatQuery parseQuery(int blockCount) {
    SeatName name = SeatName.parseFields(this::getField);
    if (IssuedSeat.isPlanned(this::getField)) {
      return new SeatQuery(name, parseIssuedSeat(blockCount).seat(), /* isPlanned= */ true);
    }
    if (name.seat().isEmpty()) {
      throw new IllegalArgumentException("seat must not be empty");
    }
    return new SeatQuery(name, findNumberedSeat(blockCount), /* isPlanned= */ false);
  }

  private @Nullable Seat findNumberedSeat(int blockCount) {
    try {
      return parseIssuedSeat(blockCount).seat();
    } catch (IllegalArgumentException notNumbered) {
      return null;
    }
  }
}
