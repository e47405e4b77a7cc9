package org.gareplay.emulator.scenario;

import java.nio.file.Path;
import java.util.List;
import org.gareplay.emulator.channel.Wall;
import org.gareplay.emulator.json.JsonField;
import org.gareplay.protocol.venue.VenueMap;

/** Reads the sections {@code layout} and {@code walls}. */
final class LayoutParser {
  private enum Shape {
    DISC,
    GRID,
    BOWL,
    VENUE
  }

  private LayoutParser() {}

  static List<Area> readLayout(JsonField layout, Path directory) {
    List<Area> areas =
        layout.getList(1, VenueMap.MAX_BLOCK_COUNT, area -> readArea(area, directory));
    if (areas.size() > 1 && areas.stream().anyMatch(Area.Blocks.class::isInstance)) {
      throw layout.createError("an area of shape venue must be the only one");
    }
    long clusterCount = areas.stream().mapToLong(Area::getCellCount).sum();
    if (clusterCount > VenueMap.MAX_BLOCK_COUNT) {
      throw layout.createError(
          clusterCount
              + " clusters exceed the limit of "
              + VenueMap.MAX_BLOCK_COUNT
              + " (columns x rows, rings x arcs)");
    }
    int phoneCount = areas.stream().mapToInt(Area::getTotalPhoneCount).sum();
    if (phoneCount < 1 || phoneCount > Limits.MAX_PHONE_COUNT) {
      throw layout.createError(
          "expected 1 to " + Limits.MAX_PHONE_COUNT + " phones in total, got " + phoneCount);
    }
    return areas;
  }

  static Wall readWall(JsonField wall) {
    wall.rejectUnknownKeys("from_m to_m loss_db");
    Point from = Fields.readPoint(wall.getMember("from_m"));
    Point to = Fields.readPoint(wall.getMember("to_m"));
    return new Wall(
        from.xM(), from.yM(), to.xM(), to.yM(), wall.getMember("loss_db").getDouble(0, 1000));
  }

  private static Area readArea(JsonField area, Path directory) {
    if (!area.getMember("shape").isPresent()) {
      // Names a misspelling of "shape" rather than its absence.
      area.rejectUnknownKeys(
          "shape phones x_m y_m z_m radius_m columns rows width_m height_m inner_radius_m rings ring_depth_m arcs file");
    }
    JsonField height = area.getMember("z_m", 0);
    return switch (area.getMember("shape").getEnum(Shape.class)) {
      case DISC -> {
        area.rejectUnknownKeys("shape radius_m phones x_m y_m z_m");
        yield new Area.Disc(
            Fields.readPosition(area),
            Fields.readLengthM(area.getMember("radius_m")),
            readPhoneCounts(area),
            Fields.readCoordinateM(height));
      }
      case GRID -> {
        area.rejectUnknownKeys("shape columns rows width_m height_m phones x_m y_m z_m");
        yield new Area.Grid(
            Fields.readPosition(area),
            readCellCount(area, "columns"),
            readCellCount(area, "rows"),
            Fields.readLengthM(area.getMember("width_m")),
            Fields.readLengthM(area.getMember("height_m")),
            readPhoneCounts(area),
            Fields.readCoordinateM(height));
      }
      case BOWL -> {
        area.rejectUnknownKeys("shape inner_radius_m rings ring_depth_m arcs phones z_m");
        yield new Area.Bowl(
            area.getMember("inner_radius_m").getDouble(0, Limits.MAX_DISTANCE_M),
            readCellCount(area, "rings"),
            Fields.readLengthM(area.getMember("ring_depth_m")),
            readCellCount(area, "arcs"),
            readPhoneCounts(area),
            Fields.readCoordinateM(height));
      }
      case VENUE -> VenueAreaParser.readArea(area, directory, readPhoneCounts(area));
    };
  }

  private static int readCellCount(JsonField area, String key) {
    return area.getMember(key).getInt(1, VenueMap.MAX_BLOCK_COUNT);
  }

  private static List<Integer> readPhoneCounts(JsonField area) {
    JsonField phones = area.getMember("phones");
    return phones.node().isArray()
        ? phones.getList(
            1, VenueMap.MAX_BLOCK_COUNT, count -> count.getInt(0, Limits.MAX_CLUSTER_PHONE_COUNT))
        : List.of(phones.getInt(1, Limits.MAX_CLUSTER_PHONE_COUNT));
  }
}
