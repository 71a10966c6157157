package io.wharf.protocol.admin;

import io.wharf.rpc.Request;
import java.util.List;

/** Asks for a coordinator's activity history after {@code afterMillis}. */
public record ListIntervals(long afterMillis) implements Request<List<ListIntervals.Interval>> {
  /** One coordinator's activity in one interval. Every coordinator sees all commits. */
  public record Interval(
      long startMillis, byte[] selectLatencies, int commitCount, int conflictCount) {}
}
