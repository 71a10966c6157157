package io.wharf.coordinator.view;

import io.wharf.exec.result.GroupStates;
import io.wharf.protocol.view.ViewShape;
import io.wharf.schema.Field;
import io.wharf.schema.PartitionField;
import io.wharf.sql.binder.PartitionTransforms;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.optimizer.ExpressionAnalysis;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Builds the plans that compute the states of a {@link ViewShape}. An instance builds one. */
final class ShapePlanner {
  /** The ids of columns are below those of temporary variables, and those below the outputs'. */
  private static final int FIRST_TEMPORARY_ID = 1 << 29;

  private static final int FIRST_KEY_ID = 1 << 30;
  private static final int FIRST_STATE_ID = FIRST_KEY_ID + (1 << 20);

  /** An aggregation that also groups by {@code tags}, which tell whose states a row holds. */
  record Tagged(PlanNode.Aggregate root, List<Variable> tags) {}

  private int nextVariableId = FIRST_TEMPORARY_ID;

  /**
   * Returns the aggregation that merges {@code calls} by {@code keys}. It has no executable input.
   */
  static PlanNode.Aggregate describeStates(List<Expression> keys, List<ViewShape.Call> calls) {
    return new ShapePlanner().planAggregate(new PlanNode.Values(List.of(), List.of()), keys, calls);
  }

  /** Returns the scan of the aggregated table with only {@code conjuncts}, for its statistics. */
  static PlanNode.Scan describeScan(ViewShape.Table table, List<Expression> conjuncts) {
    return createScan(0, table, conjuncts, Set.of());
  }

  /** Returns the plan whose tags are the partition values, and whose scan reads {@code version}. */
  static Tagged planPartitions(ViewShape shape, TrackedTable table, ScanVersion version) {
    List<Field> fields = new ArrayList<>(shape.table().fields());
    List<Expression> tags = new ArrayList<>();
    for (PartitionField partition : table.partitioning.fields) {
      Field field = table.definition.getField(partition.fieldId());
      if (ScanExtender.findField(fields, field.id()) == null) {
        fields.add(field);
      }
      tags.add(PartitionTransforms.applyTransform(partition, ViewShape.createColumn(0, field)));
    }
    List<Expression> ownConjuncts = selectConjuncts(shape.conjuncts(), 0);
    List<Expression> others = new ArrayList<>(shape.conjuncts());
    others.removeAll(ownConjuncts);
    Set<Variable> used =
        ShapeExtractor.collectColumns(
            Lists.concatenate(
                tags,
                new ViewShape(
                        shape.table(), shape.joins(), others, shape.keys(), shape.calls(), null)
                    .listExpressions()));
    PlanNode scan =
        createScan(0, new ViewShape.Table(shape.table().id(), fields), ownConjuncts, used)
            .withVersion(version);
    return new ShapePlanner().planTagged(shape, scan, others, tags);
  }

  /** Returns the plan of a local input that has the fields of the shape's table, and then a tag. */
  static Tagged planChanges(ViewShape shape) {
    ShapePlanner planner = new ShapePlanner();
    Variable tag = planner.allocateVariable(Type.BIGINT);
    List<Variable> inputs =
        Lists.concatenate(
            Lists.mapAll(shape.table().fields(), field -> ViewShape.createColumn(0, field)),
            List.of(tag));
    List<Expression> ownConjuncts = selectConjuncts(shape.conjuncts(), 0);
    List<Expression> others = new ArrayList<>(shape.conjuncts());
    others.removeAll(ownConjuncts);
    return planner.planTagged(
        shape, addFilter(createInput("changed rows", inputs), ownConjuncts), others, List.of(tag));
  }

  static PlanNode createInput(String sourceName, List<Variable> outputs) {
    return new PlanNode.ExternalInput(
        sourceName, IntStream.range(0, outputs.size()).boxed().toList(), false, 0, outputs);
  }

  static PlanNode addFilter(PlanNode input, List<Expression> conjuncts) {
    return conjuncts.isEmpty()
        ? input
        : new PlanNode.Filter(input, Expressions.combineConjuncts(conjuncts));
  }

  Variable allocateVariable(Type type) {
    return new Variable(nextVariableId++, "value", type);
  }

  /** Joins {@code input} with {@code joins}, of which the first has {@code firstTableIndex}. */
  PlanNode planJoins(
      PlanNode input, List<ViewShape.Join> joins, int firstTableIndex, List<Expression> conjuncts) {
    PlanNode node = input;
    List<Expression> remaining = new ArrayList<>(conjuncts);
    int tableIndex = firstTableIndex;
    for (ViewShape.Join join : joins) {
      boolean isInner = join.kind() == PlanNode.JoinKind.INNER;
      List<Expression> conditions =
          isInner ? remaining : new ArrayList<>(Expressions.splitConjuncts(join.condition()));
      List<Expression> scanConjuncts = selectConjuncts(conditions, tableIndex);
      conditions.removeAll(scanConjuncts);
      List<Variable> columns = listColumns(tableIndex, join.table());
      List<Assignment> leftValues = new ArrayList<>();
      List<Assignment> rightValues = new ArrayList<>();
      List<PlanNode.JoinKey> keys =
          Lists.mapAll(
              join.keys(),
              key ->
                  new PlanNode.JoinKey(
                      toVariable(key.left(), leftValues),
                      toVariable(key.right(), rightValues),
                      key.nullsEqual()));
      node =
          new PlanNode.Join(
              join.kind(),
              appendValues(node, leftValues),
              appendValues(
                  createScan(tableIndex, join.table(), scanConjuncts, Set.copyOf(columns)),
                  rightValues),
              keys,
              isInner ? Expression.TRUE : Expressions.combineConjuncts(conditions),
              null,
              isInner || join.kind() == PlanNode.JoinKind.LEFT
                  ? Lists.concatenate(node.outputs(), columns)
                  : node.outputs(),
              List.of());
      // An earlier filter keeps the next join from evaluating its keys on rows that are dropped.
      Set<Variable> available = Set.copyOf(node.outputs());
      List<Expression> ready =
          remaining.stream()
              .filter(conjunct -> ExpressionAnalysis.usesOnly(conjunct, available))
              .toList();
      remaining.removeAll(ready);
      node = addFilter(node, ready);
      tableIndex++;
    }
    return addFilter(node, remaining);
  }

  private Tagged planTagged(
      ViewShape shape, PlanNode input, List<Expression> conjuncts, List<Expression> tags) {
    List<Expression> keys = new ArrayList<>(shape.keys());
    tags.stream().filter(tag -> !shape.keys().contains(tag)).forEach(keys::add);
    PlanNode.Aggregate root =
        GroupStates.extendAggregate(
            planAggregate(planJoins(input, shape.joins(), 1, conjuncts), keys, shape.calls()));
    return new Tagged(root, Lists.mapAll(tags, tag -> root.keys().get(keys.indexOf(tag))));
  }

  /** The outputs depend only on the indexes and types of {@code keys} and {@code calls}. */
  private PlanNode.Aggregate planAggregate(
      PlanNode input, List<Expression> keys, List<ViewShape.Call> calls) {
    List<Assignment> values = new ArrayList<>();
    for (Expression key : keys) {
      values.add(
          new Assignment(new Variable(FIRST_KEY_ID + values.size(), "key", key.type()), key));
    }
    List<Variable> keyVariables = Lists.mapAll(values, Assignment::variable);
    List<AggregateCall> plannedCalls = new ArrayList<>();
    for (ViewShape.Call call : calls) {
      Type stateType = call.function().getStateType(call.argumentTypes(), call.distinct());
      plannedCalls.add(
          new AggregateCall(
              new Variable(FIRST_STATE_ID + plannedCalls.size(), "state", stateType),
              call.function(),
              Lists.mapAll(call.arguments(), argument -> defineVariable(argument, values)),
              call.argumentTypes(),
              call.distinct(),
              call.filter() == null ? null : defineVariable(call.filter(), values),
              List.of()));
    }
    return new PlanNode.Aggregate(
        new PlanNode.Project(input, values), keyVariables, plannedCalls, PlanNode.Step.PARTIAL);
  }

  private Variable toVariable(Expression expression, List<Assignment> values) {
    return expression instanceof Variable variable ? variable : defineVariable(expression, values);
  }

  private Variable defineVariable(Expression expression, List<Assignment> values) {
    values.add(new Assignment(allocateVariable(expression.type()), expression));
    return values.getLast().variable();
  }

  private static PlanNode appendValues(PlanNode input, List<Assignment> values) {
    return values.isEmpty()
        ? input
        : new PlanNode.Project(
            input, Lists.concatenate(Plans.assignAll(input.outputs(), input.outputs()), values));
  }

  private static List<Expression> selectConjuncts(List<Expression> conjuncts, int tableIndex) {
    return conjuncts.stream()
        .filter(conjunct -> ViewShape.readsOnly(conjunct, tableIndex))
        .toList();
  }

  private static List<Variable> listColumns(int tableIndex, ViewShape.Table table) {
    return Lists.mapAll(table.fields(), field -> ViewShape.createColumn(tableIndex, field));
  }

  private static PlanNode.Scan createScan(
      int tableIndex, ViewShape.Table table, List<Expression> conjuncts, Set<Variable> used) {
    return new PlanNode.Scan(
        tableIndex,
        table.id(),
        "table " + table.id(),
        PlanNode.Scan.CURRENT_VERSION,
        Lists.mapAll(
            table.fields(),
            field -> new PlanNode.ScanColumn(ViewShape.createColumn(tableIndex, field), field)),
        Expressions.combineConjuncts(conjuncts),
        List.of(),
        tableIndex > 0,
        listColumns(tableIndex, table).stream().filter(used::contains).toList(),
        /* buckets= */ null);
  }
}
