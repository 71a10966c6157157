package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;

/** Where an expression occurs, which decides the kinds of calls that it may contain. */
enum Clause {
  /** The select list, ORDER BY or DISTINCT ON. */
  SELECT("SELECT"),
  HAVING("HAVING"),
  /** An argument or the window of a window function. */
  WINDOW("window function calls"),
  /** An argument of a set-returning function in the select list. */
  SERIES("set-returning function calls"),
  /** An argument, the ORDER BY or the FILTER of an aggregate. */
  AGGREGATE("aggregate function calls"),
  FROM("FROM"),
  JOIN("JOIN conditions"),
  WHERE("WHERE"),
  GROUP_BY("GROUP BY"),
  VALUES("VALUES"),
  UPDATE("UPDATE"),
  MERGE_WHEN("MERGE WHEN conditions"),
  RETURNING("RETURNING"),
  FUNCTION("the body of a function"),
  LIMIT("LIMIT or OFFSET"),
  /** A default, or an operand of AS OF, RETAIN or EXECUTE. */
  CONSTANT("constant expressions");

  private final String description;

  Clause(String description) {
    this.description = description;
  }

  boolean allowsAggregates() {
    return allowsWindowFunctions() || this == HAVING || this == WINDOW;
  }

  boolean allowsWindowFunctions() {
    return this == SELECT || this == SERIES;
  }

  /** Returns the error for {@code constructs}, a plural noun, in this clause. */
  WharfException createMisplacedError(SqlState sqlState, String constructs) {
    return WharfException.format(sqlState, "%s are not allowed in %s", constructs, description);
  }
}
