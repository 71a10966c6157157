package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.concatenate;
import static io.wharf.sql.collection.Lists.mapAll;
import static java.util.Objects.requireNonNull;

import io.wharf.schema.Field;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.CteReference;
import io.wharf.sql.plan.PlanNode.ExternalInput;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.ScanColumn;
import io.wharf.sql.plan.PlanNode.Series;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNode.UnionAll;
import io.wharf.sql.plan.PlanNode.Values;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.VariableAllocator;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.vector.Ordering;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Expresses as columns the order in which a serial engine would produce the rows of a plan: that of
 * VALUES, series, arrays, files, RETURNING, sorts and the branches of UNION ALL.
 */
final class OrderKeys {
  private final Context context;
  private final boolean readsAllRows;

  /**
   * What the derivation needs of the binder or the optimizer.
   *
   * @param sharedOrders by id, the shared plans whose outputs have the keys of an order
   */
  record Context(VariableAllocator variables, Map<Integer, OrderedPlan> sharedOrders) {
    Variable allocate(String name, Type type) {
      return variables.allocate(name, type);
    }

    Variable duplicate(Variable variable) {
      return allocate(variable.name(), variable.type());
    }
  }

  /**
   * @param orderCount the leading keys that state the order. Later ones only tell rows apart
   * @param isUnique whether no two rows agree in all keys
   */
  private record Keyed(PlanNode plan, List<SortKey> keys, int orderCount, boolean isUnique) {
    Keyed withPlan(PlanNode newPlan) {
      return new Keyed(newPlan, keys, orderCount, isUnique);
    }

    /**
     * Returns the order of {@code newPlan}, which has these keys and then those of {@code next}.
     */
    Keyed append(Keyed next, PlanNode newPlan) {
      return new Keyed(
          newPlan,
          concatenate(keys, next.keys),
          next.orderCount > 0 ? keys.size() + next.orderCount : orderCount,
          isUnique && next.isUnique);
    }

    boolean hasOneRow() {
      return isUnique && keys.isEmpty();
    }
  }

  private OrderKeys(Context context, boolean readsAllRows) {
    this.context = context;
    this.readsAllRows = readsAllRows;
  }

  /**
   * Returns {@code node} with its keys as further outputs, or without keys if it has no order.
   *
   * @param readsAllRows whether the consumer reads all rows anyway. If not, files, joins and the
   *     series of a table's rows count as unordered, since sorting would read all of them
   */
  static OrderedPlan derive(PlanNode node, boolean readsAllRows, Context context) {
    Keyed keyed = new OrderKeys(context, readsAllRows).addKeys(node, false);
    return keyed.orderCount == 0
        ? new OrderedPlan(node, List.of())
        : new OrderedPlan(keyed.plan, keyed.keys.subList(0, keyed.orderCount));
  }

  /** With {@code needsUnique}, unordered rows get keys that tell them apart, where any exist. */
  private Keyed addKeys(PlanNode node, boolean needsUnique) {
    boolean identifiesRows = needsUnique && readsAllRows;
    return switch (node) {
      case Values values -> numberValues(values);
      case Series series -> addSeriesKeys(series);
      case UnionAll union -> addBranchKeys(union, needsUnique);
      case PlanNode.Expand expand -> addExpandKeys(expand);
      case Join join -> addJoinKeys(join, needsUnique);
      case Sort sort -> {
        Keyed input = needsUnique ? addKeys(sort.input(), true) : createUnordered(sort.input());
        yield new Keyed(
            new Sort(input.plan, sort.keys()),
            concatenate(sort.keys(), input.keys),
            sort.keys().size(),
            input.isUnique);
      }
      case Project project -> {
        Keyed input = addKeys(project.input(), needsUnique);
        yield input.withPlan(
            new Project(
                input.plan,
                concatenate(
                    project.assignments(),
                    Plans.passThrough(listMissingKeys(project, input.keys)))));
      }
      case PlanNode.Filter _, PlanNode.Barrier _, PlanNode.Limit _ -> keepKeys(node, needsUnique);
      case PlanNode.Window window -> {
        Keyed kept = keepKeys(window, needsUnique);
        if (window.ordering().isEmpty()) {
          yield orderTies(kept);
        }
        yield identifiesRows
            ? new Keyed(kept.plan, kept.keys, 0, kept.isUnique)
            : createUnordered(node);
      }
      case PlanNode.Aggregate aggregate when aggregate.keys().isEmpty() || identifiesRows ->
          new Keyed(node, toSortKeys(aggregate.keys()), 0, true);
      case Scan scan when identifiesRows -> addRowAddress(scan);
      case ExternalInput input
          when input.isReturning() || (input.isFileFunction() && readsAllRows) ->
          addSourcePosition(input);
      case CteReference reference
          when readsAllRows && context.sharedOrders().containsKey(reference.cteId()) ->
          readSharedKeys(reference);
      case Scan _,
          ExternalInput _,
          CteReference _,
          PlanNode.Aggregate _,
          PlanNode.TopKeys _,
          PlanNode.Recursion _,
          PlanNode.WorkingTable _,
          PlanNode.ExchangeInput _ ->
          createUnordered(node);
    };
  }

  /** Orders the ties of a window's input as the window saw them, since its results depend on it. */
  private Keyed orderTies(Keyed input) {
    if (input.orderCount == 0 || (input.isUnique && input.orderCount == input.keys.size())) {
      return input;
    }
    PlanNode.Window window = (PlanNode.Window) input.plan;
    Variable number = context.allocate("row_number", Type.BIGINT);
    List<SortKey> keys = new ArrayList<>(input.keys);
    keys.add(input.orderCount, new SortKey(number, false, false));
    return new Keyed(
        new PlanNode.Window(
            window.input(),
            window.partitionKeys(),
            window.ordering(),
            window.tieBreakers(),
            concatenate(window.calls(), List.of(Plans.createRowNumber(number))),
            window.rankLimit()),
        keys,
        input.orderCount + 1,
        input.isUnique);
  }

  private Keyed readSharedKeys(CteReference reference) {
    OrderedPlan shared = requireNonNull(context.sharedOrders().get(reference.cteId()));
    List<SortKey> keys =
        mapAll(
            shared.keys(),
            key ->
                new SortKey(
                    reference.outputs().get(shared.plan().outputs().indexOf(key.variable())),
                    key.descending(),
                    key.nullsFirst()));
    return new Keyed(reference, keys, keys.size(), false);
  }

  private Keyed keepKeys(PlanNode node, boolean needsUnique) {
    Keyed input = addKeys(PlanNodes.getChildren(node).getFirst(), needsUnique);
    return input.withPlan(PlanNodes.mapChildren(node, _ -> input.plan));
  }

  private Keyed numberValues(Values values) {
    if (values.rows().size() <= 1) {
      return new Keyed(values, List.of(), 0, true);
    }
    List<Variable> ordinal = List.of(context.allocate("ordinal", Type.BIGINT));
    List<List<Expression>> rows = new ArrayList<>(values.rows().size());
    for (List<Expression> row : values.rows()) {
      rows.add(concatenate(row, List.of(createOrdinal(rows.size()))));
    }
    return createOrdered(new Values(rows, concatenate(values.outputs(), ordinal)), ordinal);
  }

  /** Without unique keys of the input, sorting by the values would interleave its rows' series. */
  private Keyed addSeriesKeys(Series series) {
    Keyed rows = addKeys(series.input(), true);
    Keyed numbered =
        rows.isUnique || rows.orderCount == 0 ? rows : numberDuplicates(rows, List.of());
    Keyed input = numbered.withPlan(PlanNodes.mapChildren(series, _ -> numbered.plan));
    if (!input.isUnique) {
      return input;
    }
    int stepSign = computeStepSign(series);
    if (stepSign != 0) {
      SortKey key = new SortKey(series.value(), stepSign < 0, false);
      return input.append(new Keyed(input.plan, List.of(key), 1, true), input.plan);
    }
    Variable ascending = context.duplicate(series.value());
    PlanNode plan =
        Plans.appendColumns(
            input.plan, List.of(new Assignment(ascending, series.createAscendingValue())));
    List<SortKey> keys =
        List.of(new SortKey(ascending, false, false), new SortKey(series.value(), true, false));
    return input.append(new Keyed(plan, keys, keys.size(), true), plan);
  }

  /** Returns 0 unless the step is a constant that is known to be positive or negative. */
  private static int computeStepSign(Series series) {
    Expression expression =
        series.input() instanceof Project project
            ? Plans.indexByVariable(project.assignments()).get(series.step())
            : null;
    // The conversion of a number to the series' type keeps its sign.
    if (expression instanceof Expression.Cast cast && cast.type().kind() == TypeKind.DECIMAL) {
      expression = cast.operand();
    }
    if (!(expression instanceof Constant(Type type, Value step))) {
      return 0;
    }
    return switch (step) {
      case Value.LongValue(long value) -> Long.signum(value);
      case Value.Int128Value(long high, long low) ->
          Integer.signum(Ordering.compareInt128(type.kind(), high, low, 0, 0));
      case Value.NullValue _, Value.DoubleValue _, Value.BytesValue _ -> 0;
    };
  }

  /** Each copy of a row gets that row's keys, so every grouping set has the input's order. */
  private Keyed addExpandKeys(PlanNode.Expand expand) {
    Keyed input = addKeys(expand.input(), false);
    if (input.orderCount == 0) {
      return createUnordered(expand);
    }
    List<Expression> sources = mapAll(input.keys, SortKey::variable);
    List<SortKey> keys =
        mapAll(
            input.keys,
            key ->
                new SortKey(context.duplicate(key.variable()), key.descending(), key.nullsFirst()));
    return new Keyed(
        new PlanNode.Expand(
            input.plan,
            mapAll(expand.projections(), row -> concatenate(row, sources)),
            concatenate(expand.outputs(), mapAll(keys, SortKey::variable))),
        keys,
        input.orderCount,
        false);
  }

  /** The keys are the branch's index, and then columns that the branches' own keys share. */
  private Keyed addBranchKeys(UnionAll union, boolean needsUnique) {
    List<Keyed> branches = mapAll(union.inputs(), input -> addKeys(input, needsUnique));
    List<SortKey> keys =
        new ArrayList<>(toSortKeys(List.of(context.allocate("branch", Type.BIGINT))));
    List<List<Integer>> keyIndexes = mapAll(branches, branch -> assignColumns(branch.keys, keys));
    List<Variable> outputs = concatenate(union.outputs(), mapAll(keys, SortKey::variable));
    List<PlanNode> inputs = new ArrayList<>();
    int orderCount = 1;
    for (Keyed branch : branches) {
      List<Integer> indexes = keyIndexes.get(inputs.size());
      List<Expression> row = new ArrayList<>(union.inputs().get(inputs.size()).outputs());
      row.add(createOrdinal(inputs.size()));
      for (int index = 1; index < keys.size(); index++) {
        row.add(
            indexes.contains(index)
                ? branch.keys.get(indexes.indexOf(index)).variable()
                : new Constant(keys.get(index).variable().type(), Value.NULL));
      }
      if (branch.orderCount > 0) {
        orderCount = Math.max(orderCount, indexes.get(branch.orderCount - 1) + 1);
      }
      inputs.add(
          new Project(branch.plan, Plans.assignAll(mapAll(outputs, context::duplicate), row)));
    }
    return new Keyed(
        new UnionAll(inputs, outputs),
        keys,
        orderCount,
        branches.stream().allMatch(Keyed::isUnique));
  }

  /**
   * Returns ascending indexes of {@code unionKeys} for {@code keys}, and adds those that it lacks.
   */
  private List<Integer> assignColumns(List<SortKey> keys, List<SortKey> unionKeys) {
    List<Integer> indexes = new ArrayList<>();
    int index = 1;
    for (SortKey key : keys) {
      while (index < unionKeys.size() && !sortAlike(unionKeys.get(index), key)) {
        index++;
      }
      if (index == unionKeys.size()) {
        unionKeys.add(
            new SortKey(context.duplicate(key.variable()), key.descending(), key.nullsFirst()));
      }
      indexes.add(index++);
    }
    return indexes;
  }

  private static boolean sortAlike(SortKey first, SortKey second) {
    return first.variable().type().equals(second.variable().type())
        && first.descending() == second.descending()
        && first.nullsFirst() == second.nullsFirst();
  }

  /** The order is that of a nested loop, whose outer input is the preserved or the left one. */
  private Keyed addJoinKeys(Join join, boolean needsUnique) {
    return switch (join.kind()) {
      case INNER, LEFT, FULL -> addLoopKeys(join, needsUnique);
      case RIGHT -> addLoopKeys(Plans.commute(join), needsUnique);
      case SEMI, ANTI, SINGLE, MARK -> {
        Keyed left = addKeys(join.left(), needsUnique);
        yield left.withPlan(replaceInputs(join, left.plan, join.right(), left.keys));
      }
      case RIGHT_SEMI, RIGHT_ANTI -> createUnordered(join);
    };
  }

  private Keyed addLoopKeys(Join join, boolean needsUnique) {
    List<Variable> correlated = DependentJoin.findCorrelatedVariables(join.left(), join.right());
    boolean isLateral = !correlated.isEmpty();
    Keyed right = addKeys(join.right(), needsUnique);
    Keyed left = addKeys(join.left(), needsUnique || (isLateral && right.orderCount > 0));
    if (!isLateral && !readsAllRows && !left.hasOneRow() && !right.hasOneRow()) {
      return createUnordered(join);
    }
    if (isLateral && !left.isUnique) {
      if (right.orderCount > 0 && (readsAllRows || left.orderCount > 0)) {
        left = numberDuplicates(left, correlated);
      } else {
        right = createUnordered(join.right());
      }
    }
    return left.append(
        right, replaceInputs(join, left.plan, right.plan, concatenate(left.keys, right.keys)));
  }

  /**
   * Makes the keys unique: they get {@code columns}, and a number for the rows that agree in those.
   */
  private Keyed numberDuplicates(Keyed input, List<Variable> columns) {
    Variable number = context.allocate("row_number", Type.BIGINT);
    return new Keyed(
        Plans.numberRows(input.plan, columns, List.of(), number),
        concatenate(input.keys, toSortKeys(concatenate(columns, List.of(number)))),
        input.orderCount,
        true);
  }

  private static Join replaceInputs(Join join, PlanNode left, PlanNode right, List<SortKey> keys) {
    return join.withInputs(left, right)
        .withOutputs(concatenate(join.outputs(), listMissingKeys(join, keys)));
  }

  private Keyed addRowAddress(Scan scan) {
    List<ScanColumn> columns = new ArrayList<>(scan.columns());
    List<Variable> address = new ArrayList<>();
    for (Field field : List.of(Field.FILE_ID, Field.POSITION)) {
      if (columns.stream().noneMatch(column -> column.field().id() == field.id())) {
        columns.add(new ScanColumn(context.allocate(field.name(), field.type()), field));
      }
      columns.stream()
          .filter(column -> column.field().id() == field.id())
          .forEach(column -> address.add(column.variable()));
    }
    List<SortKey> keys = toSortKeys(address);
    return new Keyed(
        scan.withColumns(columns, concatenate(scan.outputs(), listMissingKeys(scan, keys))),
        keys,
        0,
        true);
  }

  private Keyed addSourcePosition(ExternalInput input) {
    List<Integer> indexes = ExternalInput.POSITION_INDEXES;
    ExternalInput positioned =
        input.columnIndexes().containsAll(indexes)
            ? input
            : new ExternalInput(
                input.sourceName(),
                concatenate(input.columnIndexes(), indexes),
                input.distributed(),
                input.estimatedRowCount(),
                concatenate(
                    input.outputs(),
                    mapAll(indexes, _ -> context.allocate("position", Type.BIGINT))));
    return createOrdered(
        positioned,
        mapAll(
            indexes, index -> positioned.outputs().get(positioned.columnIndexes().indexOf(index))));
  }

  private static List<Variable> listMissingKeys(PlanNode node, List<SortKey> keys) {
    List<Variable> outputs = node.outputs();
    return keys.stream()
        .map(SortKey::variable)
        .filter(key -> !outputs.contains(key))
        .distinct()
        .toList();
  }

  private static Keyed createOrdered(PlanNode plan, List<Variable> columns) {
    return new Keyed(plan, toSortKeys(columns), columns.size(), true);
  }

  private static Keyed createUnordered(PlanNode plan) {
    return new Keyed(plan, List.of(), 0, false);
  }

  private static List<SortKey> toSortKeys(List<Variable> columns) {
    return mapAll(columns, column -> new SortKey(column, false, false));
  }

  private static Expression createOrdinal(int index) {
    return new Constant(Type.BIGINT, Value.of(index));
  }
}
