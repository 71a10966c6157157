package io.wharf.table.gc;

import io.wharf.table.log.CommitLog;

/**
 * A time by a node's wall clock and by the log's running time. A wall clock can be wrong, and a
 * restarted node's running time can be an hour behind, so a publication ends only when both agree.
 */
public record LeaseTime(long wallMillis, long runningMillis) {
  public static final LeaseTime ZERO = new LeaseTime(0, 0);

  public static LeaseTime read(CommitLog log) {
    return new LeaseTime(
        log.getEnvironment().clockMillis().getAsLong(), log.getClock().readTime().runningMillis());
  }

  public LeaseTime addMillis(long millis) {
    return new LeaseTime(wallMillis + millis, runningMillis + millis);
  }

  /** Returns whether both clocks have reached {@code other}. */
  public boolean hasReached(LeaseTime other) {
    return wallMillis >= other.wallMillis && runningMillis >= other.runningMillis;
  }
}
