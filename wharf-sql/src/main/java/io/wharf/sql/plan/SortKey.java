package io.wharf.sql.plan;

/** One component of an ordering. */
public record SortKey(Variable variable, boolean descending, boolean nullsFirst) {}
