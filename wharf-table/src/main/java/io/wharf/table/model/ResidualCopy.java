package io.wharf.table.model;

import java.util.Comparator;

/** Storage outside the warehouse that may hold a table's erased rows, and that no purge reached. */
public record ResidualCopy(Kind kind, String location) implements Comparable<ResidualCopy> {
  private static final Comparator<ResidualCopy> ORDER =
      Comparator.comparing(ResidualCopy::kind).thenComparing(ResidualCopy::location);

  /** What {@code location} names. */
  public enum Kind {
    /** The original of an adopted file that has left its table. */
    ADOPTED_FILE,
    /** The local directory of a node that did not confirm an eviction. */
    LOCAL_DIRECTORY,
    /** A dropped table whose files remain, as its id, a space and its name. */
    DROPPED_TABLE
  }

  public static ResidualCopy ofDroppedTable(long tableId, String name) {
    return new ResidualCopy(Kind.DROPPED_TABLE, tableId + " " + name);
  }

  public long parseDroppedTableId() {
    return Long.parseLong(location.substring(0, location.indexOf(' ')));
  }

  public String parseDroppedTableName() {
    return location.substring(location.indexOf(' ') + 1);
  }

  /** Returns this copy as a purge leaves it in the log. */
  public ResidualCopy toRedacted() {
    return kind == Kind.ADOPTED_FILE
        ? new ResidualCopy(kind, LocationAliases.createAlias(location))
        : this;
  }

  @Override
  public int compareTo(ResidualCopy other) {
    return ORDER.compare(this, other);
  }
}
