package org.gareplay.emulator.harness;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.gareplay.emulator.history.HistoryEvent;
import org.jspecify.annotations.Nullable;

/** The lost heads that have no replacement yet, and which new head would replace which. */
final class Vacancies {
  /** One lost head. */
  static final class Vacancy {
    final HistoryEvent.HeadLost loss;

    /** The lost head's transmit rate before the fault. */
    final double bytesPerUs;

    /** The rate of the cluster's sources over the same time. */
    private final double sourceBytesPerUs;

    /** Whether the head left its cluster's range, so that only a phone within it replaces it. */
    final boolean isOutOfRange;

    /** The lost head, and the successors that were lost before they started. */
    private final Set<Integer> holders = new HashSet<>();

    private long successorLostAtUs = HeadRoles.NEVER_US;
    boolean isClockRunning = true;
    long filledAtUs = Long.MAX_VALUE;

    Vacancy(
        HistoryEvent.HeadLost loss,
        double bytesPerUs,
        double sourceBytesPerUs,
        boolean isOutOfRange) {
      this.sourceBytesPerUs = sourceBytesPerUs;
      this.loss = loss;
      this.isOutOfRange = isOutOfRange;
      this.bytesPerUs = bytesPerUs;
      holders.add(loss.phone());
    }

    /** Returns the sources' {@code currentBytesPerUs} relative to their rate before the fault. */
    double getSourceRatio(double currentBytesPerUs) {
      return sourceBytesPerUs == 0 ? 1 : currentBytesPerUs / sourceBytesPerUs;
    }
  }

  private record HealthyRemoval(long timeUs, int phone) {}

  /** Oldest first. */
  private final Map<Integer, List<Vacancy>> vacanciesByCluster = new TreeMap<>();

  /** By new head, the head that the protocol says it replaces. */
  private final Map<Integer, Integer> predecessors = new HashMap<>();

  private final Map<Integer, Deque<HealthyRemoval>> healthyRemovalsByCluster = new HashMap<>();

  /** The phones that have started as heads, and have not been lost since. */
  private final Set<Integer> healthyHeads = new HashSet<>();

  /** The phones that have been appointed, and have not started since. */
  private final Set<Integer> appointees = new HashSet<>();

  private final Predicate<ShareTrial> isOutOfRange;

  Vacancies(Predicate<ShareTrial> isOutOfRange) {
    this.isOutOfRange = isOutOfRange;
  }

  boolean isEmpty() {
    return vacanciesByCluster.isEmpty();
  }

  /** Passes each cluster that has vacancies, and a copy of them, oldest first. */
  void forEachCluster(BiConsumer<Integer, List<Vacancy>> action) {
    vacanciesByCluster.forEach(
        (cluster, vacancies) -> action.accept(cluster, List.copyOf(vacancies)));
  }

  void onHeadStarted(int phone) {
    healthyHeads.add(phone);
    appointees.remove(phone);
  }

  void onHeadLost(int phone) {
    healthyHeads.remove(phone);
  }

  void addVacancy(Vacancy vacancy) {
    List<Vacancy> vacancies =
        vacanciesByCluster.computeIfAbsent(vacancy.loss.cluster(), key -> new ArrayList<>());
    vacancies.add(vacancy);
    vacancies.sort(Comparator.comparingLong(other -> other.loss.timeUs()));
  }

  void fillVacancy(Vacancy vacancy, long timeUs) {
    vacancy.filledAtUs = timeUs;
    vacanciesByCluster.computeIfPresent(
        vacancy.loss.cluster(),
        (cluster, vacancies) -> {
          vacancies.remove(vacancy);
          return vacancies.isEmpty() ? null : vacancies;
        });
  }

  boolean isVacant(int phone) {
    return vacanciesByCluster.values().stream()
        .flatMap(List::stream)
        .anyMatch(vacancy -> vacancy.loss.phone() == phone);
  }

  void setPredecessor(int phone, int predecessor) {
    predecessors.put(phone, predecessor);
    if (appointees.contains(predecessor)) {
      healthyHeads.remove(predecessor); // Its start belongs to an earlier term.
    }
  }

  boolean isSuccessor(int phone, int predecessor) {
    return Objects.equals(predecessors.get(phone), predecessor);
  }

  @Nullable Integer removePredecessor(int phone) {
    return predecessors.remove(phone);
  }

  void onHealthyHeadRemoved(long timeUs, int phone, int cluster) {
    healthyRemovalsByCluster
        .computeIfAbsent(cluster, key -> new ArrayDeque<>())
        .add(new HealthyRemoval(timeUs, phone));
  }

  /**
   * Unless the protocol names another, an appointee succeeds a healthy head that was just removed.
   */
  void onAppointed(long timeUs, int phone, int cluster) {
    appointees.add(phone);
    Deque<HealthyRemoval> removals = healthyRemovalsByCluster.get(cluster);
    if (removals != null) {
      removals.removeIf(removal -> timeUs - removal.timeUs() > HeadRoles.REACTION_US);
      if (!removals.isEmpty()) {
        predecessors.putIfAbsent(phone, removals.remove().phone());
      }
    }
  }

  /** Returns the vacancy that each trial would fill. No two trials get the same one. */
  Map<ShareTrial, Vacancy> assignVacancies(Collection<ShareTrial> trials) {
    Map<ShareTrial, Vacancy> assignments = new HashMap<>();
    Set<Vacancy> assigned = new HashSet<>();
    for (ShareTrial trial : trials) {
      Vacancy vacancy =
          findVacancy(
              trial.cluster,
              predecessors.get(trial.phone),
              candidate ->
                  candidate.loss.timeUs() <= trial.startUs
                      && !assigned.contains(candidate)
                      && !(candidate.isOutOfRange && isOutOfRange.test(trial)));
      if (vacancy != null) {
        assignments.put(trial, vacancy);
        assigned.add(vacancy);
      }
    }
    return assignments;
  }

  /**
   * Returns whether a head that is lost before its start was to fill a vacancy. It then leaves no
   * second one, and its own successor fills the first.
   */
  boolean absorbLostSuccessor(long timeUs, int phone, int cluster) {
    Vacancy vacancy =
        findVacancy(
            cluster,
            predecessors.get(phone),
            candidate -> candidate.loss.timeUs() < timeUs && candidate.successorLostAtUs != timeUs);
    if (vacancy != null) {
      vacancy.successorLostAtUs = timeUs;
      vacancy.holders.add(phone);
    }
    return vacancy != null;
  }

  /**
   * A head fills the vacancy of its named predecessor, or else the oldest. It fills none if it
   * succeeds a healthy head.
   */
  @Nullable Vacancy findVacancy(
      int cluster, @Nullable Integer predecessor, Predicate<Vacancy> isEligible) {
    List<Vacancy> vacancies =
        vacanciesByCluster.getOrDefault(cluster, List.of()).stream().filter(isEligible).toList();
    return vacancies.stream()
        .filter(vacancy -> vacancy.holders.contains(predecessor))
        .findFirst()
        .orElse(
            vacancies.isEmpty() || healthyHeads.contains(predecessor) ? null : vacancies.get(0));
  }
}
