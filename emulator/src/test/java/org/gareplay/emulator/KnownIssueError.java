package org.gareplay.emulator;

/**
 * The failure of the one assertion that a known issue breaks. A test that expects only this error
 * still fails if any of its earlier assertions does.
 */
public final class KnownIssueError extends AssertionError {
  private static final long serialVersionUID = 1;

  private KnownIssueError(AssertionError cause) {
    super(cause.getMessage(), cause);
  }

  public static void runAssertion(Runnable assertion) {
    try {
      assertion.run();
    } catch (AssertionError e) {
      throw new KnownIssueError(e);
    }
  }
}
