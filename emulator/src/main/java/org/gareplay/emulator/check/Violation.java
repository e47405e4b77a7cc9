package org.gareplay.emulator.check;

import org.gareplay.emulator.json.JsonField;

/** One counterexample to a promise. */
public record Violation(Promise promise, long timeUs, String message) {
  static Violation ofPhone(Promise promise, long timeUs, int phone, String predicate) {
    return new Violation(promise, timeUs, "phone " + phone + " " + predicate);
  }

  static String formatMs(long timeUs) {
    return JsonField.formatNumber(timeUs / 1e3) + " ms";
  }

  @Override
  public String toString() {
    return promise.getJsonName() + " at " + formatMs(timeUs) + ": " + message;
  }
}
