package io.wharf.coordinator.rollup;

import io.wharf.exec.cache.PlanKeys;
import io.wharf.exec.operator.RowOperators;
import io.wharf.exec.result.GroupStates;
import io.wharf.schema.Field;
import io.wharf.schema.PartitionField;
import io.wharf.sql.binder.PartitionTransforms;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.optimizer.ExpressionAnalysis;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import io.wharf.vector.BatchSink;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation whose output is the union of its outputs for any division of its scan's rows, and
 * the plans that compute those for partitions and for changed rows.
 *
 * @param extended {@code aggregate} with the states of {@link GroupStates}
 */
record RollupPlan(PlanNode.Aggregate aggregate, PlanNode.Aggregate extended, PlanNode.Scan scan) {
  /**
   * The keys of lifted columns count down from here, so that a lifted plan can get further tags.
   */
  private static final int FIRST_LIFTED_VARIABLE_ID = Integer.MIN_VALUE / 2;

  /** An aggregation that also groups by {@code tags}, which tell whose states a row holds. */
  record Tagged(PlanNode.Aggregate root, List<Variable> tags) {}

  /** Returns null if the states of {@code fragment} cannot be cached. */
  static @Nullable RollupPlan tryCreate(Fragment fragment) {
    if (!(fragment.distribution() == Fragment.Distribution.SOURCE
        && fragment.root() instanceof PlanNode.Aggregate aggregate
        && aggregate.step() == PlanNode.Step.PARTIAL
        && !aggregate.keepsValues()
        && fragment.destination() instanceof Fragment.ToExchanges destination
        && destination.exchanges().size() == 1
        && destination.dynamicFilterSources().isEmpty())) {
      return null;
    }
    PlanNode input = aggregate.input();
    while (RowOperators.isRowOperator(input)
        || (input instanceof PlanNode.Join join
            && !join.kind().tracksBuildMatches()
            && isTableFunction(join.right()))) {
      input = PlanNodes.getChildren(input).getFirst();
    }
    return input instanceof PlanNode.Scan scan
            && !scan.replicated()
            && isTableFunction(scan)
            && PlanKeys.isReproducible(aggregate)
        ? of(aggregate)
        : null;
  }

  /** Requires an {@code aggregate} that {@link #tryCreate} has accepted, with any scan filter. */
  static RollupPlan of(PlanNode.Aggregate aggregate) {
    PlanNode leaf = aggregate;
    while (!(leaf instanceof PlanNode.Scan scan)) {
      leaf = PlanNodes.getChildren(leaf).getFirst();
    }
    return new RollupPlan(aggregate, extend(aggregate), scan);
  }

  /** Returns whether the rows of {@code node} depend only on the current rows of a table. */
  private static boolean isTableFunction(PlanNode node) {
    if (node instanceof PlanNode.Scan scan) {
      return scan.version() instanceof ScanVersion.Current
          && scan.columns().stream().noneMatch(column -> column.field().isSystemField());
    }
    return node instanceof PlanNode.Values
        || (RowOperators.isRowOperator(node)
            && isTableFunction(PlanNodes.getChildren(node).getFirst()));
  }

  /** The states pass through exchanges, so their variables need their real types. */
  private static PlanNode.Aggregate extend(PlanNode.Aggregate aggregate) {
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : GroupStates.extendAggregate(aggregate).calls()) {
      Type type = call.function().getStateType(call.argumentTypes(), call.distinct());
      calls.add(call.withOutput(new Variable(call.output().id(), call.output().name(), type)));
    }
    return new PlanNode.Aggregate(aggregate.input(), aggregate.keys(), calls, aggregate.step());
  }

  List<Field> listFields() {
    return Lists.mapAll(scan.columns(), PlanNode.ScanColumn::field);
  }

  List<PlanNode.Scan> listJoinedScans() {
    return PlanNodes.collect(aggregate, PlanNode.Scan.class).stream()
        .filter(PlanNode.Scan::replicated)
        .toList();
  }

  /** Returns whether no group spans two partitions of {@code table}. */
  boolean groupsByPartition(TrackedTable table) {
    return table.partitioning.fields.stream().allMatch(field -> findGroupKey(field) != null);
  }

  /**
   * Returns the plan whose scan has only {@code conjuncts}, and whose last keys are {@code
   * columns}.
   */
  RollupPlan liftColumns(List<Expression> conjuncts, List<Variable> columns) {
    ScanExtender extender =
        new ScanExtender(
            scan.withFilter(Expressions.combineConjuncts(conjuncts)), FIRST_LIFTED_VARIABLE_ID);
    List<Variable> keys = Lists.mapAll(columns, extender::addTag);
    return of(addKeys(aggregate, extender.extendPlan(aggregate.input()), keys));
  }

  /**
   * Returns what keeps those groups of a result of {@link #liftColumns} that satisfy {@code
   * conjuncts}, without the keys of the lifted {@code columns}. A group may then occur repeatedly.
   */
  UnaryOperator<GroupStates> createSelector(
      List<Expression> conjuncts, List<Variable> columns, EvaluationContext context) {
    if (columns.isEmpty()) {
      return states -> states;
    }
    List<Variable> outputs = extended.outputs();
    int firstKeyIndex = extended.keys().size() - columns.size();
    Map<Variable, Expression> keysByColumn = new HashMap<>();
    columns.forEach(
        column -> keysByColumn.put(column, outputs.get(firstKeyIndex + columns.indexOf(column))));
    UnaryOperator<BatchSink> filter =
        RowOperators.compile(
            new PlanNode.Filter(
                extended,
                ExpressionAnalysis.substitute(
                    Expressions.combineConjuncts(conjuncts), keysByColumn)),
            context);
    int[] keptIndexes =
        IntStream.range(0, outputs.size())
            .filter(index -> index < firstKeyIndex || index >= extended.keys().size())
            .toArray();
    return states ->
        GroupStates.collect(
            sink ->
                states
                    .batches()
                    .forEach(
                        filter.apply(batch -> sink.accept(batch.selectColumns(keptIndexes)))
                            ::accept));
  }

  /** Returns the plan whose tags are the partition values, and whose scan reads {@code version}. */
  Tagged planPartitions(TrackedTable table, ScanVersion version) {
    ScanExtender extender =
        new ScanExtender(scan.withVersion(version), ScanExtender.FIRST_VARIABLE_ID);
    List<Variable> tags = new ArrayList<>();
    for (PartitionField partition : table.partitioning.fields) {
      Variable tag = findGroupKey(partition);
      if (tag == null) {
        Variable column = extender.addColumn(table.definition.getField(partition.fieldId()));
        tag = extender.addTag(PartitionTransforms.applyTransform(partition, column));
      }
      tags.add(tag);
    }
    return new Tagged(
        addKeys(extended, extender.extendPlan(extended.input()), extender.listTags()), tags);
  }

  /** Returns the plan of a local input that has the columns of {@link #listFields}, then a tag. */
  Tagged planChanges() {
    Variable tag = new Variable(ScanExtender.FIRST_VARIABLE_ID, "tag", Type.BIGINT);
    List<Variable> inputs =
        Lists.concatenate(
            Lists.mapAll(scan.columns(), PlanNode.ScanColumn::variable), List.of(tag));
    PlanNode rows =
        new PlanNode.ExternalInput(
            "changed rows", IntStream.range(0, inputs.size()).boxed().toList(), false, 0, inputs);
    PlanNode input =
        ScanExtender.replaceScan(
            extended.input(), new PlanNode.Filter(rows, scan.filter()), List.of(tag));
    return new Tagged(addKeys(extended, input, List.of(tag)), List.of(tag));
  }

  /** Returns the key of the aggregation that is the value of {@code partition}, or null. */
  private @Nullable Variable findGroupKey(PartitionField partition) {
    Variable column = ScanExtender.findColumn(scan.columns(), partition.fieldId());
    return column != null
            && partition.transform() == PartitionField.Transform.IDENTITY
            && aggregate.keys().contains(column)
            && !PlanNodes.containsMatch(aggregate, PlanNode.Expand.class::isInstance)
        ? column
        : null;
  }

  private static PlanNode.Aggregate addKeys(
      PlanNode.Aggregate node, PlanNode input, List<Variable> keys) {
    return new PlanNode.Aggregate(
        input, Lists.concatenate(node.keys(), keys), node.calls(), node.step());
  }
}
