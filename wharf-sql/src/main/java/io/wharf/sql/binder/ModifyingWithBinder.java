package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Command;
import io.wharf.sql.ast.DataChange;
import io.wharf.sql.ast.Query;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.PlanNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Binds a statement whose WITH clause changes rows, as parts that run in order. In PostgreSQL, no
 * part sees the changes of another, and a WITH query is evaluated once. Invariant: a statement
 * whose result could differ for either reason is refused.
 */
final class ModifyingWithBinder {
  /** The row count is unknown until the part has run. */
  private static final long ESTIMATED_RETURNING_ROWS = 10_000;

  private final BindState state;
  private final List<BoundStatement> parts = new ArrayList<>();
  private final Set<Long> changedTableIds = new HashSet<>();
  private final Set<Integer> returningCteIds = new HashSet<>();
  private final Set<Integer> evaluatedCteIds = new HashSet<>();

  private ModifyingWithBinder(BindState state) {
    this.state = state;
  }

  static BoundStatement bind(Command.ModifyingWith statement, BindState state) {
    if (state.isExplained()) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "EXPLAIN of a WITH clause with a data-modifying statement is not supported");
    }
    return new ModifyingWithBinder(state).bindParts(statement);
  }

  private BoundStatement bindParts(Command.ModifyingWith statement) {
    Scope scope = Scope.createRoot(state).createWithChild(Map.of());
    for (Command.CommonChange entry : statement.changes()) {
      scope = QueryBinder.bindWithClause(entry.precedingQueries(), scope);
      addChange(entry.change(), scope);
      scope = scope.createWithChild(Map.of(entry.name(), defineReturningRows(entry)));
    }
    if (statement.main() instanceof DataChange change) {
      addChange(change, scope);
    } else {
      BoundStatement.Select select = Binder.bindSelect((Query) statement.main(), scope);
      addPart(select, select.query().root());
    }
    return new BoundStatement.ModifyingWith(List.copyOf(parts), state.getParameters().getTypes());
  }

  private void addChange(DataChange change, Scope scope) {
    BoundStatement.Modify part = new DataChangeBinder(change, scope).bind();
    addPart(part, part.modification().root());
    changedTableIds.add(part.modification().table().id());
  }

  private void addPart(BoundStatement part, PlanNode root) {
    Map<Integer, PlanNode> queriesByCteId = new HashMap<>();
    Plans.visitWithSubqueries(
        root,
        node -> {
          if (node instanceof PlanNode.Scan scan && changedTableIds.contains(scan.tableId())) {
            throw WharfException.format(
                SqlState.FEATURE_NOT_SUPPORTED,
                "table \"%s\" cannot be read after an entry of the WITH clause changes it: read that entry's RETURNING rows, or use two statements",
                scan.tableName());
          }
          if (node instanceof PlanNode.CteReference reference
              && !returningCteIds.contains(reference.cteId())) {
            queriesByCteId.put(reference.cteId(), reference.plan());
          }
        });
    queriesByCteId.forEach(
        (cteId, query) -> {
          if (!evaluatedCteIds.add(cteId) && !Plans.isRepeatable(query)) {
            throw new WharfException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "a WITH query whose rows can differ between evaluations cannot be used by both a data-modifying entry and a later part: store it in a temporary table");
          }
        });
    parts.add(part);
  }

  /** Returns the RETURNING rows of {@code entry}, which is the last of {@code parts}. */
  private Scope.CommonTable defineReturningRows(Command.CommonChange entry) {
    List<ResultColumn> columns = parts.getLast().resultColumns();
    if (columns.isEmpty()) {
      return new Scope.RowlessChange();
    }
    PlanNode rows =
        RelationBinder.createExternalInput(
            BoundStatement.ModifyingWith.getSourceName(parts.size() - 1),
            columns,
            /* distributed= */ false,
            ESTIMATED_RETURNING_ROWS,
            state);
    List<NamedValue> values =
        NamedValue.zip(Lists.mapAll(columns, ResultColumn::name), rows.outputs());
    int cteId = state.allocateCteId();
    returningCteIds.add(cteId);
    return new Scope.DefinedTable(
        cteId,
        rows,
        NamedValue.getNames(NamedValue.rename(values, entry.columnNames(), entry.name())),
        1);
  }
}
