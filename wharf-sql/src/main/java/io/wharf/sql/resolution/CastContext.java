package io.wharf.sql.resolution;

/** Where a conversion is requested. Each context permits the conversions of the earlier ones. */
public enum CastContext {
  /** An argument or an operand. */
  IMPLICIT,
  /** A value stored in a column. */
  ASSIGNMENT,
  /** {@code CAST} or {@code ::}. */
  EXPLICIT
}
