package org.gareplay.emulator.experiment;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.gareplay.emulator.json.Json;
import org.gareplay.emulator.scenario.Scenario;

/** A scenario with particular overrides, and the label under which its results are shown. */
public record Variant(String label, Scenario scenario) {
  private static final int MAX_VARIANT_COUNT = 1000;

  public Variant withValue(String path, String value) {
    return new Variant(
        label + " " + (path.equals("protocol") ? value : path + "=" + value),
        scenario.withValues(Map.of(path, value)));
  }

  /**
   * Returns every combination of a variant with a value.
   *
   * @param values separated by commas, or a JSON list if the values themselves contain commas
   */
  public static List<Variant> expandVariants(List<Variant> variants, String path, String values) {
    List<String> valueList =
        values.startsWith("[")
            ? Json.parseDocument(values.getBytes(StandardCharsets.UTF_8))
                .valueStream()
                .map(JsonNode::toString)
                .toList()
            : List.of(values.split(",", -1));
    long count = (long) variants.size() * valueList.size();
    if (count < 1 || count > MAX_VARIANT_COUNT) {
      throw new IllegalArgumentException(
          path + ": expected 1 to " + MAX_VARIANT_COUNT + " combinations, got " + count);
    }
    return variants.stream()
        .flatMap(variant -> valueList.stream().map(value -> variant.withValue(path, value)))
        .toList();
  }

  String getDirectoryName() {
    return label.replace(' ', '_').replaceAll("[^\\w=.,-]", "");
  }
}
