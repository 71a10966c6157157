package io.wharf.sql.distribution;

import io.wharf.sql.optimizer.Optimizer;
import io.wharf.sql.optimizer.OptimizerContext;
import io.wharf.sql.optimizer.OrderedPlan;
import io.wharf.sql.plan.ConstantEvaluator;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.Fragment.ToClient;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.LogicalStatement.Modification;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Statistics;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Value;
import java.util.List;
import java.util.OptionalInt;

/** Turns a bound statement into an executable one. Equal inputs give equal plans. */
public final class Planner {
  private Planner() {}

  /**
   * Returns the fragments and the read set of {@code statement}.
   *
   * @param parameters in the representation of the types that the binder inferred
   * @param cancellationCheck is called frequently, and throws to end the planning
   */
  public static DistributedPlan plan(
      LogicalStatement statement,
      List<Value> parameters,
      ConstantEvaluator evaluator,
      Statistics statistics,
      Runnable cancellationCheck) {
    OptimizerContext context =
        new OptimizerContext(statement, parameters, evaluator, statistics, cancellationCheck);
    List<Variable> outputs =
        statement instanceof Modification modification
            ? ModificationPlanner.collectColumns(modification)
            : statement.root().outputs();
    PlanNode optimized = Optimizer.optimize(statement, outputs, context);
    // Only the rows of RETURNING are sorted, so that the writers stay distributed.
    OrderedPlan ordered =
        statement instanceof Modification modification && !modification.returning().isEmpty()
            ? OrderedPlan.deferSort(optimized)
            : new OrderedPlan(optimized, List.of());
    PlanNode root = ordered.plan();

    OptionalInt targetScanId = Optimizer.findTargetScanId(statement);
    FragmentGraph graph = new FragmentGraph();
    Branch result =
        graph.merge(new Fragmenter(context, graph, targetScanId, statistics).distribute(root));
    switch (statement) {
      case LogicalStatement.Query _, LogicalStatement.KeyLookup _ ->
          graph.emit(result, new ToClient());
      case LogicalStatement.Export(_, Fragment.ToExport export, _) ->
          graph.emit(
              export.partitionKeys().isEmpty() || result.isSingle()
                  ? result
                  : graph.repartition(List.of(result), export.partitionKeys()),
              export);
      case Modification modification ->
          new ModificationPlanner(modification, root, context, graph)
              .emitFragments(result, ordered.keys());
    }
    List<Fragment> fragments = graph.getFragments();
    return new DistributedPlan(
        fragments,
        ReadSets.collect(fragments, root, targetScanId, context.getSimplifier()),
        statement instanceof Modification ? estimateGeneratedRowCount(root, context) : 0);
  }

  private static long estimateGeneratedRowCount(PlanNode root, OptimizerContext context) {
    return (long)
        PlanNodes.collect(root, PlanNode.class).stream()
            .filter(
                node ->
                    node instanceof PlanNode.Values
                        || node instanceof PlanNode.Series
                        || (node instanceof PlanNode.ExternalInput input && input.isFileFunction())
                        || (node instanceof PlanNode.Scan scan
                            && !(scan.version() instanceof ScanVersion.Current)))
            .mapToDouble(context.getEstimator()::estimateRowCount)
            .sum();
  }
}
