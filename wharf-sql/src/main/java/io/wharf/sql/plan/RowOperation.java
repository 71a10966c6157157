package io.wharf.sql.plan;

/** What a modification does with one row. Columns hold the code as an integer. */
public enum RowOperation {
  /**
   * A target row that a MERGE matched and leaves unchanged. It still counts for duplicate matches.
   */
  NONE(0),
  INSERT(1),
  UPDATE(2),
  DELETE(3);

  private final int code;

  RowOperation(int code) {
    this.code = code;
  }

  public int getCode() {
    return code;
  }
}
