package io.wharf.sql.binder;

import static java.util.Objects.requireNonNullElse;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.Privilege;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.sql.ast.Command;
import io.wharf.sql.ast.FromItem;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.RowOperation;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lowers REVERT to a modification that inverts one commit. It joins three row sets by row id: the
 * versions that the commit removed, those that it added, and the present ones.
 *
 * <p>Invariant: old values are written only over a live row, or for a row that the commit itself
 * deleted and that has not been live since, and never if an ERASE hides them.
 */
final class RevertBinder {
  private static final ScanVersion PRESENT = new ScanVersion.Unvalidated();

  private final TableDefinition table;
  private final RevertOptions options;
  private final long sequence;
  private final BindState state;
  private final ScanVersion.Past previousVersion;
  private final ScanVersion before;
  private final ScanVersion after;
  private final TableDefinition pastTable;
  private final List<PastColumn> pastColumns;

  private RevertBinder(
      TableDefinition table, RevertOptions options, long sequence, int position, BindState state) {
    this.table = table;
    this.options = options;
    this.sequence = sequence;
    this.state = state;
    previousVersion = new ScanVersion.Past(sequence - 1);
    before = position == 0 ? previousVersion : new ScanVersion.WithinEntry(sequence, position);
    after = new ScanVersion.WithinEntry(sequence, position + 1);
    pastTable =
        requireNonNullElse(
            state.getContext().getCatalog().getVersion(sequence - 1).findDefinition(table.id()),
            table);
    pastColumns = Lists.mapAll(PastColumn.listAll(table, pastTable), PastColumn::withoutConversion);
  }

  static BoundStatement bind(Command.Revert revert, BindState state) {
    TableDefinition table = state.getRelations().resolveTable(revert.table());
    state
        .getAccess()
        .require(table, Privilege.SELECT, Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE);
    RevertOptions options = RevertOptions.parse(revert.options());
    long sequence =
        RelationBinder.resolveVersion(new FromItem.AsOf(false, revert.version()), state);
    Catalog catalog = state.getContext().getCatalog();
    Catalog.TableCommit commit =
        selectCommit(
            catalog.listCommits(table.id(), sequence), options.statementId(), table, sequence);
    if (commit.erases() || commit.changesDefinition()) {
      throw WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot revert version %d of table \"%s\": %s",
          sequence,
          table.name(),
          commit.erases()
              ? "the commit has an ERASE, which cannot be undone"
              : "the commit created or altered the table, and REVERT changes only rows");
    }
    return new RevertBinder(table, options, sequence, commit.position(), state).bindInverse();
  }

  private static Catalog.TableCommit selectCommit(
      List<Catalog.TableCommit> commits,
      @Nullable String statementId,
      TableDefinition table,
      long sequence) {
    if (commits.isEmpty()) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "version %d changed no row of table \"%s\"",
          sequence,
          table.name());
    }
    List<Catalog.TableCommit> selected =
        commits.stream()
            .filter(
                commit ->
                    statementId == null
                        || commit.statementId().toString().equalsIgnoreCase(statementId))
            .toList();
    if (selected.size() != 1) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "version %d has %d commits of table \"%s\": set the option statement_id to one of %s",
          sequence,
          commits.size(),
          table.name(),
          commits.stream()
              .map(commit -> "'%s' (%s)".formatted(commit.statementId(), commit.commandTag()))
              .collect(Collectors.joining(", ")));
    }
    return selected.getFirst();
  }

  private BoundStatement bindInverse() {
    PlanNode.Scan removed = scanRemovedRows();
    PlanNode.Scan added = scanRows(new ScanVersion.Difference(after, before));
    PlanNode.Scan present = scanRows(new ScanVersion.Difference(PRESENT, before));
    Field eraseKey = TableKeys.findEraseKey(table);

    // The removed versions that no ERASE hides. The ids of the hidden ones still show an update.
    PlanNode.Scan visible = removed;
    PlanNode oldRows = removed;
    if (eraseKey != null) {
      visible = scanRemovedRows();
      oldRows =
          joinByRowId(
              JoinKind.LEFT,
              removed,
              getRowId(removed),
              PastRows.hideErasures(visible, table, previousVersion, PRESENT, true, state),
              getRowId(visible));
    }
    Projection pairs =
        Projection.extend(
            joinByRowId(JoinKind.FULL, oldRows, getRowId(removed), added, getRowId(added)), state);
    Variable rowId =
        pairs.append(
            Field.ROW_ID.name(),
            new Expression.Coalesce(List.of(getRowId(removed), getRowId(added)), Type.BIGINT));
    PlanNode rows = joinByRowId(JoinKind.LEFT, pairs.build(), rowId, present, getRowId(present));

    PlanNode.Scan reinserted = scanRows(new ScanVersion.Reinserted(new ScanVersion.Past(sequence)));
    Expression wasDeletedLater = Expression.FALSE;
    if (options.deletedRows() == RevertOptions.Decision.APPLY) {
      rows =
          joinByRowId(
              JoinKind.LEFT,
              rows,
              rowId,
              new PlanNode.Aggregate(
                  reinserted, List.of(getRowId(reinserted)), List.of(), PlanNode.Step.SINGLE),
              getRowId(reinserted));
      wasDeletedLater = testPresent(reinserted);
      List<Field> uniqueKey = TableKeys.getUniqueKey(table);
      if (!testLacksUniqueKey(removed).equals(Expression.TRUE)
          && !options.reinsertsReplacedRows()) {
        PlanNode keys = selectDeletedKeys(uniqueKey);
        rows =
            PlanBuilders.createJoin(
                JoinKind.LEFT,
                rows,
                keys,
                Expressions.combineConjuncts(
                    Lists.mapAll(
                        uniqueKey,
                        field ->
                            KeyLookups.equate(
                                KeyLookups.getColumn(removed, field),
                                keys.outputs().get(uniqueKey.indexOf(field))))));
        wasDeletedLater =
            new Expression.Or(
                List.of(
                    wasDeletedLater,
                    new Expression.Not(new Expression.IsNull(keys.outputs().getFirst()))));
      }
    }

    Expression deletedKind =
        PlanBuilders.createCase(
            List.of(
                createBranch(UndoneRow.UNAFFECTED, testPresent(present)),
                createBranch(UndoneRow.UNAFFECTED, testAbsent(visible)),
                createBranch(UndoneRow.DELETED_LATER, wasDeletedLater),
                createBranch(UndoneRow.DELETED_WITHOUT_KEY, testLacksUniqueKey(removed))),
            UndoneRow.DELETED.createCode());
    Expression isUpdatedLater =
        new Expression.Not(
            new Expression.Comparison(
                ComparisonOperator.NOT_DISTINCT,
                KeyLookups.getColumn(present, Field.LAST_UPDATED_SEQUENCE),
                new Expression.Constant(Type.BIGINT, Value.of(sequence))));
    Expression kind =
        PlanBuilders.createCase(
            List.of(
                new Expression.When(testAbsent(added), deletedKind),
                createBranch(
                    UndoneRow.INSERTED_AND_DELETED_WITHOUT_KEY,
                    testAbsent(present),
                    testAbsent(removed),
                    testLacksUniqueKey(added)),
                createBranch(
                    UndoneRow.INSERTED_AND_DELETED, testAbsent(present), testAbsent(removed)),
                createBranch(UndoneRow.UNAFFECTED, testAbsent(present), testAbsent(visible)),
                createBranch(UndoneRow.DELETED_LATER, testAbsent(present)),
                createBranch(
                    UndoneRow.UNAFFECTED,
                    testPresent(visible),
                    isUpdatedLater,
                    new Expression.Not(testDistinct(present, visible, table.fields()))),
                createBranch(
                    UndoneRow.UPDATED_LATER,
                    isUpdatedLater,
                    options.comparesValues()
                        ? testDistinct(present, added, table.fields())
                        : Expression.TRUE),
                createBranch(UndoneRow.INSERTED, testAbsent(removed)),
                createBranch(UndoneRow.REASSIGNED_FROM_ERASED, testAbsent(visible)),
                createBranch(
                    UndoneRow.REASSIGNED,
                    eraseKey == null
                        ? Expression.FALSE
                        : testDistinct(present, visible, List.of(eraseKey)))),
            UndoneRow.UPDATED.createCode());
    Projection classified = Projection.extend(rows, state);
    Variable kindColumn = classified.append("kind", kind);
    PlanNode classifiedRows = classified.build();
    return new BoundStatement.Undo(
        buildModification(classifiedRows, kindColumn, visible, present, rowId),
        HistoryBinder.countRows(classifiedRows, kindColumn, state),
        previousVersion.sequence(),
        options);
  }

  /** Returns the distinct unique keys of the rows that the commit wrote and a later one deleted. */
  private PlanNode selectDeletedKeys(List<Field> uniqueKey) {
    PlanNode.Scan added = scanRows(new ScanVersion.Difference(after, before));
    PlanNode.Scan present = scanRows(new ScanVersion.Difference(PRESENT, before));
    return new PlanNode.Aggregate(
        KeyLookups.filterByMatch(
            JoinKind.ANTI, added, present, KeyLookups.equate(getRowId(added), getRowId(present))),
        Lists.mapAll(uniqueKey, field -> KeyLookups.getColumn(added, field)),
        List.of(),
        PlanNode.Step.SINGLE);
  }

  private LogicalStatement.Modification buildModification(
      PlanNode rows, Variable kind, PlanNode.Scan old, PlanNode.Scan present, Variable rowId) {
    Map<UndoneRow, RowOperation> operations = new EnumMap<>(UndoneRow.class);
    operations.put(UndoneRow.INSERTED, RowOperation.DELETE);
    operations.put(UndoneRow.UPDATED, RowOperation.UPDATE);
    if (options.deletedRows() == RevertOptions.Decision.APPLY) {
      operations.put(UndoneRow.DELETED, RowOperation.INSERT);
      operations.put(UndoneRow.DELETED_WITHOUT_KEY, RowOperation.INSERT);
    }
    if (options.eraseKeys() == RevertOptions.Decision.APPLY) {
      operations.put(UndoneRow.REASSIGNED, RowOperation.UPDATE);
      operations.put(UndoneRow.REASSIGNED_FROM_ERASED, RowOperation.DELETE);
    }
    List<Expression.When> branches = new ArrayList<>();
    operations.forEach(
        (row, operation) ->
            branches.add(
                new Expression.When(
                    KeyLookups.equate(kind, row.createCode()),
                    PlanBuilders.createInteger(operation.getCode()))));
    TargetScan target =
        new TargetScan(
            present,
            getValues(present),
            KeyLookups.getColumn(present, Field.FILE_ID),
            KeyLookups.getColumn(present, Field.POSITION),
            rowId);
    List<Expression> oldValues = new ArrayList<>(getValues(old));
    pastColumns.forEach(
        column ->
            oldValues.set(
                table.fields().indexOf(column.field()),
                column.requireFilled(old, previousVersion.sequence(), state)));
    ModificationBuilder builder =
        new ModificationBuilder(
            table,
            new PlanNode.Filter(
                rows,
                new Expression.InList(
                    kind, Lists.mapAll(List.copyOf(operations.keySet()), UndoneRow::createCode))),
            EnumSet.copyOf(operations.values()),
            PlanBuilders.createCase(
                branches, PlanBuilders.createInteger(RowOperation.NONE.getCode())),
            oldValues,
            state);
    builder.declareUpdate(target.row(), oldValues);
    return builder.build(target, List.of());
  }

  /** A NULL equals no key, and a column that the commit did not write tells no rows apart. */
  private Expression testLacksUniqueKey(PlanNode.Scan scan) {
    List<Field> uniqueKey = TableKeys.getUniqueKey(table);
    return uniqueKey.isEmpty()
            || !uniqueKey.stream().allMatch(field -> pastTable.hasField(field.id()))
        ? Expression.TRUE
        : new Expression.Or(
            Lists.mapAll(
                uniqueKey, field -> new Expression.IsNull(KeyLookups.getColumn(scan, field))));
  }

  private PlanNode.Scan scanRemovedRows() {
    return PastColumn.addMissingFields(
        scanRows(new ScanVersion.Difference(before, after)),
        pastColumns.stream().flatMap(column -> column.predecessors().stream()).toList(),
        state);
  }

  private PlanNode.Scan scanRows(ScanVersion version) {
    return RelationBinder.createScan(
        table.withNullableFields(), version, VersionComparison.LINEAGE_FIELDS, state);
  }

  private List<Expression> getValues(PlanNode.Scan scan) {
    return List.copyOf(scan.outputs().subList(0, table.fields().size()));
  }

  private static Variable getRowId(PlanNode.Scan scan) {
    return KeyLookups.getColumn(scan, Field.ROW_ID);
  }

  private static PlanNode joinByRowId(
      JoinKind kind, PlanNode left, Variable leftId, PlanNode right, Variable rightId) {
    return PlanBuilders.createJoin(kind, left, right, KeyLookups.equate(leftId, rightId));
  }

  private static Expression.When createBranch(UndoneRow kind, Expression... conditions) {
    return new Expression.When(
        Expressions.combineConjuncts(List.of(conditions)), kind.createCode());
  }

  private static Expression testAbsent(PlanNode.Scan scan) {
    return new Expression.IsNull(getRowId(scan));
  }

  private static Expression testPresent(PlanNode.Scan scan) {
    return new Expression.Not(testAbsent(scan));
  }

  private static Expression testDistinct(
      PlanNode.Scan left, PlanNode.Scan right, List<Field> fields) {
    return new Expression.Or(
        Lists.mapAll(
            fields,
            field ->
                VersionComparison.testDistinct(
                    KeyLookups.getColumn(left, field), KeyLookups.getColumn(right, field))));
  }
}
