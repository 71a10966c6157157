package io.wharf.tuning;

/** The switch for the log lines that time each stage and attempt. See docs/scaling.md. */
public final class Tracing {
  /**
   * Shows what tasks wait for. It is off because it logs a line for each attempt. Turn it on to
   * analyze a benchmark, as journal/where-the-time-goes.md does.
   */
  public static final boolean IS_ENABLED = Boolean.getBoolean("wharf.log.trace");

  private Tracing() {}
}
