package org.gareplay.server.origin.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.gareplay.protocol.venue.Seat;
import org.gareplay.server.origin.entry.IssuedSeat;
import org.gareplay.server.origin.entry.SeatName;

/** Finds the seats that have tickets. Not thread-safe. */
public final class SeatIndex {
  private record Key(String block, String row, String seat) {}

  private final Map<Integer, Seat> seatsByPhoneId = new HashMap<>();

  /** A seat with a stand or a tier is also under the key without its block. */
  private final Map<Key, List<IssuedSeat>> seatsByKey = new HashMap<>();

  private final Set<String> renumberedBlocks = new HashSet<>();

  public void addSeat(IssuedSeat issued) {
    if (containsName(issued)) {
      return;
    }
    seatsByPhoneId.put(issued.seat().getSeasonPhoneId(), issued.seat());
    SeatName name = issued.name();
    if (name.seat().isEmpty()) {
      return;
    }
    Seat seat = issued.seat();
    if (!name.block().equals(String.valueOf(seat.block()))
        || !name.seat().equals(String.valueOf(seat.number()))
        || (seat.row() == 0 && !name.row().isEmpty())) {
      renumberedBlocks.add(name.block());
    }
    addKey(name.block(), issued);
    if (!name.block().isEmpty() && !(name.stand().isEmpty() && name.tier().isEmpty())) {
      addKey("", issued);
    }
  }

  private void addKey(String block, IssuedSeat issued) {
    Key key = new Key(block, issued.name().row(), issued.name().seat());
    seatsByKey.computeIfAbsent(key, unused -> new ArrayList<>(1)).add(issued);
  }

  /** Returns whether {@link #addSeat} would change nothing. */
  public boolean containsName(IssuedSeat issued) {
    return containsSeat(issued.seat())
        && (issued.name().seat().isEmpty() || listCandidates(issued.name()).contains(issued));
  }

  public boolean containsSeat(Seat seat) {
    return seat.equals(seatsByPhoneId.get(seat.getSeasonPhoneId()));
  }

  /** Returns whether {@code block} is printed on a ticket that is derived from other numbers. */
  public boolean isRenumbered(String block) {
    return renumberedBlocks.contains(block);
  }

  /** Throws if the ticket of {@code seat} would also be that of another seat. */
  public void checkUniqueTicket(Seat seat) {
    Seat other = seatsByPhoneId.getOrDefault(seat.getSeasonPhoneId(), seat);
    if (!other.equals(seat)) {
      throw new IllegalArgumentException(
          "%s would share its ticket identifier with %s; give one of the two rows a number from 0 to 199"
              .formatted(seat.describeSeat(), other.describeSeat()));
    }
  }

  /** Returns the seats whose names have each part that {@code name} states. */
  public Stream<Seat> findSeats(SeatName name) {
    return listCandidates(name).stream()
        .filter(
            issued ->
                matchesPart(name, name.stand(), issued.name().stand())
                    && matchesPart(name, name.tier(), issued.name().tier()))
        .map(IssuedSeat::seat);
  }

  /** A block identifies a seat without the part that its own list lacked. */
  private static boolean matchesPart(SeatName name, String requested, String issued) {
    return requested.isEmpty()
        || requested.equals(issued)
        || (issued.isEmpty() && !name.block().isEmpty());
  }

  private List<IssuedSeat> listCandidates(SeatName name) {
    return seatsByKey.getOrDefault(new Key(name.block(), name.row(), name.seat()), List.of());
  }
}
