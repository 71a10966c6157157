package io.wharf.sql.plan;

import io.wharf.sql.expression.Expression;
import io.wharf.sql.expression.Variable;

/** Defines {@code variable}. An input passes through a projection as an assignment to itself. */
public record Assignment(Variable variable, Expression expression) {}
