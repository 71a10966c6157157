package io.wharf.table.model;

import java.util.Comparator;

/**
 * A write may have given {@code targetColumn} values of {@code sourceColumn}. Both are the names
 * that the columns had at that write.
 *
 * @param sourceColumn empty for every column
 * @param isComputed false if a value kept its text, and therefore its tombstone
 * @param isDirect false if the values came from elsewhere, and may only equal those of the source
 */
public record ColumnCopy(
    String sourceColumn, String targetColumn, boolean isComputed, boolean isDirect)
    implements Comparable<ColumnCopy> {
  private static final Comparator<ColumnCopy> ORDER =
      Comparator.comparing(ColumnCopy::targetColumn)
          .thenComparing(ColumnCopy::sourceColumn)
          .thenComparing(ColumnCopy::isComputed)
          .thenComparing(ColumnCopy::isDirect);

  @Override
  public int compareTo(ColumnCopy other) {
    return ORDER.compare(this, other);
  }
}
