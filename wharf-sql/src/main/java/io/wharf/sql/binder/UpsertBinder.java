package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.Privilege;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableIndex;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TombstoneSet;
import io.wharf.sql.ast.DataChange;
import io.wharf.sql.ast.DataChange.MatchKind;
import io.wharf.sql.binder.MergeBuilder.BoundClause;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.WindowFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.When;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.RowOperation;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.WindowCall;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Binds ON CONFLICT as a merge of the proposed rows on the table's unique key.
 *
 * <p>Invariant: at most one proposed row for each key reaches a clause, so the inserted rows need
 * no further check of the key.
 */
final class UpsertBinder {
  private final DataChange.Insert insert;
  private final DataChange.OnConflict clause;
  private final TableDefinition table;
  private final BindState state;
  private final TargetScan target;

  /** The indexes of the unique key's fields. */
  private final List<Integer> keyIndexes;

  private final List<Expression> values;
  private final Projection proposal;

  /** The row that would be inserted, which is named {@code excluded}. */
  private final List<Expression> proposedRow = new ArrayList<>();

  private final List<Expression> updatedRow;
  private final Expression updateCondition;

  /**
   * Binds {@code clause} for the proposed {@code values}, which are expressions over {@code
   * source}.
   */
  UpsertBinder(
      DataChange.Insert insert,
      DataChange.OnConflict clause,
      TableDefinition table,
      PlanNode source,
      List<Expression> values,
      Scope outer) {
    this.insert = insert;
    this.clause = clause;
    this.table = table;
    this.values = values;
    this.state = outer.state();
    target = TargetScan.create(table, state);
    keyIndexes = Lists.mapAll(TableKeys.getUniqueKey(table), table.fields()::indexOf);
    Namespace targetNames =
        ModificationBuilder.createNamespace(table, insert.target(), target.row());
    requireUniqueKey();
    // The index of a unique key is not partial, so it satisfies every predicate.
    Expression _ =
        outer
            .createChild(targetNames, Clause.WHERE)
            .bindCondition(clause.indexPredicate(), "WHERE");
    proposal = Projection.extend(source, state);
    for (Field field : table.fields()) {
      proposedRow.add(proposal.append(field.name(), values.get(proposedRow.size())));
    }
    state.getAccess().guardColumns(table, proposedRow);
    Namespace excluded =
        Namespace.of(
            null,
            "excluded",
            NamedValue.zip(Lists.mapAll(table.fields(), Field::name), proposedRow),
            null);
    Scope scope =
        outer.createChild(
            clause.updatesRow() ? targetNames.combineWith(excluded) : targetNames, Clause.UPDATE);
    updatedRow =
        new TargetColumns(table, state).bindAssignments(clause.assignments(), target.row(), scope);
    updateCondition = scope.withClause(Clause.WHERE).bindCondition(clause.where(), "WHERE");
  }

  /**
   * Returns whether {@code clause} can find a conflict in {@code table}, or names a key that it
   * must have.
   */
  static boolean isEffective(DataChange.OnConflict clause, TableDefinition table) {
    return clause.hasTarget() || !TableKeys.getUniqueKey(table).isEmpty();
  }

  private void requireUniqueKey() {
    String constraintName = clause.constraintName();
    if (constraintName != null
        && TableIndex.listAll(table).stream()
            .noneMatch(
                index -> index.name().equals(constraintName) && index.kind().isConstraint())) {
      throw WharfException.format(
          SqlState.UNDEFINED_OBJECT,
          "constraint \"%s\" for table \"%s\" does not exist",
          constraintName,
          table.name());
    }
    List<Field> key = TableKeys.getUniqueKey(table);
    List<Field> named = Lists.mapAll(clause.columnNames(), table::resolveField);
    if (!named.isEmpty() && !Set.copyOf(named).equals(Set.copyOf(key))) {
      throw WharfException.format(
          SqlState.INVALID_COLUMN_REFERENCE,
          "there is no unique constraint matching ON CONFLICT (%s): table \"%s\" has %s",
          String.join(", ", clause.columnNames()),
          table.name(),
          key.isEmpty()
              ? "no unique key"
              : "the unique key (%s)".formatted(String.join(", ", Lists.mapAll(key, Field::name))));
    }
  }

  TargetScan getTarget() {
    return target;
  }

  /** Returns the row that DO UPDATE writes, in terms of the target and the source. */
  List<Expression> getUpdatedRow() {
    return Lists.mapAll(updatedRow, this::expandProposedRow);
  }

  /** Returns the WHERE condition of DO UPDATE, in terms of the target and the source. */
  Expression getUpdateCondition() {
    return expandProposedRow(updateCondition);
  }

  private Expression expandProposedRow(Expression expression) {
    int index = expression instanceof Variable ? proposedRow.indexOf(expression) : -1;
    return index >= 0
        ? values.get(index)
        : Expressions.mapChildren(expression, this::expandProposedRow);
  }

  /**
   * Returns the statement without its RETURNING clause.
   *
   * @param hasDistinctKeys whether no two proposed rows can have one key
   */
  ModificationBuilder build(boolean hasDistinctKeys) {
    RowPolicies policies = state.getAccess().findTargetPolicies();
    PlanNode rows = checkNotNull(policies == null ? proposal.build() : checkProposedRows(policies));
    UnaryOperator<PlanNode> joinFilter = UnaryOperator.identity();
    if (!hasDistinctKeys) {
      Variable rank = state.allocateVariable("rank", Type.BIGINT);
      rows = clause.updatesRow() ? countRemainingRows(rows, rank) : rankWithinKeys(rows, rank);
      Expression isRepeated = testRepetition(rank);
      if (!clause.updatesRow()) {
        rows = new PlanNode.Filter(rows, new Expression.Not(isRepeated));
      } else if (updateCondition.equals(Expression.TRUE)) {
        rows = filterRepetitions(rows, isRepeated, Expression.TRUE);
      } else {
        Expression changesRow =
            PlanBuilders.createCase(
                List.of(new When(new Expression.IsNull(target.fileId()), Expression.TRUE)),
                updateCondition);
        joinFilter = join -> filterRepetitions(join, isRepeated, changesRow);
      }
    }
    List<BoundClause> clauses =
        List.of(
            new BoundClause(
                MatchKind.MATCHED,
                updateCondition,
                clause.updatesRow() ? RowOperation.UPDATE : RowOperation.NONE,
                updatedRow),
            new BoundClause(
                MatchKind.NOT_MATCHED_BY_TARGET,
                Expression.TRUE,
                RowOperation.INSERT,
                proposedRow));
    Expression condition =
        Expressions.combineConjuncts(
            Lists.mapAll(
                keyIndexes,
                index -> KeyLookups.equate(target.row().get(index), proposedRow.get(index))));
    ModificationBuilder builder =
        new MergeBuilder(table, target, rows, !insert.returning().isEmpty(), state)
            .build(
                target.scan(),
                condition,
                clauses,
                policies == null ? joinFilter : addConflictCheck(joinFilter, policies))
            .modification();
    List<Expression> effectiveRow = new ArrayList<>(updatedRow);
    for (int index : keyIndexes) {
      if (copiesProposedValue(index)) {
        effectiveRow.set(index, target.row().get(index));
      }
    }
    builder.declareUpdate(target.row(), effectiveRow);
    builder.declareAbsentKeys();
    return builder;
  }

  /** As in PostgreSQL, a proposed row must satisfy the policies even if it is not inserted. */
  private PlanNode checkProposedRows(RowPolicies policies) {
    return policies.checkRows(
        proposal.build(),
        Lists.mapAll(
            state.getAccess().readsTarget()
                ? List.of(Privilege.INSERT, Privilege.SELECT)
                : List.of(Privilege.INSERT),
            command -> policies.requireNewRow(Expression.TRUE, command, proposedRow)));
  }

  /**
   * A key conflicts with hidden rows too. DO UPDATE fails for such a row before its WHERE condition
   * sees it, whereas PostgreSQL lets that condition test the row's values.
   */
  private UnaryOperator<PlanNode> addConflictCheck(
      UnaryOperator<PlanNode> joinFilter, RowPolicies policies) {
    if (!clause.updatesRow()) {
      return join -> policies.hideRows(joinFilter.apply(join));
    }
    When violation =
        policies.requireExistingRow(
            new Expression.Not(new Expression.IsNull(target.fileId())),
            Privilege.SELECT,
            target.row());
    return join ->
        joinFilter.apply(policies.hideRows(policies.checkRows(join, List.of(violation))));
  }

  private boolean copiesProposedValue(int index) {
    return updatedRow.get(index).equals(proposedRow.get(index));
  }

  /** As in PostgreSQL, a proposed row must satisfy NOT NULL even if it is not inserted. */
  private PlanNode checkNotNull(PlanNode rows) {
    List<When> violations = new ArrayList<>();
    for (int index = 0; index < proposedRow.size(); index++) {
      violations.addAll(
          RowChecks.listViolations(table, table.fields().get(index), proposedRow.get(index)));
    }
    return PlanBuilders.createFilter(
        rows, PlanBuilders.createCase(violations, Expression.TRUE), state);
  }

  private List<Variable> getProposedKey() {
    return Lists.mapAll(keyIndexes, index -> (Variable) proposedRow.get(index));
  }

  /**
   * Counts the rows of each key from the current one to the last, which alone may take effect.
   * Without a condition every repetition fails, so all rows count, and their order is not needed.
   */
  private PlanNode countRemainingRows(PlanNode rows, Variable count) {
    WindowCall.Frame frame =
        updateCondition.equals(Expression.TRUE)
            ? WindowCall.Frame.DEFAULT
            : new WindowCall.Frame(
                WindowCall.Unit.ROWS,
                new WindowCall.Bound(WindowCall.BoundKind.CURRENT_ROW, null),
                new WindowCall.Bound(WindowCall.BoundKind.UNBOUNDED_FOLLOWING, null),
                WindowCall.Exclusion.NO_OTHERS);
    return new PlanNode.Window(
        rows,
        getProposedKey(),
        List.of(),
        /* tieBreakers= */ List.of(),
        List.of(new WindowCall.Aggregated(AggregateCall.countRows(count, null), frame)),
        /* rankLimit= */ 0);
  }

  /**
   * Numbers the rows of each key for DO NOTHING. The optimizer orders a window without an ordering
   * by the order of its input.
   */
  private PlanNode rankWithinKeys(PlanNode rows, Variable rank) {
    PlanNode ranked = rows;
    List<SortKey> tieBreakers = new ArrayList<>();
    Field eraseKey = TableKeys.findEraseKey(table);
    if (eraseKey != null && !TableKeys.getUniqueKey(table).contains(eraseKey)) {
      // A row that the erase guard will skip must not displace another. The guard validates its
      // key.
      for (TombstoneSet set : TableKeys.listTombstoneSets(table)) {
        PlanNode tombstones = KeyLookups.scanTombstones(set, new ScanVersion.Unvalidated(), state);
        Variable tombstone = tombstones.outputs().getFirst();
        Expression hash =
            KeyLookups.hashKey(set, proposedRow.get(table.fields().indexOf(eraseKey)));
        ranked =
            PlanBuilders.createJoin(
                PlanNode.JoinKind.LEFT, ranked, tombstones, KeyLookups.equate(hash, tombstone));
        tieBreakers.addFirst(new SortKey(tombstone, false, /* nullsFirst= */ true));
      }
    }
    WindowCall call =
        new WindowCall.Builtin(
            rank, WindowFunction.ROW_NUMBER, List.of(), WindowCall.Frame.DEFAULT);
    return new PlanNode.Window(
        ranked, getProposedKey(), List.of(), tieBreakers, List.of(call), /* rankLimit= */ 0);
  }

  /** A key with a NULL equals no other. */
  private Expression testRepetition(Variable rank) {
    List<Expression> conjuncts = new ArrayList<>();
    conjuncts.add(PlanBuilders.compareWith(rank, ComparisonOperator.GREATER, 1));
    for (int index : keyIndexes) {
      if (table.fields().get(index).nullable()) {
        conjuncts.add(new Expression.Not(new Expression.IsNull(proposedRow.get(index))));
      }
    }
    return Expressions.combineConjuncts(conjuncts);
  }

  /**
   * Drops the rows that another one with their key follows, and fails if one of them {@code
   * changesRow}.
   */
  private PlanNode filterRepetitions(PlanNode rows, Expression isRepeated, Expression changesRow) {
    Expression failure =
        new Expression.Fail(
            SqlState.CARDINALITY_VIOLATION,
            "ON CONFLICT DO UPDATE cannot affect a row of table \"%s\" a second time: the statement proposes several rows with one key"
                .formatted(table.name()),
            Type.BOOLEAN);
    Expression outcome =
        PlanBuilders.createCase(List.of(new When(changesRow, failure)), Expression.FALSE);
    return PlanBuilders.createFilter(
        rows,
        PlanBuilders.createCase(List.of(new When(isRepeated, outcome)), Expression.TRUE),
        state);
  }
}
