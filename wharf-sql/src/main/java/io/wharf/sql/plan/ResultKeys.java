package io.wharf.sql.plan;

import io.wharf.schema.Field;
import io.wharf.sql.collection.Lists;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the result columns of a bound query that identify the rows of one table by their key. */
public final class ResultKeys {
  private final long tableId;
  private final int fieldId;
  private final Map<Integer, Optional<Set<Variable>>> keysByCteId = new HashMap<>();

  private ResultKeys(long tableId, int fieldId) {
    this.tableId = tableId;
    this.fieldId = fieldId;
  }

  /**
   * Returns the outputs of {@code root} that hold, in every row, the field {@code fieldId} of all
   * rows of the table that gave it values. Returns null if the table gives no values, as in EXISTS.
   */
  public static @Nullable Set<Variable> findKeyOutputs(PlanNode root, long tableId, int fieldId) {
    return new ResultKeys(tableId, fieldId).findKeys(root);
  }

  /** Returns whether rows of the table give values to the result of {@code root}. */
  public static boolean hasValues(PlanNode root, long tableId) {
    return findKeyOutputs(root, tableId, Field.ROW_ID.id()) != null;
  }

  private @Nullable Set<Variable> findKeys(PlanNode node) {
    Set<Variable> keys =
        switch (node) {
          case PlanNode.Scan scan -> scan.tableId() == tableId ? findScanKeys(scan) : null;
          case PlanNode.Filter filter -> addEqualKeys(findKeys(filter.input()), filter.predicate());
          case PlanNode.Project project -> findProjectedKeys(project);
          case PlanNode.Join join -> findJoinKeys(join);
          case PlanNode.UnionAll union -> findUnionKeys(union);
          case PlanNode.CteReference reference -> findCteKeys(reference);
          case PlanNode.Window window -> {
            Set<Variable> inputKeys = findKeys(window.input());
            yield inputKeys != null && Collections.disjoint(inputKeys, window.partitionKeys())
                ? Set.of()
                : inputKeys;
          }
          case PlanNode.Aggregate _,
              PlanNode.Barrier _,
              PlanNode.Limit _,
              PlanNode.Series _,
              PlanNode.Sort _ ->
              findKeys(PlanNodes.getChildren(node).getFirst());
          case PlanNode.ExchangeInput _,
              PlanNode.Expand _,
              PlanNode.ExternalInput _,
              PlanNode.Recursion _,
              PlanNode.TopKeys _,
              PlanNode.Values _,
              PlanNode.WorkingTable _ ->
              PlanNodes.getChildren(node).stream().anyMatch(child -> findKeys(child) != null)
                  ? Set.of()
                  : null;
        };
    return keys == null ? null : intersectKeys(keys, Set.copyOf(node.outputs()));
  }

  private Set<Variable> findScanKeys(PlanNode.Scan scan) {
    return Set.copyOf(
        scan.columns().stream()
            .filter(column -> column.field().id() == fieldId)
            .map(PlanNode.ScanColumn::variable)
            .toList());
  }

  private @Nullable Set<Variable> findProjectedKeys(PlanNode.Project project) {
    List<Expression> values = Lists.mapAll(project.assignments(), Assignment::expression);
    return values.stream().anyMatch(value -> Expressions.containsMatch(value, this::returnsValues))
        ? Set.of()
        : renameKeys(findKeys(project.input()), values, project.outputs());
  }

  private boolean returnsValues(Expression expression) {
    return expression instanceof Expression.Subquery subquery
        && subquery.kind() == Expression.SubqueryKind.SCALAR
        && findKeys(subquery.plan()) != null;
  }

  /** The other side's row outlives a row of the nullable side, so no key identifies the latter. */
  private @Nullable Set<Variable> findJoinKeys(PlanNode.Join join) {
    Set<Variable> left = findKeys(join.left());
    Set<Variable> right = findKeys(join.right());
    return switch (join.kind()) {
      case SEMI, ANTI, MARK -> left;
      case RIGHT_SEMI, RIGHT_ANTI -> right;
      case LEFT, SINGLE -> right == null ? left : Set.of();
      case RIGHT -> left == null ? right : Set.of();
      case FULL -> left == null && right == null ? null : Set.of();
      case INNER ->
          left == null || right == null
              ? addEqualKeys(left == null ? right : left, join.condition())
              : intersectKeys(
                  collectEqualKeys(left, join.condition()),
                  collectEqualKeys(right, join.condition()));
    };
  }

  /** An input without the table may have the same value in a row that is not the table's. */
  private @Nullable Set<Variable> findUnionKeys(PlanNode.UnionAll union) {
    Set<Variable> commonKeys = Set.copyOf(union.outputs());
    boolean hasValues = false;
    for (PlanNode input : union.inputs()) {
      Set<Variable> keys = renameKeys(findKeys(input), input.outputs(), union.outputs());
      hasValues |= keys != null;
      commonKeys = keys == null ? Set.of() : intersectKeys(commonKeys, keys);
    }
    return hasValues ? commonKeys : null;
  }

  private @Nullable Set<Variable> findCteKeys(PlanNode.CteReference reference) {
    Optional<Set<Variable>> keys = keysByCteId.get(reference.cteId());
    if (keys == null) {
      keys = Optional.ofNullable(findKeys(reference.plan()));
      keysByCteId.put(reference.cteId(), keys);
    }
    return renameKeys(keys.orElse(null), reference.plan().outputs(), reference.outputs());
  }

  private static @Nullable Set<Variable> addEqualKeys(
      @Nullable Set<Variable> keys, Expression condition) {
    return keys == null ? null : collectEqualKeys(keys, condition);
  }

  private static Set<Variable> collectEqualKeys(Set<Variable> keys, Expression condition) {
    Set<Variable> equalKeys = new HashSet<>(keys);
    for (Expression conjunct : Expressions.splitConjuncts(condition)) {
      if (conjunct
              instanceof
              Expression.Comparison(ComparisonOperator operator, Variable left, Variable right)
          && operator == ComparisonOperator.EQUAL
          && left.type().equals(right.type())
          && (equalKeys.contains(left) || equalKeys.contains(right))) {
        equalKeys.add(left);
        equalKeys.add(right);
      }
    }
    return equalKeys;
  }

  private static @Nullable Set<Variable> renameKeys(
      @Nullable Set<Variable> keys, List<? extends Expression> values, List<Variable> outputs) {
    if (keys == null) {
      return null;
    }
    Set<Variable> renamed = new HashSet<>();
    for (int index = 0; index < outputs.size(); index++) {
      if (values.get(index) instanceof Variable variable && keys.contains(variable)) {
        renamed.add(outputs.get(index));
      }
    }
    return renamed;
  }

  private static Set<Variable> intersectKeys(Set<Variable> left, Set<Variable> right) {
    Set<Variable> common = new HashSet<>(left);
    common.retainAll(right);
    return common;
  }
}
