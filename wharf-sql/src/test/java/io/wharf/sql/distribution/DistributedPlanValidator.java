package io.wharf.sql.distribution;

import static io.wharf.sql.collection.Lists.concatenate;
import static io.wharf.sql.collection.Lists.mapAll;
import static io.wharf.sql.optimizer.ExpressionAnalysis.isVolatile;
import static io.wharf.sql.plan.Expressions.collectVariables;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.sql.optimizer.PlanVariables;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.Expression.Parameter;
import io.wharf.sql.plan.Expression.Subquery;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.Fragment.Distribution;
import io.wharf.sql.plan.Fragment.DynamicFilterSource;
import io.wharf.sql.plan.Fragment.ToClient;
import io.wharf.sql.plan.Fragment.ToDataFiles;
import io.wharf.sql.plan.Fragment.ToExchanges;
import io.wharf.sql.plan.Fragment.ToPositionDeletes;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.CteReference;
import io.wharf.sql.plan.PlanNode.ExchangeInput;
import io.wharf.sql.plan.PlanNode.ExternalInput;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKey;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.ScanColumn;
import io.wharf.sql.plan.PlanNode.Series;
import io.wharf.sql.plan.PlanNode.UnionAll;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Checks the structural guarantees that the scheduler and the executor rely on. */
final class DistributedPlanValidator {
  private final Map<Integer, Exchange> unreadExchanges = new HashMap<>();
  private final Map<Integer, DynamicFilterSource> dynamicFilterSources = new HashMap<>();
  private final Set<Integer> scanIds = new HashSet<>();

  private DistributedPlanValidator() {}

  static void validate(DistributedPlan plan) {
    DistributedPlanValidator validator = new DistributedPlanValidator();
    plan.fragments().forEach(validator::validateFragment);
    assertThat(validator.unreadExchanges).isEmpty();
    assertThat(
            plan.fragments().stream()
                .filter(fragment -> fragment.destination() instanceof ToClient)
                .count())
        .isLessThanOrEqualTo(1);
    assertThat(mapAll(plan.reads(), read -> read.scan().scanId()))
        .containsExactlyInAnyOrderElementsOf(validator.scanIds);
  }

  private void validateFragment(Fragment fragment) {
    List<Exchange.Kind> inputKinds =
        mapAll(PlanNodes.collect(fragment.root(), ExchangeInput.class), this::readExchange);
    long partitionedLeafCount =
        PlanNodes.collect(fragment.root(), PlanNode.class).stream()
            .filter(DistributedPlanValidator::isPartitionedLeaf)
            .count();
    assertThat(partitionedLeafCount)
        .isEqualTo(fragment.distribution() == Distribution.SOURCE ? 1 : 0);
    assertThat(inputKinds.stream().anyMatch(kind -> kind != Exchange.Kind.BROADCAST))
        .isEqualTo(fragment.distribution() == Distribution.EXCHANGE);
    PlanNodes.visitAll(fragment.root(), this::validateNode);

    List<Variable> used = new ArrayList<>();
    switch (fragment.destination()) {
      case ToClient _, Fragment.ToExport _ -> {}
      case ToPositionDeletes positionDeletes ->
          used.addAll(
              List.of(
                  positionDeletes.operation(),
                  positionDeletes.fileId(),
                  positionDeletes.position()));
      case ToDataFiles files ->
          used.addAll(concatenate(files.columns().values(), files.columns().partitionValues()));
      case Fragment.ToUpdates(var positionDeletes, var files) -> {
        assertThat(fragment.distribution()).isEqualTo(Distribution.SOURCE);
        used.addAll(
            List.of(
                positionDeletes.operation(), positionDeletes.fileId(), positionDeletes.position()));
        used.addAll(concatenate(files.columns().values(), files.columns().partitionValues()));
      }
      case ToExchanges(var exchanges, var sources) -> {
        for (Exchange exchange : exchanges) {
          used.addAll(
              concatenate(
                  concatenate(exchange.columns(), exchange.keys()),
                  collectVariables(exchange.filter())));
          assertThat(exchange.keys().isEmpty()).isEqualTo(exchange.kind() != Exchange.Kind.HASH);
          assertThat(unreadExchanges.put(exchange.id(), exchange)).isNull();
        }
        for (DynamicFilterSource source : sources) {
          used.addAll(source.keys());
          assertThat(dynamicFilterSources.put(source.filterId(), source)).isNull();
        }
      }
    }
    assertThat(used).isSubsetOf(fragment.root().outputs());
  }

  private Exchange.Kind readExchange(ExchangeInput input) {
    Exchange exchange =
        requireNonNull(
            unreadExchanges.remove(input.exchangeId()),
            "each exchange has one consumer, after its producer");
    validateRepresentations(input.outputs(), exchange.columns());
    return exchange.kind();
  }

  private void validateNode(PlanNode node) {
    List<Variable> available = new ArrayList<>();
    PlanNodes.getChildren(node).forEach(child -> available.addAll(child.outputs()));
    switch (node) {
      case Scan scan -> {
        available.addAll(mapAll(scan.columns(), ScanColumn::variable));
        assertThat(scan.outputs()).isSubsetOf(available);
        assertThat(scanIds.add(scan.scanId())).isTrue();
        assertThat(isVolatile(scan.filter())).isFalse();
        scan.dynamicFilters()
            .forEach(
                filter ->
                    validateRepresentations(
                        filter.keys(),
                        requireNonNull(dynamicFilterSources.get(filter.filterId())).keys()));
      }
      case Project project ->
          validateRepresentations(project.outputs(), PlanNodes.getExpressions(project));
      case UnionAll union ->
          union
              .inputs()
              .forEach(input -> validateRepresentations(union.outputs(), input.outputs()));
      case Join join -> {
        assertThat(Collections.disjoint(join.left().outputs(), join.right().outputs())).isTrue();
        assertThat(join.outputs().stream().filter(output -> !output.equals(join.mark())).toList())
            .isSubsetOf(available);
        assertThat(mapAll(join.keys(), JoinKey::left)).isSubsetOf(join.left().outputs());
        assertThat(mapAll(join.keys(), JoinKey::right)).isSubsetOf(join.right().outputs());
        validateRepresentations(
            mapAll(join.keys(), JoinKey::left), mapAll(join.keys(), JoinKey::right));
      }
      default -> assertThat(node).isNotInstanceOf(CteReference.class);
    }
    assertThat(PlanVariables.collectUsed(node)).isSubsetOf(available);
    PlanNodes.getExpressions(node).forEach(DistributedPlanValidator::validateExpression);
  }

  private static void validateExpression(Expression expression) {
    if (expression instanceof Subquery || expression instanceof Parameter) {
      throw new AssertionError("not executable: " + expression);
    }
    if (expression instanceof Comparison comparison) {
      validateRepresentations(List.of(comparison.left()), List.of(comparison.right()));
    }
    Expressions.getChildren(expression).forEach(DistributedPlanValidator::validateExpression);
  }

  private static void validateRepresentations(
      List<? extends Expression> actual, List<? extends Expression> expected) {
    Function<Expression, String> describe =
        expression ->
            expression.type().getPhysicalType() + " with scale " + expression.type().scale();
    assertThat(mapAll(actual, describe)).isEqualTo(mapAll(expected, describe));
  }

  private static boolean isPartitionedLeaf(PlanNode node) {
    return switch (node) {
      case Scan scan -> !scan.replicated();
      case ExternalInput input -> input.distributed();
      case Series series -> series.partitioned();
      default -> false;
    };
  }
}
