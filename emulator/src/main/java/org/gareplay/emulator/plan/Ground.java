package org.gareplay.emulator.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gareplay.emulator.scenario.TowerSettings;
import org.gareplay.protocol.venue.VenueMap;
import org.gareplay.server.transport.VenueFile;

/** A ground's seat blocks, grouped by tower sector. Blocks are numbered sector by sector. */
public record Ground(List<List<SeatBlock>> sectors) {
  private static final int BLOCK_SEAT_COUNT = 100;
  private static final int SECTOR_BLOCK_COUNT = 10;
  private static final int EDGES_PER_SECTOR = 2;
  private static final int FAN_PORT = 8443;
  private static final List<String> DIRECTIONS = List.of("East", "North", "West", "South");

  /** Divides {@code seats}, which must be distinct. The result does not depend on their order. */
  public static Ground divideSeats(List<Seat> seats) {
    List<Seat> sorted =
        seats.stream()
            .sorted(
                Comparator.comparingDouble(Seat::zM)
                    .thenComparingDouble(Seat::yM)
                    .thenComparingDouble(Seat::xM))
            .toList();
    double centreXM = Bisection.getMean(sorted, Seat::xM);
    double centreYM = Bisection.getMean(sorted, Seat::yM);
    List<SeatBlock> blocks = new ArrayList<>();
    for (List<Seat> section : Sections.findSections(sorted)) {
      // A section starts with its lowest seat.
      Seat lowest = section.get(0);
      String tier =
          lowest.tier().isEmpty() ? "from " + Math.round(lowest.zM()) + " m" : lowest.tier();
      int blockCount = Bisection.getPartCount(section.size(), BLOCK_SEAT_COUNT);
      for (List<Seat> part :
          new Bisection<>(Seat::xM, Seat::yM).dividePoints(section, blockCount)) {
        String stand =
            lowest.stand().isEmpty() ? getDirection(part, centreXM, centreYM) : lowest.stand();
        blocks.add(SeatBlock.createBlock(part, stand + ", " + tier));
      }
    }
    if (blocks.size() > VenueMap.MAX_BLOCK_COUNT) {
      throw new IllegalArgumentException(
          "the seats form %d blocks, but the limit is %d; check that the coordinates are in metres"
              .formatted(blocks.size(), VenueMap.MAX_BLOCK_COUNT));
    }
    return new Ground(
        new Bisection<>(SeatBlock::xM, SeatBlock::yM)
            .dividePoints(blocks, Bisection.getPartCount(blocks.size(), SECTOR_BLOCK_COUNT)));
  }

  public List<SeatBlock> listBlocks() {
    return sectors.stream().flatMap(List::stream).toList();
  }

  /**
   * Returns the blocks of each stand that has only isolated seats, as a total or a misspelt name
   * gives. Returns none if such seats are the rule, as in a sparse survey.
   */
  public List<SeatBlock> listStrayBlocks() {
    List<SeatBlock> blocks = listBlocks();
    Set<String> connectedStands =
        blocks.stream()
            .filter(block -> block.seats().size() > 1)
            .map(SeatBlock::stand)
            .collect(Collectors.toSet());
    List<SeatBlock> strayBlocks =
        blocks.stream().filter(block -> !connectedStands.contains(block.stand())).toList();
    return 2 * strayBlocks.size() < countSeats() ? strayBlocks : List.of();
  }

  public int countSeats() {
    return countPhones(Integer.MAX_VALUE);
  }

  /** Returns the number of phones with at most {@code sampleSize} per ordinary block. */
  public int countPhones(int sampleSize) {
    return listBlocks().stream().mapToInt(block -> block.countPhones(sampleSize)).sum();
  }

  /** Returns whether a sample omits seats. Its top-ups then understate the tower's load. */
  boolean isSampled(int sampleSize) {
    return countPhones(sampleSize) < countSeats();
  }

  /** Returns whether a sample has at least half of the seats, which reported figures need. */
  boolean isRepresentative(int sampleSize) {
    return 2 * countPhones(sampleSize) >= countSeats();
  }

  /** Returns the venue file, with placeholders for the host names. */
  public VenueFile createVenueFile(VenueFile.Radio radio, double sectorMbps) {
    List<VenueFile.Block> blocks = new ArrayList<>();
    int minSeatCount = Integer.MAX_VALUE;
    for (int sector = 0; sector < sectors.size(); sector++) {
      int seatCount = 0;
      for (SeatBlock block : sectors.get(sector)) {
        blocks.add(new VenueFile.Block(block.xM(), block.yM(), block.zM(), sector, block.stand()));
        seatCount += block.seats().size();
      }
      minSeatCount = Math.min(minSeatCount, seatCount);
    }
    return new VenueFile(
        VenueFile.VERSION,
        radio,
        new VenueFile.Tower(
            EDGES_PER_SECTOR, sectorMbps, TowerSettings.getDefaultDownloaderLimit(minSeatCount)),
        createNodes("origin", 3, 7100, FAN_PORT),
        createNodes("edge", sectors.size() * EDGES_PER_SECTOR, 7200, 0),
        blocks);
  }

  private static List<VenueFile.Node> createNodes(
      String role, int nodeCount, int port, int fanPort) {
    return IntStream.range(0, nodeCount)
        .mapToObj(
            index -> new VenueFile.Node(role + index + ".example", port, port + 1000, fanPort))
        .toList();
  }

  private static String getDirection(List<Seat> seats, double centreXM, double centreYM) {
    double angle =
        StrictMath.atan2(
            Bisection.getMean(seats, Seat::yM) - centreYM,
            Bisection.getMean(seats, Seat::xM) - centreXM);
    return DIRECTIONS.get(Math.floorMod(Math.round(angle / (Math.PI / 2)), DIRECTIONS.size()));
  }
}
