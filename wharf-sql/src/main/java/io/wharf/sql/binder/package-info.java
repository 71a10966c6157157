/**
 * Resolves the names and types of a syntax tree by PostgreSQL 17's rules. {@link
 * io.wharf.sql.binder.Binder} is the entry point.
 *
 * <p>Every column gets a variable that is unique in the statement, so a correlated reference is
 * simply a variable of an enclosing query. A SELECT is bound in two phases: its clauses become
 * expressions over the FROM variables, in which aggregates, window functions and series are
 * placeholder variables; then the nodes that define those variables are stacked in SQL's order of
 * evaluation.
 */
@NullMarked
package io.wharf.sql.binder;

import org.jspecify.annotations.NullMarked;
