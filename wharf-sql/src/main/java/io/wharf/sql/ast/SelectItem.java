package io.wharf.sql.ast;

import org.jspecify.annotations.Nullable;

/**
 * One entry of a select list or a RETURNING clause.
 *
 * @param alias null if the name derives from the expression
 */
public record SelectItem(Expr expression, @Nullable String alias) {}
