package io.wharf.bench.overload;

/** What makes a statement large. */
public enum LargeStatementKind {
  WIDE_VALUES,
  LONG_LIST,
  LARGE_PLAN,
  MANY_GROUPS,
  LARGE_AGGREGATE,
  LARGE_JOIN,
  LARGE_WINDOW,
  LARGE_SORT,
  LARGE_RESULT,
  LONG_COMPUTATION,
  ROLLED_BACK_WRITE,
  COMMITTED_WRITE,
  IDLE_CURSOR,
  REPEATED_QUERY,
  VIEW_QUERY,
  MATERIALIZED_VIEW,
  SYSTEM_TABLE,
  FILE_FUNCTION,
  FILE_EXPORT,
  CLIENT_EXPORT,
  GRANT,
  TEMPORARY_OBJECTS;

  boolean isCommitted() {
    return this == COMMITTED_WRITE
        || this == MATERIALIZED_VIEW
        || this == GRANT
        || this == TEMPORARY_OBJECTS;
  }
}
