package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Query;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.optimizer.PlanVariables;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.sql.resolution.ComparisonKeys;
import io.wharf.type.Decimals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Binds one entry of WITH RECURSIVE. */
final class RecursionBinder {
  private final Query.CommonTable table;
  private final BindState state;
  private final Variable rowsId;

  private RecursionBinder(Query.CommonTable table, BindState state) {
    this.table = table;
    this.state = state;
    this.rowsId = state.allocateVariable(table.name(), Type.BOOLEAN);
  }

  /** Returns a query whose plan outputs exactly its columns. */
  static BoundQuery bind(Query.CommonTable table, Scope scope) {
    BoundQuery recursive =
        table.query().body() instanceof Query.SetOperation union
                && union.operator() == Query.SetOperator.UNION
            ? new RecursionBinder(table, scope.state())
                .tryBind(union, QueryBinder.bindWithClause(table.query().with(), scope))
            : null;
    return recursive != null
        ? recursive
        : QueryBinder.bind(table.query(), scope).project(scope.state());
  }

  /** Returns null if the last operand of {@code union} does not refer to the entry. */
  private @Nullable BoundQuery tryBind(Query.SetOperation union, Scope scope) {
    List<Query> seeds = union.operands().subList(0, union.operands().size() - 1);
    BoundQuery seed =
        QueryBinder.bind(
                seeds.size() == 1
                    ? seeds.getFirst()
                    : Query.ofBody(new Query.SetOperation(union.operator(), union.all(), seeds)),
                scope)
            .project(state);
    List<String> names =
        NamedValue.getNames(NamedValue.rename(seed.columns(), table.columnNames(), table.name()));
    List<Variable> seedColumns = seed.plan().outputs();
    BoundQuery step = bindStep(union.operands().getLast(), seedColumns, names, scope);
    if (!readsEntry(step.project(state).plan())) {
      return null;
    }
    List<Variable> assumedColumns = seedColumns;
    List<Variable> columns = unifyColumns(seedColumns, assumedColumns, step, false);
    // A wider column can widen another one that is computed from it. A scale that still grows
    // after one round for each column grows in every iteration.
    for (int round = 1;
        !Expressions.getTypes(columns).equals(Expressions.getTypes(assumedColumns));
        round++) {
      assumedColumns = columns;
      step = bindStep(union.operands().getLast(), assumedColumns, names, scope);
      columns = unifyColumns(seedColumns, assumedColumns, step, round >= columns.size());
    }
    PlanNode.Recursion recursion =
        new PlanNode.Recursion(
            convertRows(seed, columns), convertRows(step, columns), rowsId, !union.all(), columns);
    checkStep(recursion.step());
    checkSupport(recursion);
    return new BoundQuery(recursion, NamedValue.zip(names, columns));
  }

  private BoundQuery bindStep(Query step, List<Variable> columns, List<String> names, Scope scope) {
    return QueryBinder.bind(
        step,
        scope.createWithChild(
            Map.of(
                table.name(),
                new Scope.IteratedTable(new PlanNode.WorkingTable(rowsId, columns), names))));
  }

  /** A column has the seed's type, and its length or precision only if the step keeps that. */
  private List<Variable> unifyColumns(
      List<Variable> seedColumns,
      List<Variable> assumedColumns,
      BoundQuery step,
      boolean roundsGrowingScales) {
    if (step.columns().size() != seedColumns.size()) {
      throw new WharfException(
          SqlState.SYNTAX_ERROR, "each UNION query must have the same number of columns");
    }
    List<Variable> columns = new ArrayList<>();
    for (Variable column : assumedColumns) {
      Type stepType = step.columns().get(columns.size()).requireValue().type();
      Type type =
          Coercions.getCommonType(
              "UNION", List.of(column, step.columns().get(columns.size()).requireValue()));
      if (type.kind() != column.type().kind() && !(type.isString() && column.type().isString())) {
        throw WharfException.format(
            SqlState.DATATYPE_MISMATCH,
            "recursive query \"%s\" column %d has type %s in its non-recursive term, but type %s overall",
            table.name(),
            columns.size() + 1,
            column.type(),
            type);
      }
      if (type.kind() == TypeKind.DECIMAL && !stepType.equals(column.type())) {
        int roundedScale =
            Math.max(Decimals.DEFAULT_TYPE.scale(), seedColumns.get(columns.size()).type().scale());
        int scale = type.isInexact() ? Math.min(type.scale(), roundedScale) : type.scale();
        type =
            roundsGrowingScales && type.scale() > column.type().scale()
                ? Decimals.createType(Type.MAX_DECIMAL_PRECISION, roundedScale)
                    .withVariant(Type.Variant.INEXACT)
                : Decimals.inheritVariant(
                    Decimals.createType(Type.MAX_DECIMAL_PRECISION, scale), type);
      }
      columns.add(state.allocateVariable(column.name(), type));
    }
    return columns;
  }

  private PlanNode convertRows(BoundQuery rows, List<Variable> columns) {
    List<Expression> values = new ArrayList<>();
    for (Expression value : NamedValue.getValues(rows.columns())) {
      values.add(state.coerce(value, columns.get(values.size()).type(), CastContext.ASSIGNMENT));
    }
    return new BoundQuery(
            rows.plan(), NamedValue.zip(Lists.mapAll(columns, Variable::name), values))
        .project(state)
        .plan();
  }

  private boolean readsEntry(PlanNode plan) {
    return PlanVariables.collectFree(plan).contains(rowsId);
  }

  /** Follows the one reference to the entry, which must be where PostgreSQL allows it. */
  private void checkStep(PlanNode node) {
    if (node instanceof PlanNode.WorkingTable) {
      return;
    }
    if (readsEntry(PlanNodes.mapChildren(node, _ -> PlanBuilders.ONE_ROW))) {
      throw createMisplacedError("within a subquery");
    }
    List<PlanNode> readers = PlanNodes.getChildren(node).stream().filter(this::readsEntry).toList();
    if (PlanNodes.collect(node, PlanNode.WorkingTable.class).stream()
            .filter(rows -> rows.rowsId().equals(rowsId))
            .distinct()
            .count()
        > 1) {
      throw createMisplacedError("more than once");
    }
    if (node instanceof PlanNode.Aggregate aggregate && !aggregate.calls().isEmpty()) {
      checkSetOperation(aggregate);
    }
    if (node instanceof PlanNode.Join join
        && (join.kind() == PlanNode.JoinKind.FULL
            || (join.kind() == PlanNode.JoinKind.LEFT && readsEntry(join.right()))
            || (join.kind() == PlanNode.JoinKind.RIGHT && readsEntry(join.left())))) {
      throw createMisplacedError("on the nullable side of an outer join");
    }
    readers.forEach(this::checkStep);
  }

  private void checkSetOperation(PlanNode.Aggregate aggregate) {
    Query.SetOperation operation = state.findSetOperation(aggregate);
    if (operation == null) {
      throw createMisplacedError("below an aggregate function");
    }
    if (operation.all()) {
      throw createMisplacedError("within INTERSECT ALL or EXCEPT ALL");
    }
    if (operation.operator() == Query.SetOperator.EXCEPT
        && PlanNodes.getChildren(aggregate.input()).stream().skip(1).anyMatch(this::readsEntry)) {
      throw createMisplacedError("on the right side of EXCEPT");
    }
  }

  private void checkSupport(PlanNode.Recursion recursion) {
    Query query = table.query();
    if (!query.orderBy().isEmpty() || query.limit() != null || query.offset() != null) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a recursive query cannot have ORDER BY, LIMIT or OFFSET");
    }
    if (recursion.outputs().isEmpty()) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED, "UNION requires at least one column");
    }
    if (recursion.distinct()) {
      recursion.outputs().forEach(ComparisonKeys::requireComparable);
    }
  }

  private WharfException createMisplacedError(String location) {
    return WharfException.format(
            SqlState.INVALID_RECURSION,
            "recursive reference to query \"%s\" must not appear %s",
            table.name(),
            location)
        .withPosition(table.position());
  }
}
