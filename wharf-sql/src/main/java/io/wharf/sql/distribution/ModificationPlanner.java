package io.wharf.sql.distribution;

import static io.wharf.sql.collection.Lists.concatenate;
import static io.wharf.sql.collection.Lists.mapAll;
import static io.wharf.sql.optimizer.ExpressionAnalysis.substitute;
import static io.wharf.sql.optimizer.Plans.selectColumns;

import io.wharf.schema.Field;
import io.wharf.schema.PartitionField;
import io.wharf.schema.PartitionSpecs;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.optimizer.OptimizerContext;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expression.InList;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.Fragment.Destination;
import io.wharf.sql.plan.Fragment.Distribution;
import io.wharf.sql.plan.Fragment.ToClient;
import io.wharf.sql.plan.Fragment.ToDataFiles;
import io.wharf.sql.plan.Fragment.ToPositionDeletes;
import io.wharf.sql.plan.LogicalStatement.Modification;
import io.wharf.sql.plan.LogicalStatement.PositionDeleteColumns;
import io.wharf.sql.plan.LogicalStatement.RowColumns;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.ExternalInput;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Values;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.RowOperation;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.tuning.FastPath;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Adds the fragments that write the position deletes and new rows of a modification, and return its
 * rows.
 */
final class ModificationPlanner {
  private static final double MAX_COORDINATOR_WRITTEN_ROW_COUNT = 100_000;
  private static final double MIN_UNSHUFFLED_FRACTION = 0.5;

  private final Modification statement;
  private final PlanNode root;
  private final OptimizerContext context;
  private final FragmentGraph graph;

  ModificationPlanner(
      Modification statement, PlanNode root, OptimizerContext context, FragmentGraph graph) {
    this.statement = statement;
    this.root = root;
    this.context = context;
    this.graph = graph;
  }

  /** Returns the columns that the destinations of {@code statement} read, each once. */
  static List<Variable> collectColumns(Modification statement) {
    Set<Variable> columns = new LinkedHashSet<>(List.of(statement.operation()));
    if (statement.positionDeletes() != null) {
      columns.addAll(
          List.of(statement.positionDeletes().fileId(), statement.positionDeletes().position()));
    }
    if (statement.newRows() != null) {
      columns.addAll(collectColumns(statement.newRows()));
    }
    columns.addAll(statement.returning());
    if (statement.eraseGuard() != null) {
      columns.addAll(statement.eraseGuard().listKeyHashes());
    }
    return List.copyOf(columns);
  }

  /**
   * @param changes computes the rows of the statement's root
   * @param returningOrder empty if the rows of RETURNING have no order
   */
  void emitFragments(Branch changes, List<SortKey> returningOrder) {
    PositionDeleteColumns positionDeletes = statement.positionDeletes();
    RowColumns newRows = statement.newRows();
    Expression writesRow = selectOperations(RowOperation.INSERT, RowOperation.UPDATE);
    if (positionDeletes == null
        && newRows != null
        && statement.returning().isEmpty()
        && statement.eraseGuard() == null
        && writesRow.equals(Expression.TRUE)
        && canWriteInPlace(changes, newRows)) {
      graph.emit(changes, new ToDataFiles(statement.table(), newRows));
      return;
    }
    if (positionDeletes != null
        && newRows != null
        && canUpdateInPlace(changes, positionDeletes, newRows)) {
      graph.emit(
          changes,
          new Fragment.ToUpdates(
              createDestination(positionDeletes), new ToDataFiles(statement.table(), newRows)));
      return;
    }
    // Every exchange is added before the first consumer is emitted, which finishes the producer.
    FragmentGraph.Producer producer = graph.addProducer(changes);
    List<Map.Entry<PlanNode, Destination>> consumers = new ArrayList<>();
    EraseGuardPlanner guard = new EraseGuardPlanner(statement, graph, producer);
    if (statement.eraseGuard() != null) {
      guard
          .selectSkippedRows()
          .forEach(rows -> consumers.add(Map.entry(rows, Fragment.ToExchanges.ROW_COUNT)));
      if (statement.eraseGuard().assignsKey()) {
        consumers.add(Map.entry(guard.selectReassignedKeys(), Fragment.ToExchanges.ROW_COUNT));
      }
    }
    if (positionDeletes != null) {
      PlanNode input =
          producer.addExchange(
              Exchange.Kind.HASH,
              selectOperations(RowOperation.NONE, RowOperation.UPDATE, RowOperation.DELETE),
              List.of(statement.operation(), positionDeletes.fileId(), positionDeletes.position()),
              List.of(positionDeletes.fileId()));
      consumers.add(Map.entry(input, createDestination(positionDeletes)));
    }
    if (newRows != null) {
      // Changed rows are usually scattered, and one writer can merge a partition's small buckets.
      List<Variable> keys =
          positionDeletes == null
              ? newRows.partitionValues()
              : statement.table().partitionSpecs().removeBucketValues(newRows.partitionValues());
      Exchange.Kind kind = keys.isEmpty() ? Exchange.Kind.ARBITRARY : Exchange.Kind.HASH;
      PlanNode input = guard.addExchange(kind, writesRow, collectColumns(newRows), keys);
      consumers.add(Map.entry(input, new ToDataFiles(statement.table(), newRows)));
    }
    Branch returned = statement.returning().isEmpty() ? null : readReturning(guard, returningOrder);
    consumers.forEach(
        consumer ->
            graph.emit(
                Branch.ofUnpartitioned(consumer.getKey(), Distribution.EXCHANGE),
                consumer.getValue()));
    if (returned != null) {
      graph.emit(returned, new ToClient());
    }
  }

  private Branch readReturning(EraseGuardPlanner guard, List<SortKey> order) {
    PlanNode input =
        guard.addExchange(
            order.isEmpty() ? Exchange.Kind.ARBITRARY : Exchange.Kind.BROADCAST,
            selectOperations(RowOperation.INSERT, RowOperation.UPDATE, RowOperation.DELETE),
            concatenate(statement.returning(), mapAll(order, SortKey::variable)).stream()
                .distinct()
                .toList(),
            List.of());
    return Branch.ofUnpartitioned(
        selectColumns(
            order.isEmpty() ? input : new PlanNode.Sort(input, order), statement.returning()),
        order.isEmpty() ? Distribution.EXCHANGE : Distribution.SINGLE);
  }

  /**
   * Returns whether inserting without a shuffle neither fragments the table nor loads the
   * coordinator.
   */
  private boolean canWriteInPlace(Branch changes, RowColumns newRows) {
    List<ExternalInput> externalInputs = PlanNodes.collect(changes.root(), ExternalInput.class);
    if (!externalInputs.isEmpty()) {
      return changes.distribution() == Distribution.SOURCE;
    }
    double rowCount = context.getEstimator().estimateRowCount(root);
    return changes.isSingle()
        ? rowCount <= MAX_COORDINATOR_WRITTEN_ROW_COUNT
        : newRows.partitionValues().isEmpty() && FastPath.UNSHUFFLED_WRITE.tryUse(rowCount);
  }

  /**
   * Returns whether the tasks that scan the target can write its updated rows into large files.
   * They can if they update most of the rows that they scan, and each row stays in its partition.
   */
  private boolean canUpdateInPlace(
      Branch changes, PositionDeleteColumns positionDeletes, RowColumns newRows) {
    if (!statement.returning().isEmpty()
        || statement.eraseGuard() != null
        || !selectOperations(RowOperation.UPDATE).equals(Expression.TRUE)) {
      return false;
    }
    double rowCount = context.getEstimator().estimateRowCount(root);
    return FastPath.UNSHUFFLED_WRITE.admits(rowCount)
        && PlanNodes.collect(changes.root(), PlanNode.Scan.class).stream()
            .anyMatch(
                scan ->
                    scan.scanId() == positionDeletes.targetScanId()
                        && !scan.replicated()
                        && rowCount
                            >= MIN_UNSHUFFLED_FRACTION
                                * context.getEstimator().estimateScannedRowCount(scan)
                        && FastPath.UNSHUFFLED_WRITE.recordUseIf(keepsPartitions(scan, newRows)));
  }

  /** A file of an earlier partitioning could hold rows of every current partition. */
  private boolean keepsPartitions(PlanNode.Scan target, RowColumns newRows) {
    TableDefinition table = statement.table();
    PartitionSpecs specs = table.partitionSpecs();
    for (PartitionField partitionField : specs.getSpec(specs.currentId())) {
      Field field = table.getField(partitionField.fieldId());
      Variable value = newRows.values().get(table.fields().indexOf(field));
      if (specs.specs().size() > (specs.findBucketField() == null ? 1 : 2)
          || !(findDefinition(root, value) instanceof Variable source
              && target.columns().stream()
                  .anyMatch(
                      column ->
                          column.field().id() == field.id() && column.variable().equals(source)))) {
        return false;
      }
    }
    return true;
  }

  private ToPositionDeletes createDestination(PositionDeleteColumns columns) {
    return new ToPositionDeletes(
        statement.table(), statement.operation(), columns.fileId(), columns.position());
  }

  /** Returns the exchange filter for {@code operations}, which is constant if the operation is. */
  private Expression selectOperations(RowOperation... operations) {
    Variable operation = statement.operation();
    List<Expression> codes =
        mapAll(
            List.of(operations),
            selected -> new Constant(operation.type(), Value.of(selected.getCode())));
    return findDefinition(root, operation) instanceof Constant constant
        ? new Constant(
            Type.BOOLEAN,
            Value.of(codes.contains(new Constant(operation.type(), constant.value()))))
        : new InList(operation, codes);
  }

  /** Follows {@code column} through the nodes that copy it, and returns what computes it. */
  private static Expression findDefinition(PlanNode node, Variable column) {
    return switch (node) {
      case Project project -> {
        Expression definition = substitute(column, Plans.indexByVariable(project.assignments()));
        yield definition instanceof Variable source
            ? findDefinition(project.input(), source)
            : definition;
      }
      case Filter filter -> findDefinition(filter.input(), column);
      case Values values when values.rows().size() == 1 ->
          values.rows().getFirst().get(values.outputs().indexOf(column));
      case PlanNode.Scan _,
          ExternalInput _,
          Values _,
          PlanNode.Series _,
          PlanNode.Barrier _,
          PlanNode.Aggregate _,
          PlanNode.TopKeys _,
          PlanNode.Recursion _,
          PlanNode.WorkingTable _,
          PlanNode.Expand _,
          PlanNode.Join _,
          PlanNode.Sort _,
          PlanNode.Limit _,
          PlanNode.Window _,
          PlanNode.UnionAll _,
          PlanNode.CteReference _,
          PlanNode.ExchangeInput _ ->
          column;
    };
  }

  private static List<Variable> collectColumns(RowColumns newRows) {
    Set<Variable> columns =
        new LinkedHashSet<>(concatenate(newRows.values(), newRows.partitionValues()));
    if (newRows.rowId() != null) {
      columns.add(newRows.rowId());
    }
    return List.copyOf(columns);
  }
}
