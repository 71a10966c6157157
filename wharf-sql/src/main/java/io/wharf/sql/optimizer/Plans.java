package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.concatenate;
import static io.wharf.sql.collection.Lists.mapAll;
import static io.wharf.sql.plan.Expressions.combineConjuncts;

import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.WindowFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Barrier;
import io.wharf.sql.plan.PlanNode.ExternalInput;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKey;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNode.Limit;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNode.Values;
import io.wharf.sql.plan.PlanNode.Window;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.WindowCall;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Builds and classifies plan nodes. */
public final class Plans {
  /** The most rows of a build side that every worker scans, and caches, by itself. */
  public static final double MAX_REPLICATED_ROW_COUNT = 2_000_000;

  static final Values ONE_ROW = new Values(List.of(List.of()), List.of());
  static final Constant NO_BOUND = new Constant(Type.BIGINT, Value.NULL);

  private static final Set<AggregateFunction> ORDER_INDEPENDENT_FUNCTIONS =
      EnumSet.of(
          AggregateFunction.COUNT,
          AggregateFunction.MIN,
          AggregateFunction.MAX,
          AggregateFunction.BOOL_AND,
          AggregateFunction.BOOL_OR,
          AggregateFunction.BIT_AND,
          AggregateFunction.BIT_OR,
          AggregateFunction.BIT_XOR,
          AggregateFunction.REGR_COUNT,
          AggregateFunction.PERCENTILE_CONT,
          AggregateFunction.PERCENTILE_DISC,
          AggregateFunction.MODE,
          AggregateFunction.APPROX_COUNT_DISTINCT);

  private Plans() {}

  /** Returns a join without keys that outputs every column of its kind, which is not MARK. */
  static Join createJoin(JoinKind kind, PlanNode left, PlanNode right, Expression condition) {
    List<Variable> outputs =
        switch (kind) {
          case INNER, LEFT, RIGHT, FULL, SINGLE -> concatenate(left.outputs(), right.outputs());
          case SEMI, ANTI -> left.outputs();
          case RIGHT_SEMI, RIGHT_ANTI -> right.outputs();
          case MARK -> throw new IllegalArgumentException("a MARK join needs a mark variable");
        };
    return new Join(
        kind,
        left,
        right,
        List.of(),
        condition,
        null,
        outputs,
        /* unmatchedOnlyOutputs= */ List.of());
  }

  /** Like {@link #createJoin}, where {@code mark} is null unless the kind is MARK. */
  static Join createJoin(
      JoinKind kind, PlanNode left, PlanNode right, Expression condition, @Nullable Variable mark) {
    return mark == null
        ? createJoin(kind, left, right, condition)
        : new Join(
            kind,
            left,
            right,
            List.of(),
            condition,
            mark,
            concatenate(left.outputs(), List.of(mark)),
            /* unmatchedOnlyOutputs= */ List.of());
  }

  /** Returns the equivalent join with exchanged inputs. */
  static Join commute(Join join) {
    JoinKind kind =
        switch (join.kind()) {
          case INNER, FULL -> join.kind();
          case LEFT -> JoinKind.RIGHT;
          case RIGHT -> JoinKind.LEFT;
          case SEMI -> JoinKind.RIGHT_SEMI;
          case ANTI -> JoinKind.RIGHT_ANTI;
          case RIGHT_SEMI -> JoinKind.SEMI;
          case RIGHT_ANTI -> JoinKind.ANTI;
          case SINGLE, MARK ->
              throw new IllegalArgumentException("a " + join.kind() + " join does not commute");
        };
    return new Join(
        kind,
        /* left= */ join.right(),
        /* right= */ join.left(),
        mapAll(
            join.keys(),
            key -> new JoinKey(/* left= */ key.right(), /* right= */ key.left(), key.nullsEqual())),
        join.condition(),
        join.mark(),
        join.outputs(),
        // They name columns of the former build side.
        /* unmatchedOnlyOutputs= */ List.of());
  }

  static PlanNode addFilter(PlanNode input, List<Expression> conjuncts) {
    return conjuncts.isEmpty() ? input : new Filter(input, combineConjuncts(conjuncts));
  }

  /** Appends {@code row_number()} as the column {@code rowNumber}. */
  static PlanNode numberRows(
      PlanNode input, List<Variable> partitionKeys, List<SortKey> ordering, Variable rowNumber) {
    return new Window(
        input,
        partitionKeys,
        ordering,
        /* tieBreakers= */ List.of(),
        List.of(createRowNumber(rowNumber)),
        /* rankLimit= */ 0);
  }

  static WindowCall createRowNumber(Variable output) {
    return new WindowCall.Builtin(
        output, WindowFunction.ROW_NUMBER, List.of(), WindowCall.Frame.DEFAULT);
  }

  static PlanNode addBarrier(PlanNode input) {
    return input instanceof Barrier ? input : new Barrier(input);
  }

  static PlanNode removeBarriers(PlanNode node) {
    return node instanceof Barrier barrier
        ? removeBarriers(barrier.input())
        : PlanNodes.mapChildren(node, Plans::removeBarriers);
  }

  /** Returns a plan whose outputs are exactly {@code columns}. */
  public static PlanNode selectColumns(PlanNode input, List<Variable> columns) {
    return input.outputs().equals(columns) ? input : new Project(input, passThrough(columns));
  }

  static PlanNode appendColumns(PlanNode input, List<Assignment> assignments) {
    return assignments.isEmpty()
        ? input
        : new Project(input, concatenate(passThrough(input.outputs()), assignments));
  }

  /** Assigns each of {@code expressions} to the variable at the same index. */
  public static List<Assignment> assignAll(
      List<Variable> variables, List<? extends Expression> expressions) {
    List<Assignment> assignments = new ArrayList<>(variables.size());
    for (int index = 0; index < variables.size(); index++) {
      assignments.add(new Assignment(variables.get(index), expressions.get(index)));
    }
    return assignments;
  }

  static List<Assignment> passThrough(List<Variable> columns) {
    return assignAll(columns, columns);
  }

  public static Map<Variable, Expression> indexByVariable(List<Assignment> assignments) {
    Map<Variable, Expression> definitions = HashMap.newHashMap(assignments.size());
    assignments.forEach(
        assignment -> definitions.put(assignment.variable(), assignment.expression()));
    return definitions;
  }

  static Values createEmpty(List<Variable> outputs) {
    return new Values(List.of(), outputs);
  }

  static boolean isEmpty(PlanNode node) {
    return node instanceof Values values && values.rows().isEmpty();
  }

  /** Returns the scan whose rows {@code node} only projects, if it has no filter, or else null. */
  public static @Nullable Scan findWholeScan(PlanNode node) {
    if (node instanceof Project project) {
      return project.assignments().stream()
              .allMatch(column -> column.expression() instanceof Variable)
          ? findWholeScan(project.input())
          : null;
    }
    return node instanceof Scan scan && scan.filter().equals(Expression.TRUE) ? scan : null;
  }

  /** Returns null unless filters and projections copy {@code output} from a column of a scan. */
  public static PlanNode.@Nullable ScanColumn findScanColumn(PlanNode node, Variable output) {
    if (node instanceof Scan scan) {
      return scan.columns().stream()
          .filter(column -> column.variable().equals(output))
          .findFirst()
          .orElse(null);
    }
    if (node instanceof Project project) {
      return indexByVariable(project.assignments()).get(output) instanceof Variable input
          ? findScanColumn(project.input(), input)
          : null;
    }
    return node instanceof Filter filter ? findScanColumn(filter.input(), output) : null;
  }

  /** Returns null unless a projection gives {@code column} of {@code node} one value. */
  public static Expression.@Nullable Constant findConstant(PlanNode node, Variable column) {
    if (node instanceof Project project) {
      Expression definition = indexByVariable(project.assignments()).get(column);
      if (definition instanceof Variable source) {
        return findConstant(project.input(), source);
      }
      return definition instanceof Expression.Constant constant ? constant : null;
    }
    return node instanceof Filter filter ? findConstant(filter.input(), column) : null;
  }

  /** Returns the scan whose tasks compute {@code node}, or null if its rows may be gathered. */
  public static @Nullable Scan findStreamedScan(PlanNode node) {
    if (node instanceof Project || node instanceof Filter || node instanceof Join) {
      return findStreamedScan(PlanNodes.getChildren(node).getFirst());
    }
    return node instanceof Scan scan ? scan : null;
  }

  public static boolean containsScan(PlanNode root, int scanId) {
    return PlanNodes.containsMatch(
        root, node -> node instanceof Scan scan && scan.scanId() == scanId);
  }

  /** Passes each node in the tree of {@code root}, with its subqueries, to {@code visitor}. */
  public static void visitWithSubqueries(PlanNode root, Consumer<PlanNode> visitor) {
    PlanVariables.visitAll(root, visitor);
  }

  /** Returns whether the tree of {@code root}, with its subqueries, calls a volatile function. */
  public static boolean containsVolatileCall(PlanNode root) {
    return PlanVariables.containsMatch(
        root, node -> hasExpression(node, ExpressionAnalysis::isVolatile));
  }

  /** Returns whether an expression of {@code node} itself satisfies {@code predicate}. */
  static boolean hasExpression(PlanNode node, Predicate<Expression> predicate) {
    return PlanNodes.getRepresentativeExpressions(node).stream().anyMatch(predicate);
  }

  static boolean containsPartialExpression(PlanNode root) {
    return PlanNodes.containsMatch(
        root, node -> hasExpression(node, ExpressionAnalysis::isPartial));
  }

  /** Returns whether a node in the tree of {@code root} has a subquery. */
  static boolean containsSubquery(PlanNode root) {
    return PlanNodes.containsMatch(
        root, node -> hasExpression(node, ExpressionAnalysis::containsSubquery));
  }

  /** Returns whether some input row could make {@code node} itself raise an error. */
  static boolean mayFail(PlanNode node) {
    return (node instanceof Join join && join.kind() == JoinKind.SINGLE)
        || hasExpression(node, ExpressionAnalysis::mayFail);
  }

  /** Returns whether every evaluation of {@code root} in one statement gives the same rows. */
  public static boolean isRepeatable(PlanNode root) {
    return !PlanVariables.containsMatch(
        root,
        node ->
            switch (node) {
              case Limit _, Window _, ExternalInput _ -> true;
              case Aggregate aggregate ->
                  // A group, or its minimum, may be shown by any of its equal values.
                  !aggregate.calls().stream().allMatch(Plans::isOrderIndependent)
                      || aggregate.input().outputs().stream()
                          .anyMatch(variable -> variable.type().hasUnequalEquivalents());
              case PlanNode.Recursion _ -> true;
              case Scan _,
                  Values _,
                  PlanNode.Series _,
                  Filter _,
                  Barrier _,
                  Project _,
                  PlanNode.TopKeys _,
                  PlanNode.WorkingTable _,
                  PlanNode.Expand _,
                  Join _,
                  Sort _,
                  PlanNode.UnionAll _,
                  PlanNode.CteReference _,
                  PlanNode.ExchangeInput _ ->
                  hasExpression(node, ExpressionAnalysis::isVolatile);
            });
  }

  static boolean isOrderIndependent(AggregateCall call) {
    return ORDER_INDEPENDENT_FUNCTIONS.contains(call.function())
        || ((call.function() == AggregateFunction.SUM || call.function() == AggregateFunction.AVG)
            && call.output().type().getPhysicalType() != PhysicalType.DOUBLE);
  }
}
