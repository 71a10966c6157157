package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.Privilege;
import io.wharf.schema.RowPolicy;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.When;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts the policies of one table, as they apply to one role, into a plan. The rules are
 * PostgreSQL's: a row must satisfy one permissive policy and all restrictive ones.
 *
 * <p>Invariant: no expression of the statement sees a row that the policies hide.
 */
public final class RowPolicies {
  private final TableDefinition table;
  private final List<RowPolicy> policies;
  private final BindState state;

  /** {@code table} is the definition in the version that is read. */
  RowPolicies(TableDefinition table, List<RowPolicy> policies, BindState state) {
    this.table = table;
    this.policies = policies;
    this.state = state;
    state.markSessionDependent();
    // Even an INSERT scans hidden rows, to check its unique key.
    state.getContext().hideProgress();
    state.getContext().hideBounds(table.id());
    if ("off".equals(state.getContext().findSetting("row_security"))) {
      throw WharfException.format(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "query would be affected by row-level security policy for table \"%s\"",
          table.name());
    }
  }

  /**
   * Returns the form to store of the condition {@code text} on {@code table}, or throws if it does
   * not bind.
   */
  public static RowPolicy.Condition resolveCondition(
      String text, TableDefinition table, BindContext context) {
    BindState state = BindState.createForDefinition(context);
    StoredText storedText = state.startStoredText(null);
    RowPolicy.Condition _ = describeCondition(text, table, state);
    return describeCondition(
        storedText.rewrite(text, /* allowsTemporaryRelations= */ false),
        table,
        BindState.createForDefinition(context));
  }

  /**
   * Returns the {@code rows}, with the fields {@code row}, that each of {@code commands} may use.
   *
   * @param isTarget whether the statement changes these rows
   */
  PlanNode filterRows(
      PlanNode rows, List<? extends Expression> row, List<Privilege> commands, boolean isTarget) {
    Expression condition =
        Expressions.combineConjuncts(
            Lists.mapAll(commands, command -> bindPolicies(command, RowPolicy::using, row)));
    if (!Expressions.splitConjuncts(condition).stream()
        .allMatch(conjunct -> fitsReadSet(conjunct, row, isTarget))) {
      state
          .getContext()
          .hideReadConditions(table.id(), PolicyFilter.tryCreate(rows, condition, state));
    }
    return hideRows(PlanBuilders.createFilter(rows, condition, state));
  }

  PlanNode hideRows(PlanNode rows) {
    return RelationBinder.hideRows(
        rows, "an exemption from the row policies of table \"" + table.name() + "\"", state);
  }

  /**
   * Returns the branch that fails if {@code applies}, unless {@code command} may use the existing
   * {@code row}.
   */
  When requireExistingRow(Expression applies, Privilege command, List<? extends Expression> row) {
    return createViolation(
        applies,
        bindPolicies(command, RowPolicy::using, row),
        "target row violates row-level security policy (USING expression) for table \"%s\"");
  }

  /**
   * Returns the branch that fails if {@code applies}, unless {@code command} may write {@code row}.
   */
  When requireNewRow(Expression applies, Privilege command, List<? extends Expression> row) {
    return createViolation(
        applies,
        bindPolicies(
            command,
            policy ->
                command == Privilege.SELECT || policy.check() == null
                    ? policy.using()
                    : policy.check(),
            row),
        "new row violates row-level security policy for table \"%s\"");
  }

  /**
   * Returns {@code rows} with the checks {@code violations}, which the optimizer applies to no
   * other rows.
   */
  PlanNode checkRows(PlanNode rows, List<When> violations) {
    return new PlanNode.Barrier(
        PlanBuilders.createFilter(
            new PlanNode.Barrier(rows),
            PlanBuilders.createCase(violations, Expression.TRUE),
            state));
  }

  private When createViolation(Expression applies, Expression condition, String messageFormat) {
    Expression isViolated =
        PlanBuilders.createCase(List.of(new When(condition, Expression.FALSE)), Expression.TRUE);
    return new When(
        PlanBuilders.createCase(List.of(new When(applies, isViolated)), Expression.FALSE),
        new Expression.Fail(
            SqlState.INSUFFICIENT_PRIVILEGE, messageFormat.formatted(table.name()), Type.BOOLEAN));
  }

  private Expression bindPolicies(
      Privilege command,
      Function<RowPolicy, RowPolicy.@Nullable Condition> selector,
      List<? extends Expression> row) {
    List<Expression> alternatives = new ArrayList<>();
    List<Expression> conjuncts = new ArrayList<>();
    for (RowPolicy policy : policies) {
      RowPolicy.Condition condition = selector.apply(policy);
      if (policy.appliesTo(command) && condition != null) {
        (policy.isPermissive() ? alternatives : conjuncts)
            .add(bindStoredCondition(policy, condition, row));
      }
    }
    if (alternatives.isEmpty()) {
      return Expression.FALSE;
    }
    conjuncts.addFirst(
        alternatives.size() == 1 ? alternatives.getFirst() : new Expression.Or(alternatives));
    return Expressions.combineConjuncts(conjuncts);
  }

  /**
   * A read set holds conditions on the row. Only a target is certain to get the keys of {@code
   * column IN (subquery)} too.
   */
  private static boolean fitsReadSet(
      Expression conjunct, List<? extends Expression> row, boolean isTarget) {
    if (isTarget
        && conjunct instanceof Expression.Subquery subquery
        && subquery.test() instanceof Expression.Comparison(var operator, var column, _)) {
      return operator == ComparisonOperator.EQUAL
          && row.contains(column)
          && !PlanNodes.containsMatch(
              subquery.plan(),
              node ->
                  PlanNodes.getExpressions(node).stream()
                      .anyMatch(
                          expression ->
                              Expressions.containsMatch(
                                  expression,
                                  part ->
                                      part instanceof Expression.Subquery || row.contains(part))));
    }
    return !Expressions.containsMatch(conjunct, Expression.Subquery.class::isInstance);
  }

  private Expression bindStoredCondition(
      RowPolicy policy, RowPolicy.Condition condition, List<? extends Expression> row) {
    ViewDefinition text = condition.text();
    state.addViewText(text.queryText());
    List<Expression> values =
        Lists.mapAll(condition.fieldIds(), fieldId -> getColumn(fieldId, row));
    try {
      return state
          .getAccess()
          .bindInPolicy(
              table,
              relation -> requireKnownSource(relation, condition),
              () ->
                  state
                      .getRelations()
                      .bindWithoutRecording(
                          () -> bindText(text, new ViewSources(text), values, state)));
    } catch (WharfException e) {
      // A position in the policy's text would point into the statement's.
      throw new WharfException(
          e.getSqlState(),
          e.getSqlState() == SqlState.STATEMENT_TOO_COMPLEX
              ? String.valueOf(e.getMessage())
              : "in policy \"%s\" of table \"%s\": %s"
                  .formatted(policy.name(), table.name(), e.getMessage()),
          e);
    }
  }

  /**
   * A subquery finds its relations by name, so that a rebuild can replace them. Whoever owns the
   * replacement decides which rows the policy admits, and must have been able to decide that
   * before.
   */
  private void requireKnownSource(Catalog.Relation relation, RowPolicy.Condition condition) {
    AccessPolicy access = state.getContext().getAccessPolicy();
    if (!condition.sourceOwnerIds().isEmpty()
        && !(relation instanceof Catalog.Table(TableDefinition source)
            && condition.sourceIds().contains(source.id()))
        && !condition.sourceOwnerIds().contains(access.getOwnerId(relation))) {
      access.requireOwnerOfBoth(relation, table);
    }
  }

  /**
   * In a version before a column was added, the rows have the value that its addition gave them.
   */
  private Expression getColumn(int fieldId, List<? extends Expression> row) {
    if (table.hasField(fieldId)) {
      return row.get(table.fields().indexOf(table.getField(fieldId)));
    }
    TableDefinition present = state.getContext().getCatalog().findDefinition(table.id());
    if (present == null || !present.hasField(fieldId)) {
      throw WharfException.format(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: a policy of table \"%s\" uses a column that was added concurrently",
          table.name());
    }
    Field field = present.getField(fieldId);
    return new Expression.Constant(field.type(), field.initialDefault());
  }

  private static RowPolicy.Condition describeCondition(
      String text, TableDefinition table, BindState state) {
    List<Variable> row =
        Lists.mapAll(table.fields(), field -> state.allocateVariable(field.name(), field.type()));
    ViewDefinition written = describeText(text, table, table.fields(), null);
    ViewSources sources = new ViewSources(written);
    Set<Variable> used = new HashSet<>();
    Set<Catalog.Relation> relations = new LinkedHashSet<>();
    state.getAccess().setRelationListener(relations::add);
    state.getSharedOperands().collectColumns(bindText(written, sources, row, state), used);
    state.getParameters().checkUnused();
    if (state.hasInlinedFunction()) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a policy cannot call a function of CREATE FUNCTION, which another role could create again after a DROP: write its expression");
    }

    List<Field> fields =
        IntStream.range(0, row.size())
            .filter(index -> used.contains(row.get(index)))
            .mapToObj(table.fields()::get)
            .toList();
    return new RowPolicy.Condition(
        describeText(text, table, fields, sources.getSources()),
        Lists.mapAll(fields, Field::id),
        relations.stream()
            .flatMap(
                relation ->
                    relation instanceof Catalog.Table(TableDefinition source)
                        ? Stream.of(source.id())
                        : Stream.empty())
            .toList(),
        relations.stream()
            .map(state.getContext().getAccessPolicy()::getOwnerId)
            .distinct()
            .toList());
  }

  private static ViewDefinition describeText(
      String text,
      TableDefinition table,
      List<Field> fields,
      @Nullable List<ViewDefinition.Source> sources) {
    return new ViewDefinition(
        table.schemaName(),
        table.name(),
        Lists.mapAll(fields, Field::name),
        text,
        sources,
        ViewDefinition.CURRENT_DIALECT_VERSION,
        null);
  }

  /** The scope is a new one, so the statement's WITH queries and aliases cannot capture a name. */
  private static Expression bindText(
      ViewDefinition text,
      ViewSources sources,
      List<? extends Expression> values,
      BindState state) {
    Scope scope =
        Scope.createRoot(state)
            .createChild(
                Namespace.of(
                    text.schemaName(),
                    text.name(),
                    NamedValue.zip(text.columnNames(), values),
                    null),
                Clause.WHERE);
    return state
        .getRelations()
        .bindViewQuery(
            text.schemaName(),
            sources,
            () ->
                scope.bindCondition(
                    Parser.parseExpressions(text.queryText()).getFirst(), "POLICY"));
  }
}
