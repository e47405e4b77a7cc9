package org.gareplay.emulator.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroundTest {
  @Test
  void overhangingTiers_formCompactBlocksWithinOneTier() {
    List<Seat> seats = createRing(40, 0);
    seats.addAll(createRing(44, 12));
    Ground ground = Ground.divideSeats(seats);
    assertThat(ground.listBlocks().stream().flatMap(block -> block.seats().stream()))
        .hasSameSizeAs(seats)
        .doesNotHaveDuplicates();
    assertThat(ground.listBlocks())
        .allSatisfy(
            block -> {
              assertThat(block.seats()).hasSizeBetween(95, 105);
              assertThat(block.radiusM()).isBetween(3.0, 5.5);
              assertThat(block.seats()).allMatch(seat -> (seat.zM() >= 12) == (block.zM() >= 12));
            });
    assertThat(ground.sectors()).allSatisfy(sector -> assertThat(sector).hasSizeBetween(9, 11));
    assertThat(ground.listBlocks().stream().map(SeatBlock::stand).distinct())
        .hasSize(8)
        .contains("North, from 0 m", "West, from 12 m");
  }

  @Test
  void adjacentSeatsOfDifferentTiers_formSeparateBlocks() {
    List<Seat> seats =
        IntStream.range(0, 10)
            .mapToObj(index -> new Seat(index * 0.5, 0, 0, "Main", index < 4 ? "A" : "B"))
            .toList();
    assertThat(Ground.divideSeats(seats).listBlocks())
        .extracting(block -> block.stand() + ": " + block.seats().size())
        .containsExactly("Main, A: 4", "Main, B: 6");
  }

  @Test
  void seatOrder_doesNotChangeTheResult() {
    List<Seat> seats = createRing(10, 0);
    Ground expected = Ground.divideSeats(seats);
    Collections.shuffle(seats, new Random(1));
    assertThat(Ground.divideSeats(seats)).isEqualTo(expected);
  }

  @Test
  void tooManyIsolatedSeats_areRejected() {
    List<Seat> seats =
        IntStream.range(0, 4097).mapToObj(index -> new Seat(index * 5, 0, 0, "", "")).toList();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Ground.divideSeats(seats))
        .withMessageContaining("4097 blocks");
  }

  private static List<Seat> createRing(double innerRadiusM, double baseHeightM) {
    List<Seat> seats = new ArrayList<>();
    for (int row = 0; row < 16; row++) {
      double radiusM = innerRadiusM + 0.8 * row;
      int seatCount = (int) (2 * Math.PI * radiusM / 0.5);
      for (int index = 0; index < seatCount; index++) {
        double angle = 2 * Math.PI * index / seatCount;
        seats.add(
            new Seat(
                radiusM * Math.cos(angle),
                radiusM * Math.sin(angle),
                baseHeightM + 0.5 * row,
                "",
                ""));
      }
    }
    return seats;
  }
}
