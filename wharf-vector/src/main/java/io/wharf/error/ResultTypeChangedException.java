package io.wharf.error;

/** A prepared statement no longer has the result columns that it was prepared with. */
public final class ResultTypeChangedException extends WharfException {
  private static final long serialVersionUID = 1;

  public ResultTypeChangedException() {
    super(SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
  }
}
