package org.gareplay.emulator.harness;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import org.gareplay.emulator.harness.Vacancies.Vacancy;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.scenario.Action;
import org.jspecify.annotations.Nullable;

/**
 * Records when faults disable heads and when new heads start. The protocol only names whom a head
 * replaces; whether and when it does so is decided from its transmissions, by a {@link ShareTrial}.
 */
final class HeadMonitor {
  private static final long ROLE_POLL_INTERVAL_US = 500_000;
  private static final long UPDATE_INTERVAL_US = 10_000;

  /**
   * The possible removal of a healthy head.
   *
   * @param isPlanned whether an edge reported a planned handover; otherwise a standby took over
   */
  private record Handover(long timeUs, HeadTerm term, boolean isPlanned) {}

  private final RunContext context;
  private final ClusterCoverage coverage;
  private final RecentTransmissions transmissions;
  private final WatchedVideo video;
  private final HeadRoles roles;
  private final FailoverClocks clocks;
  private final FailoverCauses causes = new FailoverCauses();
  private final Vacancies vacancies;

  /** By phone, oldest first. */
  private final Map<Integer, ShareTrial> trials = new LinkedHashMap<>();

  /** The starts that are not in the history yet, so that a loss detected late can claim them. */
  private final List<HeadTerm> unwrittenStarts = new ArrayList<>();

  /** By phone, its current or latest term. */
  private final Map<Integer, HeadTerm> terms = new HashMap<>();

  /** Each waits for the end of a successor's trial, and for the head's reaction. */
  private final Queue<Handover> unverifiedHandovers = new ArrayDeque<>();

  /** The heads that have started in their current term. */
  private final BitSet startedHeads = new BitSet();

  /** Former heads, which may still be transmitting their queues. */
  private final BitSet resignedHeads = new BitSet();

  /** The phones that were appointed, took over or sent video, and have not started since. */
  private final BitSet unstartedHeads = new BitSet();

  private final BitSet serviceablePhones = new BitSet();

  /** By head that was lost to the range of a cluster and is still out of it, that cluster. */
  private final Map<Integer, Integer> unreachedClusters = new HashMap<>();

  /** The standbys that replace a healthy head, if they pass their trial. */
  private final BitSet mistakenStandbys = new BitSet();

  /** For each lost head that has not started again, when it has certainly learned of its loss. */
  private final Map<Integer, Long> staleRoleEndsUs = new HashMap<>();

  private final Set<HeadTerm> falselyEndedTerms = new HashSet<>();
  private long startedHeadBytes;
  private int standInCount;
  private int falseTakeoverCount;

  HeadMonitor(
      RunContext context,
      ClusterCoverage coverage,
      RecentTransmissions transmissions,
      WatchedVideo video) {
    this.video = video;
    this.context = context;
    this.coverage = coverage;
    this.transmissions = transmissions;
    vacancies = new Vacancies(trial -> coverage.reachesAlmostNone(trial.phone, trial.cluster));
    roles = new HeadRoles(context);
    clocks =
        new FailoverClocks(
            context,
            coverage,
            causes,
            video::hasVideoToReceive,
            phone -> startedHeads.get(phone) && !roles.isRemoved(phone),
            phone -> roles.isRemoved(phone) ? null : trials.get(phone));
    context.scheduler.scheduleRepeatedTask(
        ROLE_POLL_INTERVAL_US,
        () -> startedHeads.stream().boxed().toList().forEach(this::pollRole));
    context.scheduler.scheduleRepeatedTask(UPDATE_INTERVAL_US, this::updateTrialsAndClocks);
    context.scheduler.scheduleRepeatedTask(
        ClusterCoverage.SAMPLE_INTERVAL_US, this::updateCoverage);
  }

  int getFalseTakeoverCount() {
    return falseTakeoverCount;
  }

  /** Returns how many standbys started in place of a healthy head, whether or not it stayed. */
  int getStandInCount() {
    return standInCount;
  }

  /** Returns the value of {@code late_failovers} in the report, after the last flush. */
  Map<String, Object> createLateFailoverReport(long runEndUs) {
    return causes.createReportValue(runEndUs);
  }

  /** Returns the phone's sample if it runs as a head, otherwise null. */
  @Nullable PhoneSample sampleIfHead(PhoneState phone) {
    return roles.sampleIfHead(phone);
  }

  /** Handles a change of the actions on a phone; {@code headSample} precedes the change. */
  void onPhoneChanged(PhoneState phone, @Nullable PhoneSample headSample) {
    boolean wasServiceable = serviceablePhones.get(phone.index);
    serviceablePhones.set(phone.index, phone.canServe());
    if (wasServiceable && !phone.canServe()) {
      clocks.onPhoneDisabled(phone);
      endTrial(phone.index);
      if (headSample != null) {
        recordLoss(phone, headSample.cluster(), false);
      }
      endTerm(phone.index);
    } else if (!wasServiceable && phone.canServe()) {
      staleRoleEndsUs.replace(phone.index, context.getActionTimeUs() + HeadRoles.REACTION_US);
    }
    if (phone.hasAction(Action.Walk.class)) {
      clocks.onPhoneWalking(phone);
      coverage.onPhoneWalking(phone);
    }
    roles.onPhoneChanged(phone);
  }

  boolean hasStarted(int phone) {
    return startedHeads.get(phone);
  }

  /** Handles a video frame on the air that claims to come from a head. */
  void onHeadVideo(long timeUs, int sender, int sizeBytes) {
    if (startedHeads.get(sender)) {
      startedHeadBytes += sizeBytes;
      return;
    }
    ShareTrial trial = trials.get(sender);
    PhoneState phone = context.phones.get(sender);
    if (trial == null ? mayStart(phone, timeUs) : trial.beganWithLoneFrame(timeUs)) {
      trial =
          new ShareTrial(
              sender, context.getCurrentCluster(phone), timeUs, trials.remove(sender) != null);
      trials.put(sender, trial);
      unstartedHeads.set(sender);
    }
    if (trial != null) {
      trial.addFrame(sizeBytes);
    }
  }

  void onHeadAppointed(int phone) {
    endTrialOfResignedHead(phone);
    roles.onAppointed(phone);
    unstartedHeads.set(phone);
    pollRole(phone);
    resignedHeads.clear(phone);
    if (!startedHeads.get(phone)) {
      vacancies.onAppointed(
          context.getNowUs(), phone, context.getCurrentCluster(context.phones.get(phone)));
    }
  }

  /** A phone that has left its role within its trial begins another term, with its own start. */
  private void endTrialOfResignedHead(int phone) {
    PhoneSample sample = context.driver.getPhoneSample(phone);
    if (sample != null && !sample.head() && roles.isRemoved(phone)) {
      endTrial(phone);
    }
  }

  void onHeadReplaced(int phone, int replacedPhone) {
    if (!startedHeads.get(phone)) {
      vacancies.setPredecessor(phone, replacedPhone);
    }
  }

  /** Handles a phone that made itself a head. */
  void onTakeover(long timeUs, int phone, int replacedPhone) {
    roles.onTakeover(phone);
    unstartedHeads.set(phone);
    resignedHeads.clear(phone);
    onHeadReplaced(phone, replacedPhone);
    mistakenStandbys.set(
        phone,
        replacedPhone >= 0
            && replacedPhone < context.phones.size()
            && roles.isHealthy(replacedPhone, timeUs)
            && !roles.isRemoved(replacedPhone));
  }

  void onHeadRemoved(long timeUs, int phone, boolean planned) {
    roles.onRemoved(timeUs, phone);
    // After a planned removal the head may continue at another edge, which is no new start.
    if (!planned) {
      endTrial(phone);
      if (roles.isHealthy(phone, timeUs)) {
        countFalseTakeover(startedHeads.get(phone) ? terms.get(phone) : null);
      }
      if (roles.isHealthy(phone, timeUs) && startedHeads.get(phone)) {
        vacancies.onHealthyHeadRemoved(
            timeUs, phone, context.getCurrentCluster(context.phones.get(phone)));
      }
      endTerm(phone);
    } else if (roles.isHealthy(phone, timeUs) && startedHeads.get(phone)) {
      addHandover(timeUs, phone, true);
    }
  }

  void stopClocksOfDisabledClusters() {
    vacancies.forEachCluster(clocks::stopClocksIfClusterIsDisabled);
  }

  /**
   * Writes the starts and the changes of clocks before {@code timeUs} or an earlier undecided
   * trial, and returns that time.
   */
  long writeEventsBefore(long timeUs) {
    long endUs =
        trials.isEmpty() ? timeUs : Math.min(timeUs, trials.values().iterator().next().startUs);
    clocks.writeChangesBefore(endUs);
    for (Iterator<HeadTerm> starts = unwrittenStarts.iterator(); starts.hasNext(); ) {
      HeadTerm start = starts.next();
      if (start.trial.startUs < endUs) {
        starts.remove();
        context.history.accept(
            new HistoryEvent.HeadStarted(
                start.trial.startUs, start.trial.phone, start.trial.cluster, start.replaces));
      }
    }
    return endUs;
  }

  void finishRun() {
    List.copyOf(trials.keySet()).forEach(this::endTrial);
    verifyHandoversBefore(Long.MAX_VALUE);
  }

  private boolean mayStart(PhoneState phone, long timeUs) {
    boolean isClaimSuspect = phone.hasBeenAdversary || resignedHeads.get(phone.index);
    return serviceablePhones.get(phone.index)
        && !unreachedClusters.containsKey(phone.index)
        && !roles.isBeingRemoved(phone.index, timeUs)
        && (!isClaimSuspect || roles.sampleIfHead(phone) != null);
  }

  private void updateCoverage() {
    for (int phone : List.copyOf(unreachedClusters.keySet())) {
      int cluster = context.getCurrentCluster(context.phones.get(phone));
      if (!Objects.equals(unreachedClusters.get(phone), cluster)
          || coverage.reachesMajority(phone, cluster)
          || roles.sampleIfHead(context.phones.get(phone)) == null) {
        unreachedClusters.remove(phone);
        staleRoleEndsUs.replace(phone, context.getNowUs() + HeadRoles.REACTION_US);
        resignedHeads.set(phone);
      }
    }
    for (int phone : startedHeads.stream().toArray()) {
      checkCoverage(context.phones.get(phone), Objects.requireNonNull(terms.get(phone)));
    }
  }

  /**
   * Loses a head that reached most of its cluster and now reaches almost none, without a successor.
   */
  private void checkCoverage(PhoneState phone, HeadTerm term) {
    int cluster = term.trial.cluster;
    if (!term.hasReachedMajority) {
      term.hasReachedMajority = coverage.reachesMajority(phone.index, cluster);
    } else if (coverage.reachesAlmostNone(phone.index, cluster)
        && roles.sampleIfHead(phone) != null
        && context.getCurrentCluster(phone) == cluster
        && trials.keySet().stream().noneMatch(other -> vacancies.isSuccessor(other, phone.index))
        && terms.values().stream()
            .noneMatch(other -> other.hasRelieved(term, context.getNowUs()))) {
      unreachedClusters.put(phone.index, cluster);
      recordLoss(phone, cluster, true);
      endTerm(phone.index);
    }
  }

  private void recordLoss(PhoneState phone, int cluster, boolean isOutOfRange) {
    long timeUs = context.getActionTimeUs();
    boolean hadStarted = startedHeads.get(phone.index);
    Long staleRoleEndUs = staleRoleEndsUs.put(phone.index, Long.MAX_VALUE);
    boolean wasAlreadyLost = staleRoleEndUs != null && timeUs <= staleRoleEndUs;
    vacancies.onHeadLost(phone.index);
    if (!hadStarted
        && (wasAlreadyLost
            || vacancies.isVacant(phone.index)
            || vacancies.absorbLostSuccessor(timeUs, phone.index, cluster))) {
      return;
    }
    HistoryEvent.HeadLost loss =
        new HistoryEvent.HeadLost(
            timeUs, phone.index, cluster, !isOutOfRange && phone.isOperational());
    context.history.accept(loss);
    HeadTerm term = terms.get(phone.index);
    long startUs = term == null ? 0 : term.trial.startUs;
    vacancies.addVacancy(
        new Vacancy(
            loss,
            transmissions.getBytesPerUs(phone.index, startUs, timeUs),
            video.getBytesPerUs(cluster, RecentTransmissions.RETENTION_US),
            isOutOfRange));
    context.getClusterPhones(cluster).stream()
        .filter(other -> other != phone)
        .forEach(other -> pollRole(other.index));
    for (HeadTerm start : unwrittenStarts) {
      if (start.replaces == null && start.trial.startUs > timeUs) {
        fillVacancy(
            start,
            vacancies.findVacancy(
                start.trial.cluster,
                start.predecessor,
                vacancy -> vacancy.loss.timeUs() < start.trial.startUs));
      }
    }
  }

  /** Ends the term of a started head that no longer considers itself one. */
  private void pollRole(int phone) {
    if (startedHeads.get(phone)) {
      PhoneSample sample = context.driver.getPhoneSample(phone);
      if (sample == null || !sample.head()) {
        endTerm(phone);
        resignedHeads.set(phone);
      }
    }
  }

  private void endTerm(int phone) {
    if (startedHeads.get(phone)) {
      Objects.requireNonNull(terms.get(phone)).endUs = context.getActionTimeUs();
    }
    startedHeads.clear(phone);
    mistakenStandbys.clear(phone);
    vacancies.removePredecessor(phone);
  }

  private void updateTrialsAndClocks() {
    double meanPeerBytes =
        trials.isEmpty() ? 0 : startedHeadBytes / (double) Math.max(1, startedHeads.cardinality());
    startedHeadBytes = 0;
    Map<ShareTrial, Vacancy> assignments = vacancies.assignVacancies(trials.values());
    for (ShareTrial trial : List.copyOf(trials.values())) {
      Vacancy vacancy = assignments.get(trial);
      double intervalShare =
          Math.max(
              0, Math.min(1, (context.getNowUs() - trial.startUs) / (double) UPDATE_INTERVAL_US));
      double referenceBytes = ShareTrial.getDefaultReferenceBytes(meanPeerBytes);
      double sourceRatio = 1;
      if (vacancy != null) {
        sourceRatio =
            vacancy.getSourceRatio(
                video.getBytesPerUs(trial.cluster, SimulatedCamera.ACTIVITY_TIMEOUT_US));
        referenceBytes =
            clocks.hasVideoToSend(trial.cluster) ? vacancy.bytesPerUs * UPDATE_INTERVAL_US : 0;
      }
      trial.addInterval(intervalShare * meanPeerBytes, intervalShare * referenceBytes, sourceRatio);
      if (trial.isBehind() || trial.isOver(context.getNowUs())) {
        endTrial(trial, vacancy);
        pollRole(trial.phone); // It may have been dismissed during its trial.
      }
    }
    vacancies.forEachCluster(clocks::takeSample);
    if (!vacancies.isEmpty()) {
      Map<Integer, List<PhoneState>> headsByCluster =
          unstartedHeads.stream()
              .mapToObj(context.phones::get)
              .collect(Collectors.groupingBy(context::getCurrentCluster));
      vacancies.forEachCluster(
          (cluster, clusterVacancies) ->
              sampleSuccessors(
                  cluster, clusterVacancies, headsByCluster.getOrDefault(cluster, List.of())));
    }
    verifyHandoversBefore(context.getNowUs() - ShareTrial.DURATION_US);
  }

  /** Records which vacancies the heads that have not started would fill, if they started now. */
  private void sampleSuccessors(
      int cluster, List<Vacancy> clusterVacancies, List<PhoneState> heads) {
    long nowUs = context.getNowUs();
    List<ShareTrial> successors =
        heads.stream()
            .filter(
                phone ->
                    !startedHeads.get(phone.index)
                        && mayStart(phone, nowUs)
                        && roles.sampleIfHead(phone) != null)
            .map(
                phone ->
                    trials.getOrDefault(
                        phone.index, new ShareTrial(phone.index, cluster, nowUs, false)))
            .sorted(Comparator.comparingLong(trial -> trial.startUs))
            .toList();
    causes.addSample(
        nowUs, clusterVacancies, Set.copyOf(vacancies.assignVacancies(successors).values()));
  }

  /** Two edges, or a standby and an edge, can report the same handover. */
  private void addHandover(long timeUs, int phone, boolean isPlanned) {
    HeadTerm term = terms.get(phone);
    if (term != null && unverifiedHandovers.stream().noneMatch(other -> other.term() == term)) {
      unverifiedHandovers.add(new Handover(timeUs, term, isPlanned));
    }
  }

  /**
   * Counts a false takeover if the head has lost its role, unless the handover was planned and a
   * successor started first. A head keeps its role if it changes edges, or beside a stand-in.
   */
  private void verifyHandoversBefore(long endUs) {
    while (!unverifiedHandovers.isEmpty() && unverifiedHandovers.element().timeUs() < endUs) {
      Handover handover = unverifiedHandovers.remove();
      HeadTerm term = handover.term();
      int phone = term.trial.phone;
      boolean isRelieved =
          handover.isPlanned()
              && terms.values().stream()
                  .anyMatch(other -> other.hasRelieved(term, handover.timeUs()));
      if ((roles.isRemoved(phone) || resignedHeads.get(phone)) && !isRelieved) {
        countFalseTakeover(term);
      }
    }
  }

  /** Counts each term once. An appointee that has not started has none. */
  private void countFalseTakeover(@Nullable HeadTerm term) {
    falseTakeoverCount += term == null || falselyEndedTerms.add(term) ? 1 : 0;
  }

  /** Judges a phone's trial, if it has one, on its transmissions so far. */
  private void endTrial(int phone) {
    ShareTrial trial = trials.get(phone);
    if (trial != null) {
      endTrial(trial, vacancies.assignVacancies(trials.values()).get(trial));
    }
  }

  private void endTrial(ShareTrial trial, @Nullable Vacancy vacancy) {
    trials.remove(trial.phone);
    trial.endTrial();
    if (!trial.isAccepted()) {
      return;
    }
    startedHeads.set(trial.phone);
    unstartedHeads.clear(trial.phone);
    staleRoleEndsUs.remove(trial.phone);
    vacancies.onHeadStarted(trial.phone);
    HeadTerm start = new HeadTerm(trial, vacancies.removePredecessor(trial.phone));
    terms.put(trial.phone, start);
    unwrittenStarts.add(start);
    fillVacancy(start, vacancy);
    if (mistakenStandbys.get(trial.phone) && vacancy == null && start.predecessor != null) {
      standInCount++;
      addHandover(context.getNowUs(), start.predecessor, false);
    }
  }

  private void fillVacancy(HeadTerm start, @Nullable Vacancy vacancy) {
    if (vacancy != null) {
      start.replaces = vacancy.loss.phone();
      vacancies.fillVacancy(vacancy, start.trial.startUs);
    }
  }
}
