package org.gareplay.emulator.harness;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.gareplay.emulator.harness.Vacancies.Vacancy;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.scenario.Action;
import org.jspecify.annotations.Nullable;

/**
 * Stops and starts the failover clock of each lost head, and records that in the history. With k
 * candidates, the clocks of a cluster's k oldest losses run.
 *
 * <p>A phone is a candidate until its start, which is known only when its {@link ShareTrial} ends.
 * Each cluster is therefore sampled first, and the sample is evaluated up to a second later.
 */
final class FailoverClocks {
  /** The longest time for which a new process that no edge has answered is no candidate. */
  private static final long MAX_ENROLMENT_US = 2_000_000;

  /**
   * A phone that is a candidate unless {@code trial} passes.
   *
   * @param vacancies those that it can fill; a stalled phone must be in range of the lost head
   */
  private record Candidate(int phone, @Nullable ShareTrial trial, List<Vacancy> vacancies) {}

  private record Sample(long timeUs, List<Vacancy> vacancies, List<Candidate> candidates) {}

  private final RunContext context;
  private final ClusterCoverage coverage;
  private final FailoverCauses causes;
  private final Predicate<PhoneState> hasVideoToReceive;
  private final IntPredicate isHead;
  private final Function<Integer, @Nullable ShareTrial> trials;
  private final PriorityQueue<Sample> samples =
      new PriorityQueue<>(Comparator.comparingLong(Sample::timeUs));

  /** The phones that may have joined another cluster. */
  private final BitSet walkers = new BitSet();

  /** When each phone last became unable to serve. */
  private final long[] disabledAtUs;

  FailoverClocks(
      RunContext context,
      ClusterCoverage coverage,
      FailoverCauses causes,
      Predicate<PhoneState> hasVideoToReceive,
      IntPredicate isHead,
      Function<Integer, @Nullable ShareTrial> trials) {
    this.context = context;
    this.coverage = coverage;
    this.causes = causes;
    this.hasVideoToReceive = hasVideoToReceive;
    this.isHead = isHead;
    this.trials = trials;
    disabledAtUs = new long[context.phones.size()];
  }

  void onPhoneDisabled(PhoneState phone) {
    disabledAtUs[phone.index] = context.getActionTimeUs();
  }

  void onPhoneWalking(PhoneState phone) {
    walkers.set(phone.index);
  }

  /** Samples the candidates for the {@code vacancies} of one cluster, which are oldest first. */
  void takeSample(int cluster, List<Vacancy> vacancies) {
    samples.add(
        new Sample(
            context.getNowUs(),
            vacancies,
            hasVideoToSend(cluster) ? listCandidates(cluster, vacancies) : List.of()));
  }

  /**
   * Stops the clocks if their cluster has no serviceable phone left, as of the loss of the last
   * one, which may have been detected seconds later.
   */
  void stopClocksIfClusterIsDisabled(int cluster, List<Vacancy> vacancies) {
    List<PhoneState> phones = context.getClusterPhones(cluster);
    if (phones.stream().anyMatch(PhoneState::canServe)) {
      return;
    }
    long stopUs =
        phones.stream()
            .mapToLong(phone -> disabledAtUs[phone.index])
            .reduce(context.getActionTimeUs(), Math::max);
    samples.removeIf(
        sample -> sample.timeUs() >= stopUs && sample.vacancies().get(0).loss.cluster() == cluster);
    samples.add(new Sample(stopUs, vacancies, List.of()));
  }

  /** Evaluates the samples before {@code endUs}. Every trial that began earlier must have ended. */
  void writeChangesBefore(long endUs) {
    while (!samples.isEmpty() && samples.element().timeUs() < endUs) {
      evaluateSample(samples.remove());
    }
  }

  boolean hasVideoToSend(int cluster) {
    return context.driver.getOriginLeader().isPresent()
        && context.getClusterEdges(cluster).stream()
            .anyMatch(
                edge ->
                    edge.isRunning()
                        && !edge.isCut(Action.Link.TOWER)
                        && context.canReachOrigin(edge))
        && streamPossibleMembers(cluster)
            .anyMatch(
                phone ->
                    hasVideoToReceive.test(phone) && context.getCurrentCluster(phone) == cluster);
  }

  private Stream<PhoneState> streamPossibleMembers(int cluster) {
    return Stream.concat(
        context.getClusterPhones(cluster).stream(),
        walkers.stream()
            .mapToObj(context.phones::get)
            .filter(phone -> phone.seat.cluster() != cluster));
  }

  /** A collapse of the tower is the protocol's doing, so it disqualifies no candidate. */
  private List<Candidate> listCandidates(int cluster, List<Vacancy> vacancies) {
    Iterator<PhoneState> phones = streamPossibleMembers(cluster).iterator();
    List<Candidate> candidates = new ArrayList<>();
    // Further candidates change nothing once every vacancy has a certain one.
    for (int certainCount = 0; certainCount < vacancies.size() && phones.hasNext(); ) {
      PhoneState phone = phones.next();
      if (isCandidate(phone, cluster)) {
        ShareTrial trial = trials.apply(phone.index);
        List<Vacancy> fillable = selectInRange(vacancies, phone);
        certainCount += fillable.size() < vacancies.size() || trial != null ? 0 : 1;
        candidates.add(new Candidate(phone.index, trial, fillable));
      }
    }
    return candidates;
  }

  private boolean isCandidate(PhoneState phone, int cluster) {
    return phone.canServe()
        && !isHead.test(phone.index)
        && (context.tower.getLastDownlinkUs(phone.index) >= phone.startedAtUs
            || context.getNowUs() - phone.startedAtUs >= MAX_ENROLMENT_US)
        && context.getCurrentCluster(phone) == cluster;
  }

  private List<Vacancy> selectInRange(List<Vacancy> vacancies, PhoneState phone) {
    return vacancies.stream()
        .filter(
            vacancy ->
                !context.tower.isStalled(phone.index)
                    || context.channel.isInRange(vacancy.loss.phone(), phone.index))
        .filter(
            vacancy ->
                !vacancy.isOutOfRange
                    || coverage.reachesMajority(phone.index, vacancy.loss.cluster()))
        .toList();
  }

  /** A withholding head is outside the promise, so it keeps no candidate from another loss. */
  private void evaluateSample(Sample sample) {
    Set<Integer> candidates = new HashSet<>();
    int runningCount = 0;
    for (Vacancy vacancy : sample.vacancies()) {
      if (vacancy.filledAtUs <= sample.timeUs()) {
        continue;
      }
      List<Integer> ownCandidates =
          sample.candidates().stream()
              .filter(candidate -> candidate.trial() == null || !candidate.trial().isAccepted())
              .filter(candidate -> candidate.vacancies().contains(vacancy))
              .map(Candidate::phone)
              .toList();
      candidates.addAll(ownCandidates);
      boolean isRunning = !ownCandidates.isEmpty() && candidates.size() > runningCount;
      runningCount += isRunning && !vacancy.loss.withholding() ? 1 : 0;
      setRunning(vacancy, Math.max(vacancy.loss.timeUs(), sample.timeUs()), isRunning);
    }
  }

  private void setRunning(Vacancy vacancy, long timeUs, boolean isRunning) {
    if (vacancy.isClockRunning != isRunning) {
      vacancy.isClockRunning = isRunning;
      causes.onClockChanged(vacancy, timeUs, isRunning);
      HistoryEvent.HeadLost loss = vacancy.loss;
      context.history.accept(
          new HistoryEvent.FailoverClock(
              timeUs, loss.phone(), loss.timeUs(), loss.cluster(), isRunning));
    }
  }
}
