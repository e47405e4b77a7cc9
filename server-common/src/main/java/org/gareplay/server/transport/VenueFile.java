package org.gareplay.server.transport;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.CharConversionException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.venue.VenueMap;

/**
 * The public description of a deployment, the same on every host. It holds no secret.
 *
 * @param origins the origin replicas, by replica identifier
 * @param edges the edges, by edge identifier: those of sector 0 first
 */
public record VenueFile(
    int version,
    Radio radio,
    Tower tower,
    List<Node> origins,
    List<Node> edges,
    List<Block> blocks) {
  public static final int VERSION = 1;
  private static final int MAX_FILE_BYTES = 4 << 20;

  /** The channel that all phones share; see {@link RadioProfile}. */
  public record Radio(
      int widthMhz,
      int maxRateMbps,
      int maxPowerDbm,
      boolean powerControl,
      boolean rssi,
      boolean rateControl,
      boolean aggregation) {
    public Radio(int widthMhz, int maxRateMbps, int maxPowerDbm) {
      this(widthMhz, maxRateMbps, maxPowerDbm, true, true, true, true);
    }

    public Radio {
      checkField(Set.of(20, 40, 80).contains(widthMhz), "width_mhz must be 20, 40 or 80", widthMhz);
      checkField(
          Rate.findAtMost(maxRateMbps).getMbps() == maxRateMbps,
          "max_rate_mbps must be 6, 9, 12, 18, 24, 36, 48 or 54",
          maxRateMbps);
      checkField(
          maxPowerDbm >= -40 && maxPowerDbm <= 40,
          "max_power_dbm must be in [-40, 40]",
          maxPowerDbm);
    }
  }

  /**
   * The carrier's limits for each sector.
   *
   * @param sectorDownloaderLimit how many phones may download video within one second
   */
  public record Tower(int edgesPerSector, double sectorMbps, int sectorDownloaderLimit) {
    public Tower {
      checkField(edgesPerSector > 0, "edges_per_sector must be positive", edgesPerSector);
      checkField(sectorMbps > 0, "sector_mbps must be positive", sectorMbps);
      checkField(
          sectorDownloaderLimit > 0,
          "sector_downloader_limit must be positive",
          sectorDownloaderLimit);
    }
  }

  /**
   * One server process: its message port and its HTTP port.
   *
   * @param fanPort an origin's HTTP port that serves only fans, or 0 if it has none
   */
  public record Node(
      String host,
      int port,
      int httpPort,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int fanPort) {
    public Node(String host, int port, int httpPort) {
      this(host, port, httpPort, 0);
    }

    public Node {
      Address messageAddress = new Address(host, port);
      checkField(
          !messageAddress.equals(new Address(host, httpPort)) || port == 0,
          "http_port must differ from port",
          httpPort);
      checkField(
          fanPort == 0
              || (fanPort > 0 && fanPort <= 65535 && fanPort != port && fanPort != httpPort),
          "fan_port must be in [1, 65535] and differ from port and http_port",
          fanPort);
    }

    @JsonIgnore
    public Address getMessageAddress() {
      return new Address(host, port);
    }

    @JsonIgnore
    public Address getHttpAddress() {
      return new Address(host, httpPort);
    }

    @JsonIgnore
    public Address getFanAddress() {
      return new Address(host, fanPort == 0 ? httpPort : fanPort);
    }
  }

  /**
   * The centre of a seat block, and the tower sector that covers it.
   *
   * @param stand its stand's name in the match report, or empty
   */
  public record Block(
      @JsonProperty("x_m") double xM,
      @JsonProperty("y_m") double yM,
      @JsonProperty("z_m") @JsonInclude(JsonInclude.Include.NON_DEFAULT) double zM,
      int sector,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          String stand) {
    public Block(double xM, double yM, int sector) {
      this(xM, yM, sector, "");
    }

    public Block(double xM, double yM, int sector, String stand) {
      this(xM, yM, 0, sector, stand);
    }

    public Block {
      checkField(Math.abs(xM) <= 1e5, "x_m must be in [-100000, 100000]", xM);
      checkField(Math.abs(yM) <= 1e5, "y_m must be in [-100000, 100000]", yM);
      checkField(Math.abs(zM) <= 1e5, "z_m must be in [-100000, 100000]", zM);
      checkField(sector >= 0, "sector must not be negative", sector);
    }
  }

  public VenueFile {
    checkField(version == VERSION, "version must be " + VERSION, version);
    checkField(!origins.isEmpty(), "origins must have at least 1 entry", 0);
    checkField(
        !blocks.isEmpty() && blocks.size() <= VenueMap.MAX_BLOCK_COUNT,
        "blocks must have 1 to " + VenueMap.MAX_BLOCK_COUNT + " entries",
        blocks.size());
    edges.forEach(
        edge -> checkField(edge.fanPort() == 0, "edges must have no fan_port", edge.fanPort()));
    long sectorCount = 1L + blocks.stream().mapToInt(Block::sector).max().orElseThrow();
    checkField(
        edges.size() == sectorCount * tower.edgesPerSector(),
        "edges must have edges_per_sector ("
            + tower.edgesPerSector()
            + ") entries for each of "
            + sectorCount
            + " sectors",
        edges.size());
  }

  public static VenueFile createVenue(
      VenueMap map, EdgeConfig.Capacity capacity, List<Node> origins, List<Node> edges) {
    RadioProfile radio = capacity.radio();
    return new VenueFile(
        VERSION,
        new Radio(
            radio.widthMhz(),
            radio.maxRate().getMbps(),
            radio.maxPowerDbm(),
            radio.powerControl(),
            radio.rssi(),
            radio.rateControl(),
            radio.aggregates()),
        new Tower(map.edgesPerSector(), capacity.sectorMbps(), capacity.sectorDownloaderLimit()),
        origins,
        edges,
        map.blocks().stream()
            .map(block -> new Block(block.xM(), block.yM(), block.zM(), block.sector(), ""))
            .toList());
  }

  /**
   * Reads and validates a venue file.
   *
   * @throws IllegalArgumentException if it is invalid; the message names the field
   */
  public static VenueFile readFile(Path path) throws IOException {
    checkField(!Files.isDirectory(path), path + ": must be a JSON file", "a directory");
    checkField(
        Files.size(path) <= MAX_FILE_BYTES,
        path + ": size must be at most " + MAX_FILE_BYTES + " bytes",
        Files.size(path));
    ObjectMapper strictMapper =
        Json.MAPPER
            .copy()
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .setDefaultSetterInfo(JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL));
    try {
      JsonNode root = strictMapper.readTree(Files.readAllBytes(path));
      checkField(root.isObject(), path + ": must be a JSON object", root.getNodeType());
      if (root.path("radio") instanceof ObjectNode radio) {
        for (String key : List.of("power_control", "rate_control", "rssi", "aggregation")) {
          radio.putIfAbsent(key, BooleanNode.TRUE);
        }
      }
      for (String key : List.of("origins", "edges")) {
        for (JsonNode element : root.path(key)) {
          if (element instanceof ObjectNode node) {
            node.putIfAbsent("fan_port", IntNode.valueOf(0));
          }
        }
      }
      for (JsonNode element : root.path("blocks")) {
        if (element instanceof ObjectNode block) {
          block.putIfAbsent("stand", TextNode.valueOf(""));
          block.putIfAbsent("z_m", IntNode.valueOf(0));
        }
      }
      return strictMapper.treeToValue(root, VenueFile.class);
    } catch (CharConversionException e) {
      throw new IllegalArgumentException(path + ": invalid encoding: " + e.getMessage(), e);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(path + ": " + describeError(e), e);
    }
  }

  /** Writes this venue to {@code path}, replacing any existing file. */
  public void writeFile(Path path) throws IOException {
    Files.writeString(
        path, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n");
  }

  /** Returns the base URL at which fans reach each origin replica's HTTP API. */
  public List<URI> listOriginApis() {
    return origins.stream().map(origin -> origin.getFanAddress().toHttpUri()).toList();
  }

  public VenueMap toVenueMap() {
    return new VenueMap(
        blocks.stream()
            .map(block -> new VenueMap.Block(block.xM(), block.yM(), block.zM(), block.sector()))
            .toList(),
        tower.edgesPerSector());
  }

  public EdgeConfig.Capacity toCapacity() {
    return new EdgeConfig.Capacity(
        new RadioProfile(
            radio.widthMhz(),
            Rate.findAtMost(radio.maxRateMbps()),
            radio.maxPowerDbm(),
            radio.powerControl(),
            radio.rssi(),
            radio.rateControl(),
            radio.aggregation()),
        tower.sectorMbps(),
        tower.sectorDownloaderLimit());
  }

  private static String describeError(JsonProcessingException error) {
    StringBuilder field = new StringBuilder();
    if (error instanceof JsonMappingException mappingError) {
      for (JsonMappingException.Reference step : mappingError.getPath()) {
        field
            .append(field.isEmpty() ? "" : ".")
            .append(
                step.getFieldName() == null
                    ? String.valueOf(step.getIndex())
                    : step.getFieldName());
      }
    }
    String reason;
    if (error instanceof UnrecognizedPropertyException) {
      reason = "unknown key";
    } else if (error instanceof ValueInstantiationException) {
      reason = Failures.describeFailure(error);
    } else if (error instanceof MismatchedInputException) {
      reason = "missing, or of the wrong type";
    } else {
      reason =
          error.getOriginalMessage()
              + (error.getLocation() == null
                  ? ""
                  : " (line " + error.getLocation().getLineNr() + ")");
    }
    return field.isEmpty() ? reason : field + ": " + reason;
  }

  private static void checkField(boolean valid, String requirement, Object actual) {
    if (!valid) {
      throw new IllegalArgumentException(requirement + ", got " + actual);
    }
  }
}
