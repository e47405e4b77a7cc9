package org.gareplay.emulator.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.util.List;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.report.Report;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.radio.Rate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventTest extends HarnessFixture {
  @Test
  void headTarget_selectsBusiestInLastFourSecondsPerCluster() throws IOException {
    startRun("{'at_s': 6, 'action': 'crash', 'target': {'role': 'head', 'count': 1}}");
    driver.heads.addAll(List.of(1, 2, 3, 14));
    transmitHeadFrame(1, 1, 1400);
    transmitHeadFrame(3, 2, 500);
    transmitHeadFrame(3, 3, 400);
    transmitHeadFrame(3, 14, 100);
    advanceTo(6);
    assertThat(driver.lifecycleCalls).containsExactly("crash PHONE 2", "crash PHONE 14");
  }

  @Test
  void memberShare_excludesHeadsAndRoundsDown() throws IOException {
    startRun(
        "{'at_s': 2, 'action': 'pause', 'target': {'role': 'member', 'share': 0.9, 'clusters': [1]}}");
    driver.heads.addAll(List.of(10, 11, 12, 13, 14));
    finishRun();
    assertThat(readEvents(HistoryEvent.Fault.class).get(0).phones())
        .hasSize(4)
        .isSubsetOf(15, 16, 17, 18, 19);
  }

  @Test
  void simultaneousEvents_fireInFileOrderAndShareLabels() throws IOException {
    startRun(
        """
        {'at_s': 2, 'action': 'pause', 'target': {'count': 2}, 'label': 'group'},
        {'at_s': 2, 'action': 'crash', 'target': {'label': 'group'}}""");
    finishRun();
    List<HistoryEvent.Fault> faults = readEvents(HistoryEvent.Fault.class);
    assertThat(faults).extracting(HistoryEvent.Fault::action).containsExactly("pause", "crash");
    assertThat(faults.get(1).phones()).hasSize(4).isEqualTo(faults.get(0).phones());
  }

  @Test
  void timeRanges_areDrawnPerNode() throws IOException {
    startRun("{'at_s': [2, 4], 'duration_s': [5, 6], 'action': 'pause'}");
    finishRun();
    assertThat(readEvents(HistoryEvent.Offline.class))
        .extracting(HistoryEvent::timeUs)
        .hasSize(20)
        .doesNotHaveDuplicates()
        .allMatch(timeUs -> timeUs >= 2e6 && timeUs <= 4e6);
    assertThat(readEvents(HistoryEvent.Online.class).subList(20, 40))
        .allMatch(event -> event.timeUs() >= 7e6 && event.timeUs() <= 10e6);
  }

  @Test
  void crashAtTimeZero_createsLateJoiner() throws IOException {
    startRun("{'at_s': 0, 'duration_s': 3, 'action': 'crash'}");
    assertThat(driver.commandsByPhone).isEmpty();
    finishRun();
    assertThat(readEvents(HistoryEvent.Offline.class)).isEmpty();
    assertThat(readEvents(HistoryEvent.Online.class))
        .hasSize(20)
        .allMatch(event -> event.timeUs() == 3_000_000);
  }

  @Test
  void overlappingCrashes_restartOnceWithWipedDisk() throws IOException {
    startRun(
        """
        {'at_s': 1, 'duration_s': 2, 'action': 'crash', 'wipe': true,
         'target': {'role': 'origin_leader'}, 'label': 'leader'},
        {'at_s': 2, 'duration_s': 3, 'action': 'crash', 'target': {'label': 'leader'}}""");
    advanceTo(4.9);
    assertThat(driver.lifecycleCalls).containsExactly("crash ORIGIN 1");
    advanceTo(5);
    assertThat(driver.lifecycleCalls).containsExactly("crash ORIGIN 1", "wipe NORMAL ORIGIN 1");
  }

  @Test
  void cut_takesPhoneOfflineOnlyWithoutReceiverAndTower() throws IOException {
    startRun(
        """
        {'at_s': 1, 'duration_s': 4, 'action': 'cut', 'links': ['tower']},
        {'at_s': 3, 'duration_s': 4, 'action': 'cut', 'links': ['radio_rx']}""");
    advanceTo(2);
    assertThat(harness.getTower().isReachable(0)).isFalse();
    finishRun();
    assertThat(harness.getTower().isReachable(0)).isTrue();
    assertThat(readEvents(HistoryEvent.Offline.class))
        .extracting(HistoryEvent::timeUs)
        .containsOnly(3_000_000L);
    assertThat(readEvents(HistoryEvent.Online.class))
        .extracting(HistoryEvent::timeUs)
        .containsOnly(0L, 5_000_000L);
  }

  @Test
  void walk_movesAtItsSpeedAndAreaUsesCurrentPositions() throws IOException {
    startRun(
        """
        {'at_s': 0, 'action': 'walk', 'path_m': [[60, 5], [60, 45]], 'speed_mps': 10,
         'spread_m': 2, 'target': {'clusters': [0]}},
        {'at_s': 8, 'action': 'pause', 'target': {'area_m': [58, 43, 62, 47]}},
        {'at_s': 11, 'action': 'crash', 'target': {'area_m': [58, 43, 62, 47]}}""");
    Report report = finishRun();
    assertThat(driver.lifecycleCalls).hasSize(10).allMatch(call -> call.matches("crash PHONE \\d"));
    assertThat(report.formatSummary()).contains("events.1.target selected no node");
  }

  @Test
  void set_appliesGlobalAndTargetValuesUntilUndone() throws IOException {
    startRun(
        """
        {'at_s': 1, 'duration_s': 2, 'action': 'set', 'target': {'clusters': [1]},
         'values': {'phones.downlink_mbps': 0, 'radio.max_rate_mbps': 6, 'tower.sector_mbps': 7}},
        {'at_s': 1, 'duration_s': 2, 'action': 'set', 'target': {'role': 'origin_leader'},
         'values': {'origin.fsync_ms': 80}}""");
    advanceTo(2);
    assertThat(harness.getTower().isReachable(0)).isTrue();
    assertThat(harness.getTower().isReachable(10)).isFalse();
    assertThat(harness.getChannel().getSettings().maxRate()).isEqualTo(Rate.MBPS_6);
    assertThat(driver.capacity.radio().maxRate()).isEqualTo(Rate.MBPS_6);
    assertThat(driver.fsyncUsByReplica.values()).containsExactly(5000L, 80_000L, 5000L);
    advanceTo(3);
    assertThat(harness.getTower().isReachable(10)).isTrue();
    assertThat(driver.capacity.radio().maxRate()).isEqualTo(Rate.MBPS_54);
    assertThat(driver.fsyncUsByReplica.values()).containsOnly(5000L);
  }

  @Test
  void changeOfTowerCapacity_reachesNoEdge() throws IOException {
    startRun(
        """
        {'at_s': 1, 'action': 'set', 'values': {'tower.sector_mbps': 7}},
        {'at_s': 2, 'duration_s': 1, 'action': 'crash', 'target': {'role': 'edge'}},
        {'at_s': 4, 'action': 'set', 'values': {'radio.max_rate_mbps': 6}}""");
    driver.capacity = null;
    advanceTo(1.5);
    assertThat(driver.capacity).isNull();
    advanceTo(3.5);
    assertThat(driver.capacity.sectorMbps()).isEqualTo(100);
    advanceTo(4.5);
    assertThat(driver.capacity.sectorMbps()).isEqualTo(100);
  }

  @Test
  void restartedPhone_keepsItsStreamAndItsAttack() throws IOException {
    startRun(
        """
        {'at_s': 1, 'action': 'pollute', 'share': 0.5},
        {'at_s': 1, 'action': 'subscribe', 'stream': 'other'},
        {'at_s': 2, 'duration_s': 1, 'action': 'crash'}""",
        "streams=[{'name': 'live'}, {'name': 'other', 'audience': 0}]");
    advanceTo(3);
    assertThat(driver.commandsByPhone.get(0))
        .contains(new PhoneCommand.SetPollution(0.5, false), new PhoneCommand.Subscribe("other"));
  }

  @Test
  void recover_requestsMissedSegmentsAndRepeatsPendingOnesAfterRestart() throws IOException {
    startRun(
        """
        {'at_s': 5, 'duration_s': 6, 'action': 'cut', 'links': ['radio_rx'], 'recover': true},
        {'at_s': 12, 'duration_s': 1, 'action': 'crash'}""");
    reportPlayed(0, Outcome.FULL);
    reportPlayed(1, Outcome.KEY_ONLY);
    reportPlayed(2, Outcome.FULL);
    reportPlayed(3, Outcome.SKIPPED);
    advanceTo(11);
    assertThat(driver.commandsByPhone.get(0))
        .endsWith(
            new PhoneCommand.RequestSegments("live", 1, 1),
            new PhoneCommand.RequestSegments("live", 3, 5));
    harness.onPhoneOutput(new PhoneOutput.Fetched(11_000_000, 0, "live", 1, null));
    advanceTo(13);
    assertThat(driver.commandsByPhone.get(0))
        .containsExactly(
            new PhoneCommand.Subscribe("live"), new PhoneCommand.RequestSegments("live", 3, 5));
  }

  @Test
  void clipRequestOfCrashedPhone_isMadeAfterRestart() throws IOException {
    startRun(
        "{'at_s': 1, 'duration_s': 9, 'action': 'crash'}",
        "clips=[{'name': 'goal', 'at_s': 2, 'duration_s': 3, 'audience': 0.5, 'median_delay_s': 0.1}]");
    finishRun();
    assertThat(driver.lifecycleCalls).contains("upload clip goal");
    assertThat(readEvents(HistoryEvent.Requested.class))
        .hasSize(20)
        .allMatch(event -> event.timeUs() == 10_000_000);
  }

  private void reportPlayed(int segment, Outcome outcome) {
    long timeUs = (segment + 2) * 2_000_000L;
    harness.advanceTo(timeUs);
    harness.onPhoneOutput(
        new PhoneOutput.Played(timeUs, 0, "live", segment, outcome, 0, null, timeUs));
  }

  @Test
  void undo_removesItsOwnActionRatherThanAnEarlierEqualOne() throws IOException {
    startRun(
        """
        {'at_s': 2, 'action': 'subscribe', 'stream': 'goal'},
        {'at_s': 4, 'action': 'subscribe', 'stream': 'live'},
        {'at_s': 6, 'duration_s': 2, 'action': 'subscribe', 'stream': 'goal'},
        {'at_s': 2, 'action': 'set', 'values': {'origin.fsync_ms': 7}},
        {'at_s': 4, 'action': 'set', 'values': {'origin.fsync_ms': 9}},
        {'at_s': 6, 'duration_s': 2, 'action': 'set', 'values': {'origin.fsync_ms': 7}}""",
        "streams=[{'name': 'live', 'mbps': 0.4}, {'name': 'goal', 'mbps': 0.4, 'audience': 0}]");
    finishRun();

    assertThat(readEvents(HistoryEvent.Online.class))
        .last()
        .isEqualTo(new HistoryEvent.Online(8_000_000, 19, 1, "live"));
    assertThat(driver.fsyncUsByReplica.values()).containsOnly(9000L);
  }

  @Test
  void setEvents_areRefusedOnlyIfTheirOverlapIsInvalid() throws IOException {
    String events =
        """
        {'at_s': 2, 'duration_s': 1, 'action': 'set', 'values': {'streams.0.size_factor': 9}},
        {'at_s': 4, 'duration_s': 1, 'action': 'set', 'values': {'streams.0.mbps': 4}}""";
    startRun(events);
    finishRun();
    assertThat(readEvents(HistoryEvent.Fault.class)).hasSize(4);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> startRun(events.replace("'at_s': 4", "'at_s': 2.5")))
        .withMessageContainingAll("events.1.values", "size_factor");
  }

  @Test
  void crash_lastsUntilTheDriverCanRestartThePhone() throws IOException {
    startRun("{'at_s': 2, 'duration_s': 0.1, 'action': 'crash'}");
    driver.isRestartReady = false;
    advanceTo(4);
    driver.isRestartReady = true;

    assertThat(finishRun().json().path("warnings").toString()).contains("events.0 outlasted");
    assertThat(readEvents(HistoryEvent.Online.class).subList(20, 40))
        .allMatch(event -> event.timeUs() == 4_020_000);
  }

  @Test
  void setEventsOnDifferentClusters_doNotConflict() throws IOException {
    startRun(
        """
        {'at_s': 2, 'action': 'set', 'values': {'phones.loss.0': 0.25}, 'target': {'clusters': [0]}},
        {'at_s': 3, 'action': 'set', 'values': {'phones.loss.1': 0.15}, 'target': {'clusters': [1]}}""",
        "phones.loss=[0.1, 0.3]");
    finishRun();
    assertThat(readEvents(HistoryEvent.Fault.class)).hasSize(2);
  }

  /** In each case, a phone can get the minimum 0.25 and the maximum 0.15. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        {'at_s': 2, 'action': 'set', 'values': {'phones.loss.0': 0.25}},
        {'at_s': 3, 'action': 'set', 'values': {'phones.loss.0': 0}, 'target': {'clusters': [1]}},
        {'at_s': 4, 'action': 'set', 'values': {'phones.loss.1': 0.15}}""",
        """
        {'at_s': [2, 8], 'action': 'set', 'values': {'phones.loss.0': 0.25}},
        {'at_s': 5, 'action': 'set', 'values': {'phones.loss.0': 0}},
        {'at_s': 10, 'action': 'set', 'values': {'phones.loss.1': 0.15}}""",
        """
        {'at_s': [2, 8], 'duration_s': 0.1, 'action': 'set', 'values': {'phones.loss.0': 0.25}},
        {'at_s': [2, 8], 'duration_s': 0.1, 'action': 'set', 'values': {'phones.loss.1': 0.15}}""",
        """
        {'at_s': 2, 'action': 'set', 'values': {'phones.loss.0': 0.25}, 'target': {'role': 'head'}},
        {'at_s': 3, 'duration_s': 2, 'action': 'set', 'values': {'phones.loss.0': 0}},
        {'at_s': 4, 'action': 'set', 'values': {'phones.loss.1': 0.15}, 'target': {'share': 0.5}}"""
      })
  void setEventsThatMayConflictOnOnePhone_areRefusedBeforeTheRun(String events) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> startRun(events, "phones.loss=[0.1, 0.3]"))
        .withMessageContainingAll("invalid with the other values", "phones.loss");
  }
}
