package io.wharf.sql.binder;

import io.wharf.schema.CopiedKeys;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LogicalStatement.Modification;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.WindowCall;
import io.wharf.type.Type;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the columns of a query that hold the erase keys of a domain's members, or values computed
 * from them.
 */
final class KeyOrigins {
  /** The origin of a value that is not such a key. No domain has this name. */
  static final String OTHER = "";

  /** Each result of these functions stands for many keys. */
  private static final Set<ScalarFunction> GROUPING_FUNCTIONS =
      Set.of(ScalarFunction.MODULO, ScalarFunction.LENGTH, ScalarFunction.OCTET_LENGTH);

  /** The changes of the WITH clause, whose RETURNING rows are external inputs. */
  private final Map<String, Modification> partsBySourceName;

  private final Catalog catalog;
  private final boolean followsEqualities;
  private final Map<Variable, Set<String>> originsByVariable = new HashMap<>();
  private final Set<Integer> visitedCteIds = new HashSet<>();
  private final Target target;
  private final Set<Variable> targetColumns = new HashSet<>();
  private int deadlineDays = Integer.MAX_VALUE;

  /** The scan of the rows that a write may change, and whether its table has no rows. */
  record Target(long tableId, int scanId, boolean isEmpty) {
    static final Target NONE = new Target(0, -1, false);
  }

  /**
   * The origins of each column's values, which are empty if all are NULL.
   *
   * @param deadlineDays the shortest {@code purge_deadline_days} of the scanned tables with keys
   */
  record ColumnOrigins(Map<Integer, Set<String>> originsByFieldId, int deadlineDays) {
    static final ColumnOrigins NONE = new ColumnOrigins(Map.of(), Integer.MAX_VALUE);

    static ColumnOrigins ofOtherValues(List<Field> fields) {
      return new ColumnOrigins(
          fields.stream().collect(Collectors.toMap(Field::id, _ -> Set.of(OTHER))),
          Integer.MAX_VALUE);
    }

    /** Returns the origins of the columns that may hold a member's keys, or computed ones. */
    Map<Integer, Set<String>> selectKeyFields() {
      Map<Integer, Set<String>> origins = new HashMap<>(originsByFieldId);
      origins.values().removeIf(names -> names.stream().allMatch(OTHER::equals));
      return origins;
    }

    ColumnOrigins combineWith(ColumnOrigins other) {
      Map<Integer, Set<String>> origins = new HashMap<>();
      for (ColumnOrigins part : List.of(this, other)) {
        part.originsByFieldId.forEach(
            (id, names) -> origins.computeIfAbsent(id, _ -> new HashSet<>()).addAll(names));
      }
      return new ColumnOrigins(origins, Math.min(deadlineDays, other.deadlineDays));
    }
  }

  /**
   * Returns the origins of the {@code values} of {@code fields}. If none holds a member's keys, a
   * value that is equated with a key counts.
   *
   * @param target the rows that the statement may update
   */
  static ColumnOrigins findOrigins(
      PlanNode plan,
      List<Field> fields,
      List<? extends Expression> values,
      Map<String, Modification> partsBySourceName,
      Target target,
      Catalog catalog) {
    ColumnOrigins copies =
        new KeyOrigins(plan, partsBySourceName, target, catalog, false)
            .collectColumns(fields, values);
    return copies.originsByFieldId().values().stream().noneMatch(CopiedKeys::hasUnchangedKeys)
        ? new KeyOrigins(plan, partsBySourceName, target, catalog, true)
            .collectColumns(fields, values)
        : copies;
  }

  private ColumnOrigins collectColumns(List<Field> fields, List<? extends Expression> values) {
    Map<Integer, Set<String>> origins = new HashMap<>();
    for (int index = 0; index < fields.size(); index++) {
      origins.put(fields.get(index).id(), collectOrigins(values.get(index)));
    }
    return new ColumnOrigins(origins, deadlineDays);
  }

  /**
   * If {@code followsEqualities}, a column that an inner join or a filter equates with a key is one
   * too.
   */
  private KeyOrigins(
      PlanNode plan,
      Map<String, Modification> partsBySourceName,
      Target target,
      Catalog catalog,
      boolean followsEqualities) {
    this.partsBySourceName = partsBySourceName;
    this.target = target;
    this.followsEqualities = followsEqualities;
    this.catalog = catalog;
    visitPlan(plan);
  }

  /**
   * Returns the names of the domains that the values of {@code expression} come from, and {@link
   * #OTHER}. A computed value has that, and a {@link CopiedKeys#toComputedOrigin}.
   */
  private Set<String> collectOrigins(Expression expression) {
    if (expression instanceof Variable variable) {
      return originsByVariable.getOrDefault(variable, Set.of(OTHER));
    }
    if (expression instanceof Expression.Cast cast) {
      Set<String> origins = collectOrigins(cast.operand());
      return keepsValues(cast) || origins.isEmpty() ? origins : deriveOrigins(origins, cast);
    }
    if (expression instanceof Expression.Call call
        && !GROUPING_FUNCTIONS.contains(call.function())) {
      return deriveOrigins(mergeOrigins(call.arguments().stream()), call);
    }
    if (expression instanceof Expression.Coalesce coalesce) {
      return mergeOrigins(coalesce.operands().stream());
    }
    if (expression instanceof Expression.Case choice) {
      return mergeOrigins(
          Stream.concat(
              choice.branches().stream().map(Expression.When::result),
              Stream.of(choice.otherwise())));
    }
    if (expression instanceof Expression.Subquery subquery
        && subquery.kind() == Expression.SubqueryKind.SCALAR) {
      visitPlan(subquery.plan());
      return collectOrigins(subquery.plan().outputs().getFirst());
    }
    return expression instanceof Expression.Constant constant && constant.value().isNull()
        ? Set.of()
        : Set.of(OTHER);
  }

  /** Returns the origins of {@code result}, which is computed from values with {@code inputs}. */
  private static Set<String> deriveOrigins(Set<String> inputs, Expression result) {
    return result.type().equals(Type.BOOLEAN)
        ? Set.of(OTHER)
        : Stream.concat(Stream.of(OTHER), inputs.stream().map(CopiedKeys::toComputedOrigin))
            .collect(Collectors.toSet());
  }

  /** An explicit cast to {@code varchar(n)} truncates. */
  private static boolean keepsValues(Expression.Cast cast) {
    return EraseDomains.areCompatible(cast.operand().type(), cast.type())
        && !(cast.explicit() && cast.type().isString() && cast.type().precision() > 0);
  }

  private Set<String> mergeOrigins(Stream<? extends Expression> expressions) {
    return expressions
        .flatMap(expression -> collectOrigins(expression).stream())
        .collect(Collectors.toSet());
  }

  private void visitPlan(PlanNode node) {
    if (node instanceof PlanNode.CteReference reference) {
      if (visitedCteIds.add(reference.cteId())) {
        visitPlan(reference.plan());
      }
      addRows(List.of(reference.plan().outputs()), node.outputs());
      return;
    }
    PlanNodes.getChildren(node).forEach(this::visitPlan);
    if (node instanceof PlanNode.Scan scan) {
      visitScan(scan);
    } else if (node instanceof PlanNode.ExternalInput input) {
      Modification part = partsBySourceName.get(input.sourceName());
      if (part != null) {
        visitPlan(part.root());
        addRows(
            List.of(Lists.mapAll(input.columnIndexes(), part.returning()::get)), node.outputs());
      }
    } else if (node instanceof PlanNode.Filter filter) {
      addEqualities(filter.predicate());
    } else if (node instanceof PlanNode.Join join && join.kind() == PlanNode.JoinKind.INNER) {
      addEqualities(join.condition());
    } else if (node instanceof PlanNode.Project project) {
      project
          .assignments()
          .forEach(
              assignment ->
                  originsByVariable.put(
                      assignment.variable(), collectOrigins(assignment.expression())));
    } else if (node instanceof PlanNode.UnionAll union) {
      addRows(Lists.mapAll(union.inputs(), PlanNode::outputs), node.outputs());
    } else if (node instanceof PlanNode.Recursion recursion) {
      addRows(List.of(recursion.seed().outputs(), recursion.step().outputs()), node.outputs());
    } else if (node instanceof PlanNode.Values values) {
      addRows(values.rows(), node.outputs());
    } else if (node instanceof PlanNode.Expand expand) {
      addRows(expand.projections(), node.outputs());
    } else if (node instanceof PlanNode.Aggregate aggregate) {
      aggregate.calls().forEach(this::addAggregate);
    } else if (node instanceof PlanNode.Window window) {
      for (WindowCall call : window.calls()) {
        switch (call) {
          case WindowCall.Builtin builtin -> addResult(call.output(), builtin.arguments());
          case WindowCall.Aggregated(AggregateCall inner, _) -> addAggregate(inner);
        }
      }
    }
  }

  /** A count or a sum names no customer. */
  private void addAggregate(AggregateCall call) {
    if (call.function() == AggregateFunction.ANY_VALUE) {
      // The binder adds this call for a column that depends on the grouping key.
      originsByVariable.put(call.output(), collectOrigins(call.arguments().getFirst()));
    } else if (call.function().selectsValue() || call.function() == AggregateFunction.STRING_AGG) {
      addResult(call.output(), call.arguments().subList(0, 1));
    }
  }

  /** A key from another row counts as computed, since its erasure may not concern this row. */
  private void addResult(Variable output, List<Variable> arguments) {
    originsByVariable.put(output, deriveOrigins(mergeOrigins(arguments.stream()), output));
  }

  private void addEqualities(Expression condition) {
    for (Expression conjunct :
        followsEqualities ? Expressions.splitConjuncts(condition) : List.<Expression>of()) {
      if (conjunct
              instanceof
              Expression.Comparison(ComparisonOperator operator, Expression left, Expression right)
          && operator == ComparisonOperator.EQUAL
          // The join of an UPDATE or a MERGE equates the target's values, which it does not copy.
          && Collections.disjoint(Expressions.collectVariables(conjunct), targetColumns)) {
        copyOrigins(left, right);
        copyOrigins(right, left);
      }
    }
  }

  private void copyOrigins(Expression source, Expression destination) {
    if (destination instanceof Expression.Cast cast && keepsValues(cast)) {
      copyOrigins(source, cast.operand());
      return;
    }
    Set<String> origins = collectOrigins(source);
    for (Variable variable : Expressions.collectVariables(destination)) {
      Set<String> known = collectOrigins(variable);
      if (known.isEmpty() || CopiedKeys.hasUnchangedKeys(known)) {
        continue;
      }
      if (variable.equals(destination)
          && !origins.contains(OTHER)
          && EraseDomains.areCompatible(source.type(), variable.type())) {
        originsByVariable.put(variable, origins);
      } else if (variable.equals(destination) || isConversion(destination)) {
        Set<String> merged = new HashSet<>(known);
        merged.addAll(deriveOrigins(origins, variable));
        originsByVariable.put(variable, merged);
      }
    }
  }

  /** Returns whether {@code value} is a function of one column, as {@code lower(email)} is. */
  private static boolean isConversion(Expression value) {
    return Expressions.collectVariables(value).size() == 1
        && !Expressions.containsMatch(
            value,
            part ->
                part instanceof Expression.Condition
                    || (part instanceof Expression.Call call
                        && GROUPING_FUNCTIONS.contains(call.function())));
  }

  /** A past version has the membership that its table has now, or else the one that it had then. */
  private void visitScan(PlanNode.Scan scan) {
    if (scan.tableId() == target.tableId() && scan.scanId() == target.scanId()) {
      targetColumns.addAll(scan.outputs());
      if (target.isEmpty()) {
        scan.outputs().forEach(column -> originsByVariable.put(column, Set.of()));
        return;
      }
    }
    TableDefinition table = catalog.findDefinition(scan.tableId());
    if (table == null && scan.version() instanceof ScanVersion.Past(long sequence)) {
      table = catalog.getVersion(sequence).findDefinition(scan.tableId());
    }
    if (table == null) {
      return;
    }
    Map<Integer, Set<String>> origins =
        DomainBinder.findDomainOf(table, catalog) == null
            ? CopiedKeys.getOrigins(table)
            : Map.of(
                EraseBinder.requireEraseKey(table).id(), Set.of(EraseDomains.getDomainName(table)));
    if (!origins.isEmpty()) {
      deadlineDays = Math.min(deadlineDays, CopiedKeys.getDeadlineDays(table));
    }
    for (PlanNode.ScanColumn column : scan.columns()) {
      // A temporary table can outlive the domain of its keys.
      Set<String> names =
          origins.getOrDefault(column.field().id(), Set.of(OTHER)).stream()
              .map(
                  name ->
                      name.equals(OTHER)
                              || catalog.findDomain(CopiedKeys.getDomainName(name)) == null
                          ? OTHER
                          : name)
              .collect(Collectors.toCollection(HashSet::new));
      // The record of copied keys describes only the present rows.
      if (!EraseDomains.isMember(table) && !scan.version().equals(PlanNode.Scan.CURRENT_VERSION)) {
        names.add(OTHER);
      }
      originsByVariable.put(column.variable(), names);
    }
  }

  private void addRows(List<? extends List<? extends Expression>> rows, List<Variable> outputs) {
    for (int index = 0; index < outputs.size(); index++) {
      int columnIndex = index;
      originsByVariable.put(
          outputs.get(index), mergeOrigins(rows.stream().map(row -> row.get(columnIndex))));
    }
  }
}
