package io.wharf.sql.plan;

import io.wharf.sql.expression.Variable;

/** One component of an ordering. */
public record SortKey(Variable variable, boolean descending, boolean nullsFirst) {}
