package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.concatenate;
import static io.wharf.sql.collection.Lists.mapAll;
import static io.wharf.sql.optimizer.ExpressionAnalysis.isVolatile;
import static io.wharf.sql.optimizer.ExpressionAnalysis.substitute;
import static io.wharf.sql.optimizer.ExpressionAnalysis.usesOnly;
import static io.wharf.sql.optimizer.Plans.addFilter;
import static io.wharf.sql.optimizer.Plans.createJoin;
import static io.wharf.sql.optimizer.Plans.selectColumns;
import static io.wharf.sql.plan.Expressions.combineConjuncts;
import static io.wharf.sql.plan.Expressions.splitConjuncts;

import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Or;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Barrier;
import io.wharf.sql.plan.PlanNode.Expand;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.Series;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNode.UnionAll;
import io.wharf.sql.plan.PlanNode.Window;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Moves each deterministic conjunct as close to the scans as is valid.
 *
 * <p>Invariant: a scan's filter drops only rows that cannot change the result, whatever the data
 * is, so it also bounds the statement's read set. Conjuncts keep their order, with those of inner
 * queries first, so a guard stays ahead of the conjunct that it protects.
 */
final class PredicatePushdown {
  private static final int MAX_INLINED_NODE_COUNT = 200;

  private final OptimizerContext context;

  private PredicatePushdown(OptimizerContext context) {
    this.context = context;
  }

  static PlanNode rewrite(PlanNode root, OptimizerContext context) {
    return new PredicatePushdown(context).push(root, List.of());
  }

  /** Returns the rows of {@code node} that satisfy {@code conjuncts}, with the same outputs. */
  private PlanNode push(PlanNode node, List<Expression> conjuncts) {
    context.checkCancellation();
    if (conjuncts.contains(Expression.FALSE)) {
      return Plans.createEmpty(node.outputs());
    }
    return switch (node) {
      case Scan scan ->
          scan.withFilter(Connectives.conjoin(concatenate(List.of(scan.filter()), conjuncts)));
      case Filter filter -> pushThroughFilter(filter, conjuncts);
      case Project project -> pushThroughProject(project, conjuncts);
      case Barrier barrier -> pushThroughBarrier(barrier, conjuncts);
      case Join join -> pushThroughJoin(join, conjuncts);
      case UnionAll union -> pushThroughUnion(union, conjuncts);
      case Sort sort -> pushThroughUnary(node, Plans.passThrough(sort.outputs()), conjuncts);
      case Series series ->
          pushThroughUnary(node, Plans.passThrough(series.input().outputs()), conjuncts);
      case Window window ->
          pushThroughUnary(node, Plans.passThrough(window.partitionKeys()), conjuncts);
      case Expand expand -> pushThroughUnary(node, findCommonColumns(expand), conjuncts);
      case Aggregate aggregate when !aggregate.keys().isEmpty() ->
          pushThroughUnary(node, Plans.passThrough(aggregate.keys()), conjuncts);
      case PlanNode.ExternalInput _,
          PlanNode.Values _,
          Aggregate _,
          PlanNode.TopKeys _,
          PlanNode.Recursion _,
          PlanNode.WorkingTable _,
          PlanNode.Limit _,
          PlanNode.CteReference _,
          PlanNode.ExchangeInput _ ->
          addFilter(
              PlanNodes.mapChildren(node, child -> push(child, List.of())),
              Connectives.removeDuplicates(conjuncts));
    };
  }

  private PlanNode pushThroughFilter(Filter filter, List<Expression> conjuncts) {
    List<Expression> pushed = new ArrayList<>();
    List<Expression> kept = new ArrayList<>();
    for (Expression conjunct : concatenate(splitConjuncts(filter.predicate()), conjuncts)) {
      (isVolatile(conjunct) || (!kept.isEmpty() && !ExpressionAnalysis.isLeakproof(conjunct))
              ? kept
              : pushed)
          .add(conjunct);
    }
    return addFilter(push(filter.input(), pushed), kept);
  }

  private PlanNode pushThroughBarrier(Barrier barrier, List<Expression> conjuncts) {
    PlanNode input = barrier.input();
    // In a single scan, the order of conjuncts already puts the input's own ones first.
    if (conjuncts.isEmpty()
        || !PlanNodes.containsMatch(
            input,
            node ->
                !(node instanceof Scan
                    || node instanceof Filter
                    || node instanceof Project
                    || node instanceof Barrier))) {
      return new Barrier(push(input, conjuncts));
    }
    Set<Variable> fallibleColumns = new HashSet<>();
    collectFallibleColumns(input, fallibleColumns);
    List<Expression> pushed = new ArrayList<>();
    List<Expression> kept = new ArrayList<>();
    for (Expression conjunct : MonotonicBounds.addBounds(conjuncts, context)) {
      boolean isSafe =
          ExpressionAnalysis.isLeakproof(conjunct)
              && !ExpressionAnalysis.usesAny(conjunct, fallibleColumns);
      (isSafe ? pushed : kept).add(conjunct);
    }
    return addFilter(new Barrier(push(input, pushed)), kept);
  }

  /** Adds the columns whose definition, once inlined, could make a conjunct fail. */
  private static void collectFallibleColumns(PlanNode node, Set<Variable> columns) {
    List<Assignment> definitions = new ArrayList<>();
    for (PlanNode child : PlanNodes.getChildren(node)) {
      collectFallibleColumns(child, columns);
      if (node instanceof UnionAll) {
        definitions.addAll(Plans.assignAll(node.outputs(), child.outputs()));
      } else if (node instanceof Project project) {
        definitions.addAll(project.assignments());
      }
    }
    for (Assignment definition : definitions) {
      if (!ExpressionAnalysis.isLeakproof(definition.expression())
          || ExpressionAnalysis.usesAny(definition.expression(), columns)) {
        columns.add(definition.variable());
      }
    }
  }

  private PlanNode pushThroughProject(Project project, List<Expression> conjuncts) {
    List<Assignment> deterministic =
        conjuncts.isEmpty()
            ? List.of()
            : project.assignments().stream()
                .filter(assignment -> !isVolatile(assignment.expression()))
                .toList();
    return pushThroughUnary(project, deterministic, conjuncts);
  }

  /**
   * Pushes the conjuncts that use only {@code definitions}, which define outputs by the input's
   * columns.
   */
  private PlanNode pushThroughUnary(
      PlanNode node, List<Assignment> definitions, List<Expression> conjuncts) {
    Map<Variable, Expression> replacements = Plans.indexByVariable(definitions);
    // A conjunct must keep or drop each group whole.
    boolean groupsRows = node instanceof Aggregate || node instanceof Window;
    List<Expression> pushed = new ArrayList<>();
    List<Expression> kept = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      boolean movable =
          usesOnly(conjunct, replacements.keySet())
              && (kept.isEmpty() || ExpressionAnalysis.isLeakproof(conjunct))
              && !(groupsRows && ExpressionAnalysis.distinguishesEqualValues(conjunct));
      Expression inlined = movable ? substitute(conjunct, replacements) : conjunct;
      if (!movable || isTooLarge(inlined, conjunct)) {
        kept.add(conjunct);
      } else {
        pushed.addAll(
            splitConjuncts(
                inlined.equals(conjunct)
                    ? conjunct
                    : context.getSimplifier().simplifyPredicate(inlined)));
      }
    }
    PlanNode input = push(PlanNodes.getChildren(node).getFirst(), pushed);
    return Plans.isEmpty(input)
        ? Plans.createEmpty(node.outputs())
        : addFilter(PlanNodes.mapChildren(node, _ -> input), Connectives.removeDuplicates(kept));
  }

  private static boolean isTooLarge(Expression inlined, Expression original) {
    int nodeCount = ExpressionAnalysis.countNodes(inlined);
    return nodeCount > MAX_INLINED_NODE_COUNT
        && nodeCount > ExpressionAnalysis.countNodes(original);
  }

  static List<Assignment> findCommonColumns(Expand expand) {
    List<Assignment> common = new ArrayList<>();
    for (int index = 0; index < expand.outputs().size(); index++) {
      int columnIndex = index;
      Expression first = expand.projections().getFirst().get(index);
      if (first instanceof Variable
          && expand.projections().stream().allMatch(row -> row.get(columnIndex).equals(first))) {
        common.add(new Assignment(expand.outputs().get(index), first));
      }
    }
    return common;
  }

  private PlanNode pushThroughUnion(UnionAll union, List<Expression> conjuncts) {
    List<PlanNode> inputs = new ArrayList<>();
    for (PlanNode input : union.inputs()) {
      Map<Variable, Expression> columns =
          Plans.indexByVariable(Plans.assignAll(union.outputs(), input.outputs()));
      PlanNode filtered = push(input, mapAll(conjuncts, conjunct -> substitute(conjunct, columns)));
      if (!Plans.isEmpty(filtered)) {
        inputs.add(filtered);
      }
    }
    return switch (inputs.size()) {
      case 0 -> Plans.createEmpty(union.outputs());
      case 1 ->
          new Project(
              inputs.getFirst(), Plans.assignAll(union.outputs(), inputs.getFirst().outputs()));
      default -> new UnionAll(inputs, union.outputs());
    };
  }

  private PlanNode pushThroughJoin(Join original, List<Expression> conjuncts) {
    Join join = strengthenOuterJoin(original, conjuncts);
    JoinKind kind = join.kind();
    Set<Variable> leftColumns = new HashSet<>(join.left().outputs());
    Set<Variable> rightColumns = new HashSet<>(join.right().outputs());
    boolean dropsUnmatchedLeft = kind == JoinKind.INNER || kind == JoinKind.SEMI;
    List<Expression> condition = new ArrayList<>(splitConjuncts(join.condition()));
    List<Expression> left = new ArrayList<>();
    List<Expression> right = new ArrayList<>();
    List<Expression> above = new ArrayList<>();
    if (kind == JoinKind.INNER) {
      condition.addAll(conjuncts);
      condition.stream().filter(ExpressionAnalysis::isVolatile).forEach(above::add);
      condition.removeIf(ExpressionAnalysis::isVolatile);
    } else if (kind == JoinKind.FULL) {
      above.addAll(conjuncts);
    } else {
      above.addAll(moveConjuncts(conjuncts, leftColumns, left));
    }
    if (kind != JoinKind.FULL) {
      List<Expression> inferred = EqualityInference.infer(join, concatenate(condition, left));
      if (dropsUnmatchedLeft) {
        condition = moveConjuncts(condition, leftColumns, left);
        inferred.stream().filter(conjunct -> usesOnly(conjunct, leftColumns)).forEach(left::add);
      }
      condition = moveConjuncts(condition, rightColumns, right);
      inferred.stream().filter(conjunct -> usesOnly(conjunct, rightColumns)).forEach(right::add);
    }
    if (kind == JoinKind.LEFT || kind == JoinKind.FULL) {
      left.addAll(boundPreservedRows(join, above));
    }
    PlanNode newLeft = push(join.left(), left);
    PlanNode newRight = push(join.right(), right);
    if ((Plans.isEmpty(newLeft) && kind != JoinKind.FULL)
        || (Plans.isEmpty(newRight) && dropsUnmatchedLeft)) {
      return Plans.createEmpty(join.outputs());
    }
    return selectColumns(
        addFilter(
            createJoin(kind, newLeft, newRight, Connectives.conjoin(condition), join.mark()),
            above),
        join.outputs());
  }

  /**
   * Returns conjuncts for the left input of an outer join. A left row counts only if it can have a
   * match, or if it satisfies {@code conjuncts} without one, as for WHEN NOT MATCHED BY SOURCE.
   */
  private List<Expression> boundPreservedRows(Join join, List<Expression> conjuncts) {
    Set<Variable> leftColumns = new HashSet<>(join.left().outputs());
    Set<Variable> rightColumns = new HashSet<>(join.right().outputs());
    List<Expression> unmatched = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Or(var alternatives) && !isVolatile(conjunct)) {
        Expression remainder =
            Connectives.disjoin(
                alternatives.stream()
                    .filter(other -> !ExpressionAnalysis.rejectsNulls(other, rightColumns))
                    .toList());
        unmatched.add(Connectives.findImplied(remainder, leftColumns));
      }
    }
    if (Connectives.conjoin(unmatched).equals(Expression.TRUE)) {
      return List.of();
    }
    List<Expression> condition = splitConjuncts(join.condition());
    Expression matchable =
        Connectives.findImplied(
            combineConjuncts(concatenate(condition, EqualityInference.infer(join, condition))),
            leftColumns);
    Expression bound = Connectives.disjoin(List.of(matchable, Connectives.conjoin(unmatched)));
    return splitConjuncts(bound).stream()
        .filter(conjunct -> !isVolatile(conjunct) && ExpressionAnalysis.isLeakproof(conjunct))
        .toList();
  }

  /**
   * Appends to {@code target} what {@code conjuncts} say about {@code columns} alone, and returns
   * the conjuncts that remain.
   */
  private static List<Expression> moveConjuncts(
      List<Expression> conjuncts, Set<Variable> columns, List<Expression> target) {
    List<Expression> remaining = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      if (isVolatile(conjunct)) {
        remaining.add(conjunct);
      } else if (usesOnly(conjunct, columns)) {
        target.add(conjunct);
      } else {
        remaining.add(conjunct);
        if (conjunct instanceof Or) {
          target.addAll(splitConjuncts(Connectives.findImplied(conjunct, columns)));
        }
      }
    }
    return remaining;
  }

  /**
   * Stops preserving the rows whose NULL extension {@code conjuncts} would drop. Never returns a
   * RIGHT join.
   */
  private static Join strengthenOuterJoin(Join join, List<Expression> conjuncts) {
    if (join.kind() != JoinKind.LEFT && join.kind() != JoinKind.FULL) {
      return join;
    }
    Expression predicate = combineConjuncts(conjuncts);
    boolean preservesLeft =
        !ExpressionAnalysis.rejectsNulls(predicate, new HashSet<>(join.right().outputs()));
    boolean preservesRight =
        join.kind() == JoinKind.FULL
            && !ExpressionAnalysis.rejectsNulls(predicate, new HashSet<>(join.left().outputs()));
    JoinKind kind =
        preservesLeft
            ? (preservesRight ? JoinKind.FULL : JoinKind.LEFT)
            : (preservesRight ? JoinKind.RIGHT : JoinKind.INNER);
    Join strengthened = join.withKind(kind);
    return kind == JoinKind.RIGHT ? Plans.commute(strengthened) : strengthened;
  }
}
