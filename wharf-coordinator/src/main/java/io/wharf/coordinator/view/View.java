package io.wharf.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.wharf.exec.aggregate.GroupedAggregator;
import io.wharf.exec.result.GroupStates;
import io.wharf.protocol.view.ViewMessages;
import io.wharf.protocol.view.ViewShape;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.Role;
import io.wharf.text.DateOrder;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One coordinator's segments of a {@link ViewShape}. Thread-safe. */
final class View {
  final ViewShape shape;

  /** Identifies the shape and its partitioning among coordinators and in the store. */
  final String digest;

  /** Describes the states: the keys, the calls, and last the row count. */
  final PlanNode.Aggregate states;

  /** Whether every removal can be subtracted. */
  final boolean isInvertible;

  final ViewDemand demand;
  final LongAdder hitCount = new LongAdder();

  /** By partition values. Only the {@link ViewRegistry} adds segments and changes. */
  final ConcurrentMap<List<Value>, Segment> segments = new ConcurrentHashMap<>();

  /** The materialized views that declare this one. It is automatic if there is none. */
  volatile List<String> names = List.of();

  /** The role whose limits apply to the view's plans; null if it is automatic. */
  volatile @Nullable Role owner;

  /** Counts the changes of joined tables, each of which invalidates all states. */
  volatile int epoch;

  /** Why the last scan failed, or null. */
  volatile @Nullable String failure;

  /** The sequence up to which this coordinator has stored the changes, if it stores the view. */
  volatile long storedSequence = Long.MAX_VALUE;

  /** The size of the largest base that was found in this epoch, even if it was evicted since. */
  volatile long maxBaseBytes;

  volatile boolean isClosed;

  View(ViewShape shape, String digest, long nowNanos) {
    this.shape = shape;
    this.digest = digest;
    this.states =
        GroupStates.extendAggregate(ShapePlanner.describeStates(shape.keys(), shape.calls()));
    this.isInvertible = new GroupedAggregator(states).isInvertible();
    this.demand = new ViewDemand(nowNanos);
  }

  /** A view that is added again is another one, although it has the same digest. */
  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }

  /** The hash is reproducible, so that a simulation can be replayed. */
  @Override
  public int hashCode() {
    return digest.hashCode();
  }

  boolean isDeclared() {
    return !names.isEmpty();
  }

  /** Returns whether the definition has constants of a query, which may be erased values. */
  boolean hasQueryLiterals() {
    return !isDeclared() && shape.listExpressions().stream().anyMatch(View::hasLiteral);
  }

  /**
   * Returns whether rows of the bases have every constant of the definition in a column. Once the
   * bases have no erased row, those constants are no erased values.
   */
  boolean hasOnlyLiveLiterals() {
    List<Expression> expressions = new ArrayList<>(shape.listExpressions());
    // The same comparison may also be a key or an argument, and then has the same constant.
    expressions.removeAll(
        shape.conjuncts().stream()
            .filter(
                conjunct ->
                    conjunct
                            instanceof
                            Expression.Comparison(var operator, Variable _, Expression.Constant _)
                        && operator == ComparisonOperator.EQUAL)
            .toList());
    return expressions.stream().noneMatch(View::hasLiteral)
        && summarizeBases(GroupStates::rowCount).getSum() > 0;
  }

  /** Truth values do not count, nor do 0 and 1 as the results of a CASE, which stand for them. */
  private static boolean hasLiteral(Expression expression) {
    if (expression instanceof Expression.Constant constant) {
      return constant.type().kind() != TypeKind.BOOLEAN && !constant.value().isNull();
    }
    if (expression instanceof Expression.Case choice) {
      return choice.branches().stream()
              .anyMatch(
                  branch -> hasLiteral(branch.condition()) || hasLiteralResult(branch.result()))
          || hasLiteralResult(choice.otherwise());
    }
    return Expressions.getChildren(expression).stream().anyMatch(View::hasLiteral);
  }

  private static boolean hasLiteralResult(Expression result) {
    return !(result instanceof Expression.Constant constant
            && List.of(Value.of(0L), Value.of(1L)).contains(constant.value()))
        && hasLiteral(result);
  }

  String getName() {
    List<String> declared = names;
    return declared.isEmpty() ? "automatic_" + digest.substring(0, 8) : declared.getFirst();
  }

  /** A view's plan does not read the time. */
  EvaluationContext getEvaluationContext() {
    EvaluationContext.Conventions conventions = shape.conventions();
    return conventions == null
        ? new EvaluationContext(ZoneOffset.UTC, DateOrder.MDY, 0)
        : new EvaluationContext(conventions.timeZone(), conventions.dateOrder(), 0);
  }

  /** Returns the stamps of the aggregated table, and then of the joined ones. */
  List<ViewMessages.TableStamp> listStamps(Snapshot snapshot) {
    return Lists.mapAll(
        shape.listTables(),
        table -> {
          TableState state = snapshot.findTable(table.id());
          return state == null
              ? new ViewMessages.TableStamp(-1, -1)
              : new ViewMessages.TableStamp(state.getNextRowId(), state.getLiveRowCount());
        });
  }

  List<ViewMessages.TableStamp> listJoinedStamps(Snapshot snapshot) {
    return listStamps(snapshot).stream().skip(1).toList();
  }

  LongSummaryStatistics summarizeBases(ToLongFunction<GroupStates> figure) {
    return segments.values().stream()
        .map(Segment::findBase)
        .filter(Objects::nonNull)
        .mapToLong(figure)
        .summaryStatistics();
  }

  List<BaseIndex> listIndexes() {
    return segments.values().stream().map(Segment::index).filter(Objects::nonNull).toList();
  }

  long getRetainedBytes() {
    return segments.values().stream().mapToLong(Segment::getRetainedBytes).sum();
  }

  /** Returns the states of a partition in the snapshot {@code sequence}, or null. */
  @Nullable GroupStates findStates(
      Segment segment, long sequence, Consumer<Segment.Change> waiter) {
    List<StateDelta> parts = segment.listParts(sequence, waiter);
    return parts == null ? null : StateDelta.sum(states, parts);
  }

  /** Moves the base of {@code segment} to {@code sequence}, or removes the segment if it cannot. */
  @SuppressWarnings("ReferenceEquality") // Another instance is another computation.
  void foldChanges(List<Value> partition, Segment segment, long sequence) {
    GroupStates base = findStates(segment, sequence, _ -> {});
    BaseIndex index = base == null ? null : requireNonNull(segment.index()).createSuccessor(base);
    segments.computeIfPresent(
        partition,
        (_, current) -> {
          if (current.index() != segment.index() || current.sequence() != segment.sequence()) {
            return current;
          }
          return index == null
              ? null
              : new Segment(
                  sequence,
                  index,
                  current.changes().stream()
                      .filter(change -> change.sequence() > sequence)
                      .toList());
        });
  }
}
