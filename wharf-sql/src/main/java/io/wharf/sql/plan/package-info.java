/**
 * Relational plans and their typed scalar expressions, which contain plans as subqueries. The
 * binder produces a {@link io.wharf.sql.plan.LogicalStatement}; the optimizer rewrites its {@link
 * io.wharf.sql.plan.PlanNode}s and cuts them into the fragments of a {@link
 * io.wharf.sql.plan.DistributedPlan}. Plans are immutable records, and are sent to workers as they
 * are.
 */
@NullMarked
package io.wharf.sql.plan;

import org.jspecify.annotations.NullMarked;
