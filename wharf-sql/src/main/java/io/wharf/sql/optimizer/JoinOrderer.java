package io.wharf.sql.optimizer;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKind;

import io.wharf.sql.optimizer.JoinGraph.Tree;

/**
 * Reorders inner joins by estimated cost: exhaustively for few relations, else greedily. A cross
 * product is used only where no predicate connects the relations.
 */
final class JoinOrderer {
  private static final int MAX_EXHAUSTIVE_RELATION_COUNT = 9;
  private static final Comparator<Tree> GREEDY_ORDER = Comparator.comparing((Tree tree) -> !tree.connected()).thenComparingDouble(Tree::rowCount).thenComparingDouble(Tree::cost);

  private JoinOrderer() {}

  static PlanNode rewrite(PlanNode node, CardinalityEstimator estimator) {
    if (!(node instanceof Join join) || join.kind() != JoinKind.INNER) {
      return PlanNodes.mapChildren(node, child -> rewrite(child, estimator));
    }
    JoinGraph graph = new JoinGraph(join, relation -> rewrite(relation, estimator), estimator);
    List<Tree> trees = graph.createLeaves();
    while (trees.size() > 1) {
      Tree best = trees.size() <= MAX_EXHAUSTIVE_RELATION_COUNT ? searchExhaustively(graph, trees) : null;
      if (best != null) {
        return graph.createPlan(best);
      }
      joinSmallestPair(graph, trees);
    }
    return graph.createPlan(trees.getFirst());
  }

  /** Dynamic programming over subsets of {@code trees}. Returns null if they need a cross product. */
  private static @Nullable Tree searchExhaustively(JoinGraph graph, List<Tree> trees) {
    @Nullable Tree[] bestBySubset = new Tree[1 << trees.size()];
    for (int index = 0; index < trees.size(); index++) {
      bestBySubset[1 << index] = trees.get(index);
    }
    for (int subset = 1; subset < bestBySubset.length; subset++) {
      for (int part = (subset - 1) & subset; part > (subset ^ part); part = (part - 1) & subset) {
        Tree left = bestBySubset[subset ^ part];
        Tree right = bestBySubset[part];
        Tree best = bestBySubset[subset];
        if (left != null && right != null && (best == null || left.cost() + right.cost() < best.cost())) {
          Tree candidate = graph.combine(left, right);
          if (candidate.connected() && (best == null || candidate.cost() < best.cost())) {
            bestBySubset[subset] = candidate;
          }
        }
      }
    }
    return bestBySubset[bestBySubset.length - 1];
  }

  private static void joinSmallestPair(JoinGraph graph, List<Tree> trees) {
    List<Tree> candidates = new ArrayList<>();
    for (int first = 0; first < trees.size(); first++) {
      for (int second = first + 1; second < trees.size(); second++) {
        candidates.add(graph.combine(trees.get(first), trees.get(second)));
      }
    }
    Tree best = Collections.min(candidates, GREEDY_ORDER);
    trees.removeIf(tree -> tree.relations().intersects(best.relations()));
    trees.add(best);
  }
}
