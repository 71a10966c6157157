package io.wharf.coordinator.view;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.table.Snapshot;

/**
 * What views need of a query.
 *
 * @param snapshot a committed one
 * @param inputs those of the query's own plan
 * @param runner runs a plan with the query's settings and limits
 */
public record ViewStatement(
    Snapshot snapshot,
    EvaluationContext evaluation,
    PlanInputs inputs,
    PlanRunner runner,
    Cancellation cancellation) {}
