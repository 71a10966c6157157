package io.wharf.sql.function;

/** Aggregate functions. */
public enum AggregateFunction {
  /** With no argument, {@code count(*)}. */
  COUNT,
  SUM,
  AVG,
  MIN,
  MAX,
  BOOL_OR,
  ANY_VALUE
}
