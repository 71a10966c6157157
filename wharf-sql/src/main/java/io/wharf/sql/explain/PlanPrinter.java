package io.wharf.sql.explain;

import static io.wharf.sql.collection.Lists.mapAll;
import static io.wharf.sql.explain.ExpressionPrinter.toLowerCase;

import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Barrier;
import io.wharf.sql.plan.PlanNode.CteReference;
import io.wharf.sql.plan.PlanNode.ExchangeInput;
import io.wharf.sql.plan.PlanNode.Expand;
import io.wharf.sql.plan.PlanNode.ExternalInput;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.Limit;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.Series;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNode.TopKeys;
import io.wharf.sql.plan.PlanNode.UnionAll;
import io.wharf.sql.plan.PlanNode.Values;
import io.wharf.sql.plan.PlanNode.Window;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Renders a plan as the lines of EXPLAIN: its fragments in execution order, each as a tree. */
public final class PlanPrinter {
  private static final String INDENT = "  ";

  private final ExpressionPrinter expressions = new ExpressionPrinter();
  private final List<String> lines = new ArrayList<>();

  /**
   * The measurements of one fragment.
   *
   * @param headerLines printed under the fragment's header
   * @param operatorSuffixes appended to the lines of its operators, in pre-order; may be empty
   */
  public record RuntimeStatistics(List<String> headerLines, List<String> operatorSuffixes) {
    public static final RuntimeStatistics NONE = new RuntimeStatistics(List.of(), List.of());
  }

  private PlanPrinter() {}

  public static List<String> print(DistributedPlan plan) {
    return print(plan, _ -> RuntimeStatistics.NONE);
  }

  public static List<String> print(
      DistributedPlan plan, Function<Fragment, RuntimeStatistics> runtimeStatistics) {
    PlanPrinter printer = new PlanPrinter();
    for (Fragment fragment : plan.fragments()) {
      printer.lines.add(
          "Fragment " + fragment.id() + " [" + toLowerCase(fragment.distribution()) + "]");
      RuntimeStatistics measured = runtimeStatistics.apply(fragment);
      measured.headerLines().forEach(line -> printer.lines.add(INDENT + line));
      printer.describeDestination(fragment).forEach(line -> printer.lines.add(INDENT + line));
      printer.appendTree(fragment.root(), 2, measured.operatorSuffixes().iterator());
    }
    return printer.lines;
  }

  private List<String> describeDestination(Fragment fragment) {
    return switch (fragment.destination()) {
      case Fragment.ToClient _ ->
          List.of("To client: " + expressions.printAll(fragment.root().outputs()));
      case Fragment.ToDataFiles files -> List.of("To data files of " + files.table().name());
      case Fragment.ToExport _ -> List.of("To exported files");
      case Fragment.ToPositionDeletes positionDeletes ->
          List.of("To deletion vectors of " + positionDeletes.table().name());
      case Fragment.ToUpdates updates ->
          List.of("To deletion vectors and data files of " + updates.files().table().name());
      case Fragment.ToExchanges(var exchanges, var dynamicFilterSources) -> {
        List<String> destinations = mapAll(exchanges, this::describeExchange);
        if (exchanges.isEmpty() && dynamicFilterSources.isEmpty()) {
          destinations.add("To row count");
        }
        dynamicFilterSources.forEach(
            source ->
                destinations.add(
                    "To key set "
                        + source.filterId()
                        + ": "
                        + expressions.printAll(source.keys())));
        yield destinations;
      }
    };
  }

  private String describeExchange(Exchange exchange) {
    return "To exchange "
        + exchange.id()
        + " ["
        + toLowerCase(exchange.kind())
        + formatClause(" by ", expressions.printAll(exchange.keys()))
        + "]"
        + formatClause(": ", expressions.printAll(exchange.columns()))
        + describePredicate(exchange.filter());
  }

  private void appendTree(PlanNode node, int depth, Iterator<String> suffixes) {
    lines.add(
        INDENT.repeat(depth) + describeNode(node) + (suffixes.hasNext() ? suffixes.next() : ""));
    PlanNodes.getChildren(node).forEach(child -> appendTree(child, depth + 1, suffixes));
  }

  private String describeNode(PlanNode node) {
    return switch (node) {
      case Scan scan -> describeScan(scan);
      case ExternalInput input ->
          "ExternalInput "
              + input.sourceName()
              + formatClause(": ", expressions.printAll(input.outputs()));
      case Values values ->
          "Values [rows="
              + values.rows().size()
              + "]"
              + formatClause(": ", expressions.printAll(values.outputs()));
      case Series series ->
          "Series"
              + (series.partitioned() ? " [partitioned]" : "")
              + ": "
              + expressions.print(series.value())
              + " := generate_series("
              + expressions.printAll(List.of(series.start(), series.stop(), series.step()))
              + ")";
      case Filter filter -> "Filter: " + expressions.print(filter.predicate());
      case Project project ->
          "Project" + formatClause(": ", join(project.assignments(), this::describeAssignment));
      case Aggregate aggregate ->
          "Aggregate ["
              + toLowerCase(aggregate.step())
              + "]"
              + formatClause(" by ", expressions.printAll(aggregate.keys()))
              + formatClause(": ", join(aggregate.calls(), this::describeCall));
      case PlanNode.Recursion recursion ->
          "Recursion"
              + (recursion.distinct() ? " [distinct]: " : ": ")
              + expressions.printAll(recursion.outputs());
      case PlanNode.WorkingTable table -> "WorkingTable: " + expressions.printAll(table.outputs());
      case TopKeys top ->
          "TopKeys ["
              + toLowerCase(top.step())
              + "] "
              + top.count()
              + " by "
              + describeSortKey(top.measure())
              + ": "
              + expressions.printAll(top.keys());
      case Expand expand ->
          "Expand [projections="
              + expand.projections().size()
              + "]: "
              + expressions.printAll(expand.outputs());
      case Join join ->
          "Join ["
              + toLowerCase(join.kind())
              + "]"
              + formatClause(" on ", join(join.keys(), this::describeKey))
              + describePredicate(join.condition())
              + (join.mark() == null ? "" : " as " + expressions.print(join.mark()));
      case Sort sort -> "Sort: " + join(sort.keys(), this::describeSortKey);
      case Limit limit ->
          "Limit" + describeBound(" ", limit.count()) + describeBound(" offset ", limit.offset());
      case Window window ->
          (window.rankLimit() > 0 ? "RankFilter" : "Window")
              + formatClause(" partition by ", expressions.printAll(window.partitionKeys()))
              + formatClause(" order by ", join(window.ordering(), this::describeSortKey))
              + ": "
              + (window.rankLimit() > 0
                  ? "rank <= " + window.rankLimit()
                  : join(window.calls(), this::describeWindowCall));
      case UnionAll union -> "UnionAll" + formatClause(": ", expressions.printAll(union.outputs()));
      case Barrier _ -> "Barrier";
      case CteReference reference -> "CteReference " + reference.cteId();
      case ExchangeInput input ->
          "Exchange "
              + input.exchangeId()
              + formatClause(": ", expressions.printAll(input.outputs()));
    };
  }

  private String describeBuckets(PlanNode.@Nullable ScanBuckets buckets) {
    if (buckets == null) {
      return "";
    }
    if (buckets.isSliced()) {
      return buckets.isResidual()
          ? " [files without slices]"
          : " [%d bucket slices of %s]"
              .formatted(buckets.bucketing().bucketCount(), expressions.print(buckets.key()));
    }
    return buckets.isResidual()
        ? " [files without a bucket]"
        : " [%d buckets of %s]"
            .formatted(buckets.bucketing().bucketCount(), expressions.print(buckets.key()));
  }

  private String describeScan(Scan scan) {
    return "Scan "
        + scan.tableName()
        + (scan.version() instanceof ScanVersion.Current ? "" : " [" + scan.version() + "]")
        + (scan.replicated() ? " [replicated]" : "")
        + describeBuckets(scan.buckets())
        + formatClause(": ", expressions.printAll(scan.outputs()))
        + describePredicate(scan.filter())
        + formatClause(
            " with ",
            join(
                scan.dynamicFilters(),
                filter ->
                    "("
                        + expressions.printAll(filter.keys())
                        + ") in key set "
                        + filter.filterId()));
  }

  private String describeAssignment(Assignment assignment) {
    String name = expressions.print(assignment.variable());
    return assignment.expression().equals(assignment.variable())
        ? name
        : name + " := " + expressions.print(assignment.expression());
  }

  private String describeKey(PlanNode.JoinKey key) {
    ComparisonOperator operator =
        key.nullsEqual() ? ComparisonOperator.NOT_DISTINCT : ComparisonOperator.EQUAL;
    return expressions.print(new Expression.Comparison(operator, key.left(), key.right()));
  }

  private String describeCall(AggregateCall call) {
    return expressions.print(call.output())
        + " := "
        + toLowerCase(call.function())
        + "("
        + (call.distinct() ? "DISTINCT " : "")
        + (call.arguments().isEmpty() ? "*" : expressions.printAll(call.arguments()))
        + formatClause(" ORDER BY ", join(call.ordering(), this::describeSortKey))
        + ")"
        + (call.filter() == null ? "" : " FILTER (" + expressions.print(call.filter()) + ")");
  }

  private String describeWindowCall(WindowCall call) {
    return switch (call) {
      case WindowCall.Aggregated aggregated -> describeCall(aggregated.call());
      case WindowCall.Builtin builtin ->
          expressions.print(builtin.output())
              + " := "
              + toLowerCase(builtin.function())
              + "("
              + expressions.printAll(builtin.arguments())
              + ")";
    };
  }

  private String describeSortKey(SortKey key) {
    String nullOrder = key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST";
    return expressions.print(key.variable())
        + (key.descending() ? " DESC" : "")
        + (key.nullsFirst() == key.descending() ? "" : nullOrder);
  }

  private String describeBound(String prefix, Expression bound) {
    return bound instanceof Expression.Constant constant && constant.value().isNull()
        ? ""
        : prefix + expressions.print(bound);
  }

  private String describePredicate(Expression predicate) {
    return predicate.equals(Expression.TRUE) ? "" : " where " + expressions.print(predicate);
  }

  private static <T> String join(List<T> elements, Function<T, String> formatter) {
    return String.join(", ", mapAll(elements, formatter));
  }

  private static String formatClause(String prefix, String text) {
    return text.isEmpty() ? "" : prefix + text;
  }
}
