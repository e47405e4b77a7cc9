package org.gareplay.server.origin.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.gareplay.protocol.venue.Seat;
import org.gareplay.server.origin.entry.IssuedSeat;
import org.gareplay.server.origin.entry.SeatName;

/** Finds the seats that have tickets. Not thread-safe. */
public final class SeatIndex {
  /** {@code label} is a section, a block, or empty. */
  private record Key(String label, String row, String seat) {}

  /** Several lists can give one seat different names. */
  private final Map<Integer, List<IssuedSeat>> seatsByPhoneId = new HashMap<>();

  private final Map<Key, List<IssuedSeat>> seatsByKey = new HashMap<>();
  private final Set<String> printedBlocks = new HashSet<>();
  private final Set<String> sectionsWithOtherBlock = new HashSet<>();

  public void addSeat(IssuedSeat issued) {
    if (containsName(issued)) {
      return;
    }
    seatsByPhoneId
        .computeIfAbsent(issued.seat().getSeasonPhoneId(), unused -> new ArrayList<>(1))
        .add(issued);
    SeatName name = issued.name();
    Set<String> labels = new HashSet<>(List.of(name.section(), name.block()));
    // Without a stand or a tier, a request must state the section or the block.
    if (!(name.stand() + name.tier()).isEmpty()) {
      labels.add("");
    } else if (labels.size() > 1) {
      labels.remove("");
    }
    for (String label : name.seat().isEmpty() ? Set.<String>of() : labels) {
      seatsByKey
          .computeIfAbsent(new Key(label, name.row(), name.seat()), unused -> new ArrayList<>(1))
          .add(issued);
    }
    printedBlocks.add(name.block());
    if (!name.block().isEmpty() && !name.block().equals(name.section())) {
      sectionsWithOtherBlock.add(name.section());
    }
  }

  /** Returns whether {@link #addSeat} would change nothing. */
  public boolean containsName(IssuedSeat issued) {
    return listNames(issued.seat()).contains(issued);
  }

  /** Returns {@code seat} under each name that a list has given it. */
  public List<IssuedSeat> listNames(Seat seat) {
    return seatsByPhoneId.getOrDefault(seat.getSeasonPhoneId(), List.of()).stream()
        .filter(issued -> issued.seat().equals(seat))
        .toList();
  }

  /** Returns the seats with {@code label} as their section or block, or all if it is empty. */
  public List<IssuedSeat> listSeats(String label, String row, String seat) {
    return List.copyOf(seatsByKey.getOrDefault(new Key(label, row, seat), List.of()));
  }

  public boolean isPrintedBlock(String label) {
    return printedBlocks.contains(label);
  }

  /** Returns whether a ticket has {@code label} as its section, beside a different block. */
  public boolean isSectionWithOtherBlock(String label) {
    return sectionsWithOtherBlock.contains(label);
  }

  /** Throws if the ticket of {@code issued} would also be that of another seat. */
  public void checkUniqueTicket(IssuedSeat issued) {
    Seat seat = issued.seat();
    for (IssuedSeat other : seatsByPhoneId.getOrDefault(seat.getSeasonPhoneId(), List.of())) {
      if (!other.seat().equals(seat)) {
        throw new IllegalArgumentException(
            "%s would share its ticket identifier with %s; give one of the two rows a number from 0 to 199"
                .formatted(seat.describeSeat(), other.seat().describeSeat()));
      }
      if (!other.name().agreesWith(issued.name()) && !containsName(issued)) {
        throw new IllegalArgumentException(
            ("%s would share its ticket with %s; give it other numbers or, if it is the same"
                    + " seat, leave out the column that differs")
                .formatted(issued.name().describeName(), other.name().describeName()));
      }
    }
  }
}
