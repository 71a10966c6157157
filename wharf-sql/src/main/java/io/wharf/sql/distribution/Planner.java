package io.wharf.sql.distribution;

import io.wharf.sql.expression.ConstantEvaluator;
import io.wharf.sql.plan.DistributedPlan;
import java.util.List;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.error.SqlState;
import io.wharf.sql.plan.Statistics;
import io.wharf.type.Value;
import io.wharf.error.WharfException;
/** Turns a bound statement into an executable one. Equal inputs give equal plans. */
public final class Planner {
  private Planner() {}

  public static DistributedPlan plan(LogicalStatement statement, List<Value> parameters, ConstantEvaluator evaluator, Statistics statistics) {
    throw new WharfException(SqlState.FEATURE_NOT_SUPPORTED, "planning is not supported");
  }
}
