package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.concatenate;
import static io.wharf.sql.collection.Lists.mapAll;
import static io.wharf.sql.optimizer.ExpressionAnalysis.substitute;
import static io.wharf.sql.optimizer.Plans.addFilter;
import static io.wharf.sql.optimizer.Plans.createJoin;
import static io.wharf.sql.plan.Expressions.collectVariables;
import static io.wharf.sql.plan.Expressions.combineConjuncts;
import static io.wharf.sql.plan.Expressions.splitConjuncts;
import static java.util.Objects.requireNonNull;

import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKey;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * A maximal tree of inner joins, as relations and the predicates between them. Equalities between
 * columns are kept as equivalence classes, so any two members can be joined directly.
 */
final class JoinGraph {
  private static final double BUILD_COST = 3;
  private static final double JOINED_RELATION_COST = 2;
  private static final double PROBE_COST = 0.5;

  private final OptimizerContext context;
  private final CardinalityEstimator estimator;
  private final List<PlanNode> relations = new ArrayList<>();
  private final Map<Variable, Integer> relationIndexes = new HashMap<>();
  private final Map<Variable, Expression> aliases = new HashMap<>();
  private final List<Expression> conjuncts = new ArrayList<>();
  private final List<Variable> outputs;
  private final List<Equivalence> equivalences = new ArrayList<>();
  private final List<Residual> residuals = new ArrayList<>();

  /** {@code members} are equal, and ordered by the size of their tables. */
  private record Equivalence(List<Variable> members, BitSet relations) {}

  private record Residual(Expression predicate, BitSet relations, double selectivity) {}

  /**
   * A join order for a set of relations.
   *
   * @param inputs empty for a single relation
   * @param connected whether a predicate relates the two inputs
   */
  record Tree(
      BitSet relations, List<Tree> inputs, double rowCount, double cost, boolean connected) {}

  /** {@code relationRewriter} is applied to each relation first. */
  JoinGraph(Join root, UnaryOperator<PlanNode> relationRewriter, OptimizerContext context) {
    this.context = context;
    this.estimator = context.getEstimator();
    this.outputs = root.outputs();
    flatten(root, relationRewriter);
    EquivalenceClasses classes = new EquivalenceClasses();
    for (Expression conjunct : conjuncts) {
      BitSet used = findRelations(collectVariables(conjunct));
      if (used.cardinality() != 2 || !classes.addIfEquality(conjunct)) {
        residuals.add(new Residual(conjunct, used, estimator.estimateSelectivity(conjunct)));
      }
    }
    for (Set<Variable> members : classes.getClasses()) {
      List<Variable> sorted =
          members.stream()
              .sorted(
                  Comparator.comparingDouble(
                      member -> estimator.getColumn(member).sourceRowCount()))
              .toList();
      equivalences.add(new Equivalence(sorted, findRelations(members)));
    }
  }

  List<Tree> createLeaves() {
    List<Tree> leaves = new ArrayList<>();
    for (int index = 0; index < relations.size(); index++) {
      BitSet relation = new BitSet();
      relation.set(index);
      leaves.add(
          new Tree(relation, List.of(), estimator.estimateRowCount(relations.get(index)), 0, true));
    }
    return leaves;
  }

  Tree combine(Tree left, Tree right) {
    context.checkCancellation();
    BitSet united = (BitSet) left.relations().clone();
    united.or(right.relations());
    List<JoinKey> keys = findKeys(left, right);
    double pairCount = left.rowCount() * right.rowCount();
    double rowCount =
        pairCount * estimator.estimateKeySelectivity(keys, left.rowCount(), right.rowCount());
    boolean connected = !keys.isEmpty();
    boolean hashable = !keys.isEmpty();
    for (Residual residual : residuals) {
      if (isSubset(residual.relations(), united)
          && !isSubset(residual.relations(), left.relations())
          && !isSubset(residual.relations(), right.relations())) {
        connected = true;
        boolean isKey =
            residual.predicate() instanceof Comparison comparison
                && (comparison.operator() == ComparisonOperator.EQUAL
                    || comparison.operator() == ComparisonOperator.NOT_DISTINCT);
        rowCount *=
            isKey && !hashable
                ? 1 / Math.min(left.rowCount(), right.rowCount())
                : residual.selectivity();
        hashable |= isKey;
      }
    }
    double joinCost =
        !hashable
            ? pairCount
            : left.rowCount() < right.rowCount()
                ? estimateHashJoinCost(left, right)
                : estimateHashJoinCost(right, left);
    return new Tree(
        united,
        List.of(left, right),
        Math.max(1, rowCount),
        left.cost() + right.cost() + joinCost + rowCount,
        connected);
  }

  /** A build side that is a join has wider rows, and is exchanged before it is indexed. */
  private double estimateHashJoinCost(Tree smaller, Tree larger) {
    boolean probesCachedTable =
        larger.inputs().isEmpty()
            && HashJoinPlanner.isCachedBuild(
                relations.get(larger.relations().nextSetBit(0)), smaller.rowCount(), estimator);
    double costPerRow =
        probesCachedTable
            ? PROBE_COST
            : BUILD_COST + JOINED_RELATION_COST * (smaller.relations().cardinality() - 1);
    return costPerRow * smaller.rowCount() + PROBE_COST * larger.rowCount();
  }

  /**
   * Returns the plan of {@code tree}, which covers all relations, with the outputs of the original.
   */
  PlanNode createPlan(Tree tree) {
    PlanNode joined = createSubplan(tree, new ArrayList<>(residuals));
    return new Project(
        joined, Plans.assignAll(outputs, mapAll(outputs, output -> substitute(output, aliases))));
  }

  private PlanNode createSubplan(Tree tree, List<Residual> unapplied) {
    if (tree.inputs().isEmpty()) {
      int index = tree.relations().nextSetBit(0);
      return addFilter(
          relations.get(index),
          concatenate(findLocalEqualities(index), takeResiduals(tree, unapplied)));
    }
    Tree left = tree.inputs().getFirst();
    Tree right = tree.inputs().getLast();
    PlanNode leftPlan = createSubplan(left, unapplied);
    PlanNode rightPlan = createSubplan(right, unapplied);
    List<Expression> equalities =
        mapAll(
            findKeys(left, right),
            key -> new Comparison(ComparisonOperator.EQUAL, key.left(), key.right()));
    return createJoin(
        JoinKind.INNER,
        leftPlan,
        rightPlan,
        combineConjuncts(concatenate(equalities, takeResiduals(tree, unapplied))));
  }

  private static List<Expression> takeResiduals(Tree tree, List<Residual> unapplied) {
    Predicate<Residual> applies = residual -> isSubset(residual.relations(), tree.relations());
    List<Expression> predicates =
        unapplied.stream().filter(applies).map(Residual::predicate).toList();
    unapplied.removeIf(applies);
    return predicates;
  }

  /**
   * Joins equate only one member of a class on each side, so members of one relation are equated
   * here.
   */
  private List<Expression> findLocalEqualities(int relationIndex) {
    List<Expression> equalities = new ArrayList<>();
    for (Equivalence equivalence : equivalences) {
      List<Variable> local =
          equivalence.members().stream()
              .filter(member -> getRelationIndex(member) == relationIndex)
              .toList();
      for (int index = 1; index < local.size(); index++) {
        equalities.add(
            new Comparison(ComparisonOperator.EQUAL, local.getFirst(), local.get(index)));
      }
    }
    return equalities;
  }

  private List<JoinKey> findKeys(Tree left, Tree right) {
    List<Equivalence> crossing = new ArrayList<>();
    for (Equivalence equivalence : equivalences) {
      if (equivalence.relations().intersects(left.relations())
          && equivalence.relations().intersects(right.relations())) {
        crossing.add(equivalence);
      }
    }
    return mapAll(
        crossing,
        equivalence ->
            new JoinKey(
                findMember(equivalence, left, crossing),
                findMember(equivalence, right, crossing),
                false));
  }

  /** Prefers the relation with the most keys, so that a composite key is estimated as one. */
  private Variable findMember(Equivalence equivalence, Tree tree, List<Equivalence> crossing) {
    Variable best = null;
    int bestKeyCount = 0;
    for (Variable member : equivalence.members()) {
      int relationIndex = getRelationIndex(member);
      int keyCount = 0;
      for (Equivalence key : crossing) {
        keyCount += key.relations().get(relationIndex) ? 1 : 0;
      }
      if (tree.relations().get(relationIndex) && keyCount > bestKeyCount) {
        best = member;
        bestKeyCount = keyCount;
      }
    }
    return requireNonNull(best);
  }

  private void flatten(PlanNode node, UnaryOperator<PlanNode> relationRewriter) {
    if (!isInnerJoinTree(node)) {
      PlanNode relation = relationRewriter.apply(node);
      double _ = estimator.estimateRowCount(relation);
      relation.outputs().forEach(column -> relationIndexes.put(column, relations.size()));
      relations.add(relation);
      return;
    }
    PlanNodes.getChildren(node).forEach(child -> flatten(child, relationRewriter));
    if (node instanceof Project project) {
      project
          .assignments()
          .forEach(
              assignment ->
                  aliases.put(assignment.variable(), substitute(assignment.expression(), aliases)));
    } else {
      conjuncts.addAll(splitConjuncts(substitute(((Join) node).condition(), aliases)));
    }
  }

  private static boolean isInnerJoinTree(PlanNode node) {
    return switch (node) {
      case Join join -> join.kind() == JoinKind.INNER;
      case Project project ->
          project.assignments().stream()
                  .allMatch(assignment -> ExpressionAnalysis.isTrivial(assignment.expression()))
              && isInnerJoinTree(project.input());
      case PlanNode.Scan _,
          PlanNode.ExternalInput _,
          PlanNode.Values _,
          PlanNode.Series _,
          PlanNode.Filter _,
          PlanNode.Barrier _,
          PlanNode.Aggregate _,
          PlanNode.TopKeys _,
          PlanNode.Recursion _,
          PlanNode.WorkingTable _,
          PlanNode.Expand _,
          PlanNode.Sort _,
          PlanNode.Limit _,
          PlanNode.Window _,
          PlanNode.UnionAll _,
          PlanNode.CteReference _,
          PlanNode.ExchangeInput _ ->
          false;
    };
  }

  private BitSet findRelations(Set<Variable> variables) {
    BitSet indexes = new BitSet();
    variables.forEach(variable -> indexes.set(getRelationIndex(variable)));
    return indexes;
  }

  private int getRelationIndex(Variable variable) {
    return requireNonNull(relationIndexes.get(variable));
  }

  private static boolean isSubset(BitSet subset, BitSet superset) {
    for (int index = subset.nextSetBit(0); index >= 0; index = subset.nextSetBit(index + 1)) {
      if (!superset.get(index)) {
        return false;
      }
    }
    return true;
  }
}
