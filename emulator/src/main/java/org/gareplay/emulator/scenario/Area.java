package org.gareplay.emulator.scenario;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.gareplay.server.transport.VenueFile;

/** One element of a scenario's {@code layout}. Each of its cells is a cluster. */
public sealed interface Area {
  /** Returns the phone counts of the cells; the list repeats if it is shorter. */
  List<Integer> phoneCounts();

  /** Returns the height of the phones of {@code cell}. */
  double getHeightM(int cell);

  int getCellCount();

  Point getCellCentre(int cell);

  /** Returns a position that is uniformly distributed over the area of {@code cell}. */
  Point drawPosition(int cell, RandomGenerator random);

  /** Returns the position of each phone of {@code cell}. */
  default List<Position> drawPositions(int cell, RandomGenerator random) {
    List<Position> positions = new ArrayList<>();
    for (int index = 0; index < getPhoneCount(cell); index++) {
      Point point = drawPosition(cell, random);
      positions.add(new Position(point.xM(), point.yM(), getHeightM(cell)));
    }
    return positions;
  }

  default int getPhoneCount(int cell) {
    return phoneCounts().get(cell % phoneCounts().size());
  }

  /** Returns the size of the crowd that the cell's phones are a sample of. */
  default int getSeatCount(int cell) {
    return getPhoneCount(cell);
  }

  default int getTotalPhoneCount() {
    return IntStream.range(0, getCellCount()).map(this::getPhoneCount).sum();
  }

  /** A single circular cell. */
  record Disc(Point centre, double radiusM, List<Integer> phoneCounts, double zM) implements Area {
    @Override
    public double getHeightM(int cell) {
      return zM;
    }

    @Override
    public int getCellCount() {
      return 1;
    }

    @Override
    public Point getCellCentre(int cell) {
      return centre;
    }

    @Override
    public Point drawPosition(int cell, RandomGenerator random) {
      return drawInDisc(centre, radiusM, random);
    }
  }

  /** Rectangular cells of {@code widthM} by {@code heightM}, row by row from {@code corner}. */
  record Grid(
      Point corner,
      int columnCount,
      int rowCount,
      double widthM,
      double heightM,
      List<Integer> phoneCounts,
      double zM)
      implements Area {
    @Override
    public double getHeightM(int cell) {
      return zM;
    }

    @Override
    public int getCellCount() {
      return columnCount * rowCount;
    }

    @Override
    public Point getCellCentre(int cell) {
      return getPoint(cell, 0.5, 0.5);
    }

    @Override
    public Point drawPosition(int cell, RandomGenerator random) {
      return getPoint(cell, random.nextDouble(), random.nextDouble());
    }

    private Point getPoint(int cell, double widthShare, double heightShare) {
      int column = cell % columnCount;
      int row = cell / columnCount;
      return new Point(
          corner.xM() + (column + widthShare) * widthM,
          corner.yM() + (row + heightShare) * heightM);
    }
  }

  /** An annulus around the origin, numbered arc by arc with the inner ring first. */
  record Bowl(
      double innerRadiusM,
      int ringCount,
      double ringDepthM,
      int arcCount,
      List<Integer> phoneCounts,
      double zM)
      implements Area {
    @Override
    public double getHeightM(int cell) {
      return zM;
    }

    @Override
    public int getCellCount() {
      return ringCount * arcCount;
    }

    @Override
    public Point getCellCentre(int cell) {
      int arc = cell / ringCount;
      return convertPolar(
          innerRadiusM + (cell % ringCount + 0.5) * ringDepthM, (arc + 0.5) / arcCount);
    }

    @Override
    public Point drawPosition(int cell, RandomGenerator random) {
      int arc = cell / ringCount;
      double innerM = innerRadiusM + (cell % ringCount) * ringDepthM;
      double outerM = innerM + ringDepthM;
      double radiusM = Math.sqrt(new Range(innerM * innerM, outerM * outerM).drawValue(random));
      return convertPolar(radiusM, (arc + random.nextDouble()) / arcCount);
    }
  }

  /**
   * One cell per block of a venue file. The lists of numbers repeat if they are shorter.
   *
   * @param seatPositions the seats of each block; if empty, each cell is a disc
   */
  record Blocks(
      VenueFile file,
      List<Double> radiiM,
      List<Integer> phoneCounts,
      List<Integer> seatCounts,
      List<Double> heightsM,
      List<List<Position>> seatPositions)
      implements Area {
    @Override
    public List<Position> drawPositions(int cell, RandomGenerator random) {
      if (seatPositions.isEmpty()) {
        return Area.super.drawPositions(cell, random);
      }
      List<Position> positions = new ArrayList<>(seatPositions.get(cell));
      Collections.shuffle(positions, new Random(random.nextLong()));
      return positions.subList(0, getPhoneCount(cell));
    }

    @Override
    public int getSeatCount(int cell) {
      return seatCounts.get(cell % seatCounts.size());
    }

    @Override
    public double getHeightM(int cell) {
      return heightsM.get(cell % heightsM.size());
    }

    @Override
    public int getCellCount() {
      return file.blocks().size();
    }

    @Override
    public Point getCellCentre(int cell) {
      VenueFile.Block block = file.blocks().get(cell);
      return new Point(block.xM(), block.yM());
    }

    @Override
    public Point drawPosition(int cell, RandomGenerator random) {
      return drawInDisc(getCellCentre(cell), radiiM.get(cell % radiiM.size()), random);
    }

    int getSectorCount() {
      return file.edges().size() / file.tower().edgesPerSector();
    }
  }

  private static Point drawInDisc(Point centre, double radiusM, RandomGenerator random) {
    Point offset = convertPolar(radiusM * Math.sqrt(random.nextDouble()), random.nextDouble());
    return new Point(centre.xM() + offset.xM(), centre.yM() + offset.yM());
  }

  /** Uses {@link StrictMath}, so that positions are identical on every platform. */
  private static Point convertPolar(double radiusM, double revolutions) {
    double angle = 2 * Math.PI * revolutions;
    return new Point(radiusM * StrictMath.cos(angle), radiusM * StrictMath.sin(angle));
  }
}
