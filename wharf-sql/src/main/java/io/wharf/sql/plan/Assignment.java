package io.wharf.sql.plan;

/** Defines {@code variable}. An input passes through a projection as an assignment to itself. */
public record Assignment(Variable variable, Expression expression) {}
