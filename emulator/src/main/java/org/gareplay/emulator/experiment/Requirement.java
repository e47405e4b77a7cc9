package org.gareplay.emulator.experiment;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gareplay.emulator.check.Promise;
import org.gareplay.emulator.json.JsonField;
import org.gareplay.emulator.report.Report;

/** A bound on a figure of a report, such as {@code full_share>=0.999}. */
public record Requirement(String key, String operator, double bound) {
  private static final Pattern SYNTAX =
      Pattern.compile("(\\w+) *(<=|>=|<|>|=) *(\\d{1,18}(\\.\\d+)?)");

  public static Requirement parseRequirement(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "expected a requirement such as 'full_share>=0.999' (quote it in a shell), got \""
              + text
              + "\"");
    }
    return new Requirement(
        matcher.group(1), matcher.group(2), Double.parseDouble(matcher.group(3)));
  }

  /** Returns one line for each broken promise and each unmet requirement. */
  public static List<String> findFailures(List<Requirement> requirements, Report report) {
    List<String> failures = new ArrayList<>();
    for (Promise promise : Promise.values()) {
      report.formatViolations().stream()
          .filter(line -> line.startsWith(promise.getJsonName()))
          .limit(1)
          .forEach(failures::add);
    }
    requirements.forEach(requirement -> requirement.findFailure(report).ifPresent(failures::add));
    return failures;
  }

  /** Returns a message if {@code report} does not meet this requirement. */
  public Optional<String> findFailure(Report report) {
    return isMetBy(report)
        ? Optional.empty()
        : Optional.of(
            key
                + " is "
                + report.formatFigure(key)
                + ", expected "
                + operator
                + " "
                + JsonField.formatNumber(bound));
  }

  /** A null figure meets no requirement. */
  private boolean isMetBy(Report report) {
    double value = report.getNumber(key);
    return (operator.contains("=") && value == bound)
        || (operator.contains("<") && value < bound)
        || (operator.contains(">") && value > bound);
  }
}
