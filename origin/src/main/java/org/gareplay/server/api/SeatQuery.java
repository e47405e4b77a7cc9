package org.gareplay.server.api;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.gareplay.protocol.venue.Seat;
import org.gareplay.server.origin.entry.IssuedSeat;
import org.gareplay.server.origin.entry.SeatName;
import org.gareplay.server.origin.state.SeatIndex;
import org.jspecify.annotations.Nullable;

/**
 * The seat that a revocation names.
 *
 * @param numberedSeat the venue's indexes, or null if the request's parts are not valid as such
 * @param isPlanned whether the request states those indexes as {@code venue_block} and {@code
 *     venue_seat}
 */
public record SeatQuery(SeatName name, @Nullable Seat numberedSeat, boolean isPlanned) {
  /** What one {@link SeatIndex} knows about a query, as an immutable copy. */
  public record Lookup(
      List<IssuedSeat> namedSeats,
      List<IssuedSeat> numberedSeats,
      boolean isPrintedBlock,
      boolean isSectionWithOtherBlock) {}

  /** Only a result with one seat and {@code isAmbiguous} unset identifies a seat. */
  public record Result(Set<Seat> seats, boolean isAmbiguous) {
    public boolean isUnique() {
      return !seats.isEmpty() && !isAmbiguous;
    }

    int getSeasonPhoneId() {
      return seats.iterator().next().getSeasonPhoneId();
    }
  }

  public Lookup lookUpSeats(SeatIndex index) {
    String label = name.block().isEmpty() ? name.section() : name.block();
    return new Lookup(
        isPlanned ? List.of() : index.listSeats(label, name.row(), name.seat()),
        numberedSeat == null ? List.of() : index.listNames(numberedSeat),
        index.isPrintedBlock(label),
        index.isSectionWithOtherBlock(label));
  }

  /** Decides across the lookups in all indexes. */
  public Result resolveSeat(List<Lookup> lookups) {
    List<IssuedSeat> numbered =
        lookups.stream().flatMap(lookup -> lookup.numberedSeats.stream()).toList();
    if (isPlanned) {
      return selectSeats(numbered, name::agreesWith);
    }
    // A shared label may be the section of a list whose block was the index.
    Result indexed =
        selectSeats(numbered, issued -> issued.hasSharedLabel() && agreesInSeat(issued));
    if (!name.section().isEmpty() && indexed.isUnique()) {
      return indexed;
    }
    List<IssuedSeat> named =
        lookups.stream().flatMap(lookup -> lookup.namedSeats.stream()).toList();
    Result exact = selectSeats(named, name::equals);
    if (!exact.seats.isEmpty()) {
      return exact;
    }
    Result partial = selectSeats(named, this::isAbbreviationOf);
    boolean mayBeBlockOrSection =
        name.section().isEmpty()
            && !name.block().isEmpty()
            && lookups.stream().anyMatch(Lookup::isSectionWithOtherBlock)
            && (numberedSeat != null || lookups.stream().anyMatch(Lookup::isPrintedBlock));
    return mayBeBlockOrSection || !partial.seats.containsAll(indexed.seats)
        ? new Result(partial.seats, !partial.seats.isEmpty())
        : partial;
  }

  private static Result selectSeats(List<IssuedSeat> candidates, Predicate<SeatName> filter) {
    Set<Seat> seats =
        candidates.stream()
            .filter(issued -> filter.test(issued.name()))
            .map(IssuedSeat::seat)
            .collect(Collectors.toSet());
    return new Result(seats, seats.size() > 1);
  }

  /** Compares every part but the block. */
  private boolean agreesInSeat(SeatName issued) {
    return matchesPart(name.stand(), issued.stand())
        && matchesPart(name.tier(), issued.tier())
        && matchesPart(name.section(), issued.section())
        && name.row().equals(issued.row())
        && name.seat().equals(issued.seat());
  }

  /** Without a section, the request's block may be the ticket's section. */
  private boolean isAbbreviationOf(SeatName issued) {
    return agreesInSeat(issued)
        && (matchesPart(name.block(), issued.block())
            || (name.section().isEmpty() && name.block().equals(issued.section())));
  }

  private static boolean matchesPart(String requested, String issued) {
    return requested.isEmpty() || requested.equals(issued);
  }
}
