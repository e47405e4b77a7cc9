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
import java.util.Set;
import java.util.TreeMap;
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

    /** The lost head, and the successors that were lost before they started. */
    private final Set<Integer> holders = new HashSet<>();

    private long successorLostAtUs = HeadRoles.NEVER_US;
    boolean isClockRunning = true;

    Vacancy(HistoryEvent.HeadLost loss, double bytesPerUs) {
      this.loss = loss;
      this.bytesPerUs = bytesPerUs;
      holders.add(loss.phone());
    }
  }

  private record HealthyRemoval(long timeUs, int phone) {}

  /** Oldest first. */
  private final Map<Integer, List<Vacancy>> vacanciesByCluster = new TreeMap<>();

  /** By new head, the head that the protocol says it replaces. */
  private final Map<Integer, Integer> predecessors = new HashMap<>();

  private final Map<Integer, Deque<HealthyRemoval>> healthyRemovalsByCluster = new HashMap<>();

  List<Vacancy> listVacancies() {
    return vacanciesByCluster.values().stream().flatMap(List::stream).toList();
  }

  void addVacancy(Vacancy vacancy) {
    vacanciesByCluster
        .computeIfAbsent(vacancy.loss.cluster(), key -> new ArrayList<>())
        .add(vacancy);
  }

  void removeVacancy(Vacancy vacancy) {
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
              trial.phone,
              trial.cluster,
              predecessors.get(trial.phone),
              candidate ->
                  candidate.loss.timeUs() <= trial.startUs && !assigned.contains(candidate));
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
            phone,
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
   * A head fills its own vacancy if it returns, else that of its named predecessor. Without a name
   * it fills the oldest, preferring those that have no named successor.
   */
  @Nullable Vacancy findVacancy(
      int phone, int cluster, @Nullable Integer predecessor, Predicate<Vacancy> isEligible) {
    return vacanciesByCluster.getOrDefault(cluster, List.of()).stream()
        .filter(isEligible)
        .filter(
            vacancy ->
                vacancy.loss.phone() == phone
                    || predecessor == null
                    || vacancy.holders.contains(predecessor))
        .min(
            Comparator.comparing((Vacancy vacancy) -> vacancy.loss.phone() != phone)
                .thenComparing(vacancy -> predecessors.containsValue(vacancy.loss.phone())))
        .orElse(null);
  }
}
