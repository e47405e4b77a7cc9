package org.gareplay.cli;

import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** Names one seat as it is printed on its ticket. */
final class SeatOptions {
  @Option(names = "--stand", paramLabel = "NAME", description = "The stand of --seat.")
  private String stand = "";

  @Option(names = "--tier", paramLabel = "NAME", description = "The tier of --seat.")
  private String tier = "";

  @Option(names = "--section", paramLabel = "NAME", description = "The section of --seat.")
  private String section = "";

  @Option(names = "--block", paramLabel = "NAME", description = "The block of --seat.")
  private String block = "";

  @Option(names = "--row", paramLabel = "NAME", description = "The row of --seat.")
  private String row = "";

  @Option(
      names = "--seat",
      paramLabel = "NAME",
      description = "Revoke the tickets of this seat, as printed on them.")
  private String seat = "";

  /** Returns the given options, as fields of a request. */
  Map<String, String> listFields() {
    Map<String, String> fields = new LinkedHashMap<>();
    fields.put("stand", stand);
    fields.put("tier", tier);
    fields.put("section", section);
    fields.put("block", block);
    fields.put("row", row);
    fields.put("seat", seat);
    fields.values().removeIf(String::isEmpty);
    return fields;
  }
}
