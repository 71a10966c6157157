package io.wharf.coordinator.rollup;

import io.wharf.exec.cache.PlanKeys;
import io.wharf.exec.operator.RowOperators;
import io.wharf.exec.result.GroupStates;
import io.wharf.exec.scan.SystemColumns;
import io.wharf.schema.Field;
import io.wharf.schema.PartitionField;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.binder.PartitionTransforms;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A fragment whose output is the union of its outputs for any division of its scan's rows, and the
 * plans that compute those for partitions and for changed rows.
 *
 * @param extended {@code aggregate} with the states of {@link GroupStates}
 */
record RollupPlan(
    Fragment fragment,
    Exchange exchange,
    PlanNode.Aggregate aggregate,
    PlanNode.Aggregate extended,
    PlanNode.Scan scan) {
  /** Added variables count down from here. Those of a statement are not negative. */
  private static final int FIRST_VARIABLE_ID = -2;

  /** An aggregation that also groups by {@code tags}, which tell whose states a row holds. */
  record Tagged(PlanNode.Aggregate root, List<Variable> tags) {}

  /** Returns null if the states of {@code fragment} cannot be cached. */
  static @Nullable RollupPlan tryCreate(Fragment fragment) {
    if (!(fragment.distribution() == Fragment.Distribution.SOURCE
        && fragment.root() instanceof PlanNode.Aggregate aggregate
        && aggregate.step() == PlanNode.Step.PARTIAL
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
        ? new RollupPlan(
            fragment, destination.exchanges().getFirst(), aggregate, extend(aggregate), scan)
        : null;
  }

  /** Returns whether the rows of {@code node} depend only on the current rows of a table. */
  private static boolean isTableFunction(PlanNode node) {
    if (node instanceof PlanNode.Scan scan) {
      return scan.version() instanceof ScanVersion.Current
          && scan.columns().stream()
              .noneMatch(column -> SystemColumns.isSystemField(column.field()));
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
  boolean groupsByPartition(TableDefinition table) {
    return table.partitioning().stream().allMatch(field -> findGroupKey(field) != null);
  }

  /** Returns the plan whose tags are the partition values. */
  Tagged planPartitions(TableDefinition table) {
    List<PlanNode.ScanColumn> columns = new ArrayList<>(scan.columns());
    Set<Variable> outputs = new LinkedHashSet<>(scan.outputs());
    List<Variable> tags = new ArrayList<>();
    List<Assignment> addedTags = new ArrayList<>();
    int nextId = FIRST_VARIABLE_ID;
    for (PartitionField partition : table.partitioning()) {
      Variable tag = findGroupKey(partition);
      if (tag == null) {
        Field field = table.getField(partition.fieldId());
        Variable column = findColumn(columns, field.id());
        if (column == null) {
          column = new Variable(nextId--, field.name(), field.type());
          columns.add(new PlanNode.ScanColumn(column, field));
        }
        outputs.add(column);
        Expression value = PartitionTransforms.applyTransform(partition, column);
        tag = new Variable(nextId--, "partition", value.type());
        addedTags.add(new Assignment(tag, value));
      }
      tags.add(tag);
    }
    if (addedTags.isEmpty()) {
      return new Tagged(extended, tags);
    }
    PlanNode leaf =
        new PlanNode.Project(
            new PlanNode.Scan(
                scan.scanId(),
                scan.tableId(),
                scan.tableName(),
                scan.version(),
                columns,
                scan.filter(),
                List.of(),
                false,
                List.copyOf(outputs)),
            Lists.concatenate(Plans.assignAll(scan.outputs(), scan.outputs()), addedTags));
    return new Tagged(groupByTags(leaf, Lists.mapAll(addedTags, Assignment::variable)), tags);
  }

  /** Returns the plan of a local input that has the columns of {@link #listFields}, then a tag. */
  Tagged planChanges() {
    Variable tag = new Variable(FIRST_VARIABLE_ID, "tag", Type.BIGINT);
    List<Variable> inputs =
        Lists.concatenate(
            Lists.mapAll(scan.columns(), PlanNode.ScanColumn::variable), List.of(tag));
    PlanNode rows =
        new PlanNode.ExternalInput(
            "changed rows", IntStream.range(0, inputs.size()).boxed().toList(), false, 0, inputs);
    return new Tagged(
        groupByTags(new PlanNode.Filter(rows, scan.filter()), List.of(tag)), List.of(tag));
  }

  /** Returns the key of the aggregation that is the value of {@code partition}, or null. */
  private @Nullable Variable findGroupKey(PartitionField partition) {
    Variable column = findColumn(scan.columns(), partition.fieldId());
    return column != null
            && partition.transform() == PartitionField.Transform.IDENTITY
            && aggregate.keys().contains(column)
            && !PlanNodes.containsMatch(aggregate, PlanNode.Expand.class::isInstance)
        ? column
        : null;
  }

  private static @Nullable Variable findColumn(List<PlanNode.ScanColumn> columns, int fieldId) {
    return columns.stream()
        .filter(column -> column.field().id() == fieldId)
        .map(PlanNode.ScanColumn::variable)
        .findFirst()
        .orElse(null);
  }

  private PlanNode.Aggregate groupByTags(PlanNode leaf, List<Variable> tags) {
    return new PlanNode.Aggregate(
        replaceScan(extended.input(), leaf, tags),
        Lists.concatenate(extended.keys(), tags),
        extended.calls(),
        extended.step());
  }

  /** Replaces the scan under {@code node} by {@code leaf}, and passes its {@code tags} up. */
  private static PlanNode replaceScan(PlanNode node, PlanNode leaf, List<Variable> tags) {
    if (node instanceof PlanNode.Scan) {
      return leaf;
    }
    PlanNode input = replaceScan(PlanNodes.getChildren(node).getFirst(), leaf, tags);
    if (node instanceof PlanNode.Join join) {
      return join.withInputs(input, join.right())
          .withOutputs(Lists.concatenate(join.outputs(), tags));
    }
    if (node instanceof PlanNode.Project project) {
      return new PlanNode.Project(
          input, Lists.concatenate(project.assignments(), Plans.assignAll(tags, tags)));
    }
    if (node instanceof PlanNode.Expand expand) {
      List<Expression> values = List.copyOf(tags);
      return new PlanNode.Expand(
          input,
          Lists.mapAll(expand.projections(), row -> Lists.concatenate(row, values)),
          Lists.concatenate(expand.outputs(), tags));
    }
    return new PlanNode.Filter(input, ((PlanNode.Filter) node).predicate());
  }
}
