package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.optimizer.PlanVariables;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.optimizer.TieBreaker;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Subquery;
import io.wharf.sql.plan.Expression.SubqueryKind;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.VariableAllocator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;

/**
 * Evaluates the volatile calls and subqueries of an operand once, when BETWEEN, NULLIF and the like
 * repeat the operand. They become variables, which {@link #defineUsed} computes below the node that
 * uses them.
 */
final class SharedOperands {
  private static final int MAX_REPEATED_NODE_COUNT = 1_000_000;

  private final VariableAllocator variables;
  private final IntSupplier cteIdAllocator;
  private final IntConsumer nodeListener;
  private final Map<Variable, Expression> definitions = new HashMap<>();
  private long repeatedNodeCount;

  /** {@code nodeListener} gets each number of repeated nodes. */
  SharedOperands(
      VariableAllocator variables, IntSupplier cteIdAllocator, IntConsumer nodeListener) {
    this.nodeListener = nodeListener;
    this.variables = variables;
    this.cteIdAllocator = cteIdAllocator;
  }

  /** Returns an equivalent of {@code operand} that may occur {@code useCount} times. */
  Expression share(Expression operand, int useCount) {
    if (operand instanceof Variable || operand instanceof Expression.Constant) {
      return operand;
    }
    // A subquery that stays in its expression is evaluated only for the rows that reach it.
    Subquery repeatable =
        operand instanceof Subquery subquery
            ? TieBreaker.findRepeatableForm(subquery, variables, cteIdAllocator)
            : null;
    if (repeatable != null) {
      countRepeatedTree(repeatable, useCount);
      return repeatable;
    }
    if (operand instanceof Subquery
        || (operand instanceof Expression.Call call && call.function().isVolatile())) {
      return defineOperand(operand);
    }
    countRepeatedNodes(useCount);
    Expression shared = Expressions.mapChildren(operand, child -> share(child, useCount));
    // SelectCalls.isWritten depends on the identity of an unchanged operand.
    return shared.equals(operand) ? operand : shared;
  }

  /** Returns a variable that stands for one evaluation of {@code operand} for each row. */
  Variable defineOperand(Expression operand) {
    Variable variable = variables.allocate("operand", operand.type());
    definitions.put(variable, operand);
    return variable;
  }

  /**
   * Counts each node of {@code expression} and of its subqueries once for each path to it, as the
   * optimizer visits it, and throws 54001 above the statement's limit.
   */
  void countRepeatedTree(Expression expression, int useCount) {
    countRepeatedNodes(useCount);
    if (expression instanceof Subquery subquery) {
      PlanNodes.visitAll(
          subquery.plan(),
          node -> {
            countRepeatedNodes(useCount);
            PlanNodes.getExpressions(node).stream()
                .filter(child -> !(child instanceof Variable))
                .forEach(child -> countRepeatedTree(child, useCount));
          });
    }
    Expressions.getChildren(expression).forEach(child -> countRepeatedTree(child, useCount));
  }

  private void countRepeatedNodes(int count) {
    repeatedNodeCount += count;
    if (repeatedNodeCount > MAX_REPEATED_NODE_COUNT) {
      throw WharfException.format(
          SqlState.STATEMENT_TOO_COMPLEX,
          "repeated operands of BETWEEN, CASE, NULLIF and catalog functions expand to more than %d expressions",
          MAX_REPEATED_NODE_COUNT);
    }
    nodeListener.accept(count);
  }

  /** Returns the columns of a subquery that may produce at most one row. */
  List<Expression> shareRow(PlanNode plan) {
    for (Variable column : plan.outputs()) {
      definitions.put(column, new Subquery(SubqueryKind.SCALAR, plan, null, column.type()));
    }
    return List.copyOf(plan.outputs());
  }

  /**
   * Makes each row subquery that {@code values} use produce no row unless {@code guard} holds. An
   * uncorrelated volatile one is unchanged, because the guard would repeat it for each row.
   */
  void guardRows(List<Expression> values, Expression guard) {
    Set<PlanNode> plans = new HashSet<>();
    for (Expression value : values) {
      for (Variable column : Expressions.collectVariables(value)) {
        if (definitions.get(column) instanceof Subquery row
            && row.plan().outputs().contains(column)) {
          plans.add(row.plan());
        }
      }
    }
    for (PlanNode plan : plans) {
      if (!Plans.containsVolatileCall(plan) || !PlanVariables.collectFree(plan).isEmpty()) {
        List<Expression> _ = shareRow(new PlanNode.Filter(plan, guard));
      }
    }
  }

  /** Applies {@code mapper} to the definition of {@code variable}, if it is a shared operand. */
  void mapDefinition(Variable variable, UnaryOperator<Expression> mapper) {
    Expression definition = definitions.get(variable);
    if (definition != null) {
      definitions.put(variable, mapper.apply(definition));
    }
  }

  /** Returns whether {@code expression} contains a subquery or a shared operand. */
  boolean needsInput(Expression expression) {
    return !(expression instanceof Expression.Constant)
        && Expressions.containsMatch(
            expression, node -> node instanceof Subquery || isShared(node));
  }

  /**
   * Adds the variables that {@code expression} reads, also through shared operands and subqueries.
   */
  void collectColumns(Expression expression, Set<Variable> columns) {
    if (expression instanceof Variable variable
        && columns.add(variable)
        && definitions.containsKey(variable)) {
      collectColumns(definitions.get(variable), columns);
    } else if (expression instanceof Subquery subquery) {
      PlanVariables.collectFree(subquery.plan())
          .forEach(variable -> collectColumns(variable, columns));
    }
    Expressions.getChildren(expression).forEach(child -> collectColumns(child, columns));
  }

  boolean isUsedBy(Expression expression) {
    return !definitions.isEmpty() && Expressions.containsMatch(expression, this::isShared);
  }

  private boolean isShared(Expression expression) {
    return expression instanceof Variable && definitions.containsKey(expression);
  }

  /** Returns {@code input} extended by the shared operands that {@code expression} uses. */
  PlanNode defineUsed(PlanNode input, Expression expression) {
    if (definitions.isEmpty()) {
      return input;
    }
    PlanNode plan = input;
    for (Variable variable : Expressions.collectVariables(expression)) {
      Expression definition = definitions.get(variable);
      if (definition == null || plan.outputs().contains(variable)) {
        continue;
      }
      if (definition instanceof Subquery row && row.plan().outputs().contains(variable)) {
        plan = PlanBuilders.createJoin(PlanNode.JoinKind.SINGLE, plan, row.plan(), Expression.TRUE);
      } else {
        plan = defineUsed(plan, definition);
        List<Assignment> assignments =
            Lists.mapAll(plan.outputs(), output -> new Assignment(output, output));
        assignments.add(new Assignment(variable, definition));
        plan = new PlanNode.Project(plan, assignments);
      }
    }
    return plan;
  }
}
