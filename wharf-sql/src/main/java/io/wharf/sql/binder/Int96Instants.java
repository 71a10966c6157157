package io.wharf.sql.binder;

import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LogicalStatement.EraseGuard;
import io.wharf.sql.plan.LogicalStatement.KeyLookup;
import io.wharf.sql.plan.LogicalStatement.Modification;
import io.wharf.sql.plan.LogicalStatement.TombstoneLookup;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.type.TypeKind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Gives an INT96 value that a data change reads as {@code timestamp} its instant again wherever it
 * is cast to {@code timestamptz}, as in a comparison with {@code now()}.
 */
final class Int96Instants {
  /** The expressions that have such a value unchanged. */
  private final Set<Expression> values = new HashSet<>();

  void addValue(Expression value) {
    values.add(value);
  }

  /**
   * Returns an equivalent of {@code value} that has no instant. In RETURNING and in a policy, a
   * table's {@code timestamp} column is in the session's zone, whatever it was loaded from.
   */
  Expression markStored(Expression value) {
    return values.isEmpty() || value.type().kind() != TypeKind.TIMESTAMP
        ? value
        : PlanBuilders.createVariant(value, 1);
  }

  BoundStatement rewriteStatement(BoundStatement statement) {
    if (values.isEmpty()) {
      return statement;
    }
    return switch (statement) {
      case BoundStatement.Modify modify ->
          new BoundStatement.Modify(
              modify.kind(),
              rewriteModification(modify.modification()),
              modify.parameterTypes(),
              modify.reusable(),
              modify.reservesReads());
      case BoundStatement.ModifyingWith with ->
          new BoundStatement.ModifyingWith(
              Lists.mapAll(with.parts(), this::rewriteStatement), with.parameterTypes());
      default -> statement;
    };
  }

  private Modification rewriteModification(Modification modification) {
    EraseGuard guard = modification.eraseGuard();
    return new Modification(
        rewritePlan(modification.root()),
        modification.table(),
        modification.operation(),
        modification.positionDeletes(),
        modification.newRows(),
        modification.returning(),
        modification.returningNames(),
        modification.uniqueCheck(),
        guard == null
            ? null
            : new EraseGuard(
                Lists.mapAll(guard.lookups(), this::rewriteLookup), guard.assignsKey()),
        modification.nextVariableId());
  }

  /** The query for the candidates repeats the statement's source, and must select the same rows. */
  private TombstoneLookup rewriteLookup(TombstoneLookup lookup) {
    KeyLookup candidates = lookup.candidates();
    return candidates == null
        ? lookup
        : new TombstoneLookup(
            lookup.keyHash(),
            lookup.tombstones(),
            new KeyLookup(
                rewritePlan(candidates.root()),
                candidates.targetScanId(),
                candidates.nextVariableId()));
  }

  private PlanNode rewritePlan(PlanNode original) {
    PlanNode node =
        PlanNodes.mapExpressions(
            PlanNodes.mapChildren(original, this::rewritePlan), this::rewriteExpression);
    List<? extends Expression> outputs = node.outputs();
    for (int index = 0; index < outputs.size(); index++) {
      List<? extends Expression> sources = Int96Columns.listSources(node, index);
      if (!sources.isEmpty() && values.containsAll(sources)) {
        values.add(outputs.get(index));
      }
    }
    return node;
  }

  private Expression rewriteExpression(Expression expression) {
    if (expression instanceof Expression.Cast cast
        && cast.type().kind() == TypeKind.TIMESTAMPTZ
        && values.contains(cast.operand())) {
      return Coercions.coerce(
          Int96Columns.convertInUtc(cast.operand()), cast.type(), CastContext.EXPLICIT);
    }
    return Expressions.mapChildren(
        expression instanceof Expression.Subquery(var kind, var plan, var test, var type)
            ? new Expression.Subquery(kind, rewritePlan(plan), test, type)
            : expression,
        this::rewriteExpression);
  }
}
