package io.wharf.table.model;

import java.util.Comparator;

/**
 * A write may have given {@code targetColumn} values of {@code sourceColumn}. Both are the names
 * that the columns had at that write.
 *
 * @param isComputed false if a value kept its text, and therefore its tombstone
 */
public record ColumnCopy(String sourceColumn, String targetColumn, boolean isComputed)
    implements Comparable<ColumnCopy> {
  private static final Comparator<ColumnCopy> ORDER =
      Comparator.comparing(ColumnCopy::targetColumn)
          .thenComparing(ColumnCopy::sourceColumn)
          .thenComparing(ColumnCopy::isComputed);

  @Override
  public int compareTo(ColumnCopy other) {
    return ORDER.compare(this, other);
  }
}
