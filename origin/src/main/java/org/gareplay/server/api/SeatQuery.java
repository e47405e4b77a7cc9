package org.gareplay.server.api;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
      boolean isPrinted,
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
        index.isPrinted(label),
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
    if (lookups.stream().noneMatch(Lookup::isPrinted)) {
      // Tickets without a known section or block may print these numbers under another heading.
      return selectSeats(
          numbered,
          issued -> statesOnlyNumbers() && !(issued.section() + issued.block()).isEmpty());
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
    return mayBeBlockOrSection ? new Result(partial.seats, !partial.seats.isEmpty()) : partial;
  }

  private static Result selectSeats(List<IssuedSeat> candidates, Predicate<SeatName> filter) {
    Set<Seat> seats =
        candidates.stream()
            .filter(issued -> filter.test(issued.name()))
            .map(IssuedSeat::seat)
            .collect(Collectors.toSet());
    return new Result(seats, seats.size() > 1);
  }

  private boolean statesOnlyNumbers() {
    return Stream.of(name.stand(), name.tier(), name.section()).allMatch(String::isEmpty);
  }

  /** Without a section, the request's block may be the ticket's section. */
  private boolean isAbbreviationOf(SeatName issued) {
    return matchesPart(name.stand(), issued.stand())
        && matchesPart(name.tier(), issued.tier())
        && matchesPart(name.section(), issued.section())
        && (matchesPart(name.block(), issued.block())
            || (name.section().isEmpty() && name.block().equals(issued.section())));
  }

  private static boolean matchesPart(String requested, String issued) {
    return requested.isEmpty() || requested.equals(issued);
  }
}
