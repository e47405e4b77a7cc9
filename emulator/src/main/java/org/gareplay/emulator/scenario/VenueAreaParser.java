package org.gareplay.emulator.scenario;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.gareplay.emulator.json.Json;
import org.gareplay.emulator.json.JsonField;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.venue.VenueMap;
import org.gareplay.server.transport.VenueFile;

/** Reads an area of shape {@code venue}, and the settings that its venue file supplies. */
final class VenueAreaParser {
  /** A disc with the area of a block of 7.5 by 7.5 m. */
  private static final double DEFAULT_RADIUS_M = 4.2;

  private VenueAreaParser() {}

  static Area.Blocks readArea(JsonField area, Path directory, List<Integer> phoneCounts) {
    area.rejectUnknownKeys("shape file seat_file radius_m phones seats z_m");
    JsonField seats = area.getMember("seats");
    VenueFile file = readVenueFile(area.getMember("file"), directory);
    JsonField seatFile = area.getMember("seat_file");
    if (seatFile.isPresent()
        && (area.getMember("radius_m").isPresent() || area.getMember("z_m").isPresent())) {
      throw seatFile.createError("cannot be combined with radius_m or z_m");
    }
    Area.Blocks blocks =
        new Area.Blocks(
            file,
            readValues(area.getMember("radius_m", DEFAULT_RADIUS_M), Fields::readLengthM),
            phoneCounts,
            seats.isPresent()
                ? readValues(seats, field -> field.getInt(0, Limits.MAX_PHONE_COUNT))
                : phoneCounts,
            area.getMember("z_m").isPresent()
                ? readValues(area.getMember("z_m"), Fields::readCoordinateM)
                : file.blocks().stream().map(VenueFile.Block::zM).toList(),
            seatFile.isPresent()
                ? readSeatFile(seatFile, directory, file.blocks().size())
                : List.of());
    int headCount = DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT;
    for (int block = 0; block < blocks.getCellCount(); block++) {
      int phoneCount = blocks.getPhoneCount(block);
      int seatCount = blocks.getSeatCount(block);
      if (seatCount < phoneCount || (seatCount > phoneCount && phoneCount <= headCount)) {
        throw seats.createError(
            "block %d has %d phones for %d seats; expected one per seat, or a sample of more than %d"
                .formatted(block, phoneCount, seatCount, headCount));
      }
      if (seatFile.isPresent() && blocks.seatPositions().get(block).size() < phoneCount) {
        throw seatFile.createError(
            "block %d has %d positions for %d phones"
                .formatted(block, blocks.seatPositions().get(block).size(), phoneCount));
      }
    }
    return blocks;
  }

  /** Copies the venue file's settings into the document {@code root}, where it has none. */
  static void addDefaults(JsonField root, Area.Blocks area) {
    VenueFile.Radio radio = area.file().radio();
    addMembers(
        root,
        "radio",
        List.of(
            Map.entry("width_mhz", radio.widthMhz()),
            Map.entry("max_rate_mbps", radio.maxRateMbps()),
            Map.entry("max_power_dbm", radio.maxPowerDbm()),
            Map.entry("power_control", radio.powerControl()),
            Map.entry("rssi", radio.rssi()),
            Map.entry("rate_control", radio.rateControl()),
            Map.entry("aggregation", radio.aggregation())));
    addMembers(
        root,
        "tower",
        List.of(
            Map.entry("sectors", area.getSectorCount()),
            Map.entry("edges_per_sector", area.file().tower().edgesPerSector()),
            Map.entry("sector_mbps", area.file().tower().sectorMbps()),
            Map.entry("downloader_limit", area.file().tower().sectorDownloaderLimit())));
    JsonField sectors = root.getMember("tower").getMember("sectors");
    if (sectors.node().doubleValue() != area.getSectorCount()) {
      throw sectors.createTypeError("the venue file's sector count " + area.getSectorCount());
    }
  }

  private static void addMembers(
      JsonField root, String sectionKey, List<Map.Entry<String, Object>> members) {
    JsonField section = root.getMember(sectionKey);
    for (Map.Entry<String, Object> member : members) {
      if (!section.getMember(member.getKey()).isPresent()) {
        ((ObjectNode) root.node())
            .withObjectProperty(sectionKey)
            .set(member.getKey(), Json.MAPPER.valueToTree(member.getValue()));
      }
    }
  }

  private static VenueFile readVenueFile(JsonField field, Path directory) {
    String name = field.getString();
    try {
      return VenueFile.readFile(directory.resolve(name));
    } catch (IOException e) {
      throw field.createTypeError("a readable venue file in " + directory);
    } catch (IllegalArgumentException e) {
      throw field.createError(String.valueOf(e.getMessage()));
    }
  }

  /** Reads a JSON list that has, for each block, a list of {@code [x, y, z]}. */
  private static List<List<Position>> readSeatFile(
      JsonField field, Path directory, int blockCount) {
    String name = field.getString();
    try {
      return new JsonField(name, Json.readFile(directory.resolve(name), Limits.MAX_SEAT_FILE_BYTES))
          .getList(
              blockCount,
              blockCount,
              block -> block.getList(0, Limits.MAX_PHONE_COUNT, VenueAreaParser::readPosition));
    } catch (IOException e) {
      throw field.createTypeError("a readable seat file in " + directory);
    } catch (IllegalArgumentException e) {
      throw field.createError(String.valueOf(e.getMessage()));
    }
  }

  private static Position readPosition(JsonField field) {
    List<Double> coordinatesM = field.getList(3, 3, Fields::readCoordinateM);
    return new Position(coordinatesM.get(0), coordinatesM.get(1), coordinatesM.get(2));
  }

  private static <T> List<T> readValues(JsonField field, Function<JsonField, T> reader) {
    return field.node().isArray()
        ? field.getList(1, VenueMap.MAX_BLOCK_COUNT, reader)
        : List.of(reader.apply(field));
  }
}
