package io.wharf.schema;

/** One component of a table's partition key. */
public record PartitionField(int fieldId, Transform transform) {
  /** The function of the column that all rows of a data file share. */
  public enum Transform {
    IDENTITY,
    DAY,
    MONTH,
    YEAR
  }
}
