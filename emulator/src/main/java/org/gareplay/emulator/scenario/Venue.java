package org.gareplay.emulator.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.venue.VenueMap;

/**
 * A layout with drawn phone positions. Phones are numbered cluster by cluster.
 *
 * @param phones indexed by phone identifier; known to the emulator only
 * @param map the declared seating plan, which phones and edges may read
 */
public record Venue(List<Seat> phones, List<Cluster> clusters, VenueMap map) {
  /** The initial position, cluster and tower sector of one phone. */
  public record Seat(double xM, double yM, double zM, int cluster, int sector) {}

  /**
   * The contiguous range of phones that start in one cluster, and its true centre.
   *
   * @param seatCount the size of the crowd that the phones are a sample of
   */
  public record Cluster(int firstPhone, int phoneCount, int seatCount, int sector, Point centre) {
    /** Returns how many seats each member represents. A head represents only its own. */
    public double getMemberWeight() {
      int headCount = DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT;
      return seatCount == phoneCount
          ? 1
          : (double) (seatCount - headCount) / (phoneCount - headCount);
    }
  }

  static Venue drawVenue(Scenario scenario) {
    List<Seat> phones = new ArrayList<>();
    List<Cluster> clusters = new ArrayList<>();
    List<VenueMap.Block> blocks = new ArrayList<>();
    int clusterCount = scenario.getClusterCount();
    for (Area area : scenario.layout()) {
      for (int cell = 0; cell < area.getCellCount(); cell++) {
        int cluster = clusters.size();
        int sector =
            area instanceof Area.Blocks venue
                ? venue.file().blocks().get(cell).sector()
                : cluster * scenario.tower().sectorCount() / clusterCount;
        double declaredHeightM =
            area instanceof Area.Blocks venue
                ? venue.file().blocks().get(cell).zM()
                : area.getHeightM(cell);
        Point centre = area.getCellCentre(cell);
        Point declaredCentre =
            scenario
                .declared()
                .drawDeclaredCentre(
                    centre, new Random(scenario.createRandom("map error", cluster).nextLong()));
        blocks.add(
            new VenueMap.Block(declaredCentre.xM(), declaredCentre.yM(), declaredHeightM, sector));
        clusters.add(
            new Cluster(
                phones.size(), area.getPhoneCount(cell), area.getSeatCount(cell), sector, centre));
        RandomGenerator random = scenario.createRandom("positions", cluster);
        for (Position position : area.drawPositions(cell, random)) {
          phones.add(new Seat(position.xM(), position.yM(), position.zM(), cluster, sector));
        }
      }
    }
    VenueMap map = new VenueMap(List.copyOf(blocks), scenario.tower().edgesPerSector());
    return new Venue(List.copyOf(phones), List.copyOf(clusters), map);
  }

  public int getSectorPhoneCount(int sector) {
    return clusters.stream()
        .filter(cluster -> cluster.sector == sector)
        .mapToInt(Cluster::phoneCount)
        .sum();
  }
}
