package io.wharf.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.exec.result.GroupStates;
import io.wharf.protocol.view.ViewShape;
import io.wharf.schema.Field;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.LogicalStatement.Modification;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.RowOperation;
import io.wharf.sql.plan.Variable;
import io.wharf.table.Snapshot;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The plan of a long write that also aggregates the old rows for each view, so that no scan has to
 * find them in their files again.
 *
 * <p>Invariant: the rows whose operation is UPDATE or DELETE are exactly those that the write
 * removes, because it fails if one occurs twice.
 */
public final class RemovalCapture {
  /** The states of a view's removed rows by partition, which are empty after a failure. */
  record Removal(int epoch, CompletableFuture<Optional<Map<List<Value>, GroupStates>>> states) {}

  private record CapturedView(View view, int epoch, ShapePlanner.Tagged plan, int fragmentId) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(RemovalCapture.class);

  private final TrackedTable table;

  /** The joined tables in it are those of each view's epoch. */
  private final Snapshot snapshot;

  private final List<Fragment> fragments;
  private final List<CapturedView> views = new ArrayList<>();
  private final int firstScanId;
  private int nextScanId;
  private int nextId;

  private RemovalCapture(TrackedTable table, Snapshot snapshot, List<Fragment> original) {
    this.table = table;
    this.snapshot = snapshot;
    fragments = new ArrayList<>(original);
    firstScanId =
        1
            + original.stream()
                .flatMap(
                    fragment -> PlanNodes.collect(fragment.root(), PlanNode.Scan.class).stream())
                .mapToInt(PlanNode.Scan::scanId)
                .max()
                .orElse(0);
    nextScanId = firstScanId;
    nextId =
        1
            + Math.max(
                original.stream().mapToInt(Fragment::id).max().orElse(0),
                original.stream()
                    .flatMap(fragment -> listExchanges(fragment).stream())
                    .mapToInt(Exchange::id)
                    .max()
                    .orElse(0));
  }

  /**
   * Returns {@code modification} with the old values that views read, or null if they read none.
   */
  static @Nullable Modification addOldValues(Modification modification, TrackedTable table) {
    Map<Field, Variable> columns = findTargetColumns(modification);
    List<Variable> oldValues =
        table.views.stream()
            .filter(view -> !view.segments.isEmpty())
            .flatMap(view -> ShapePlanner.listInputFields(view.shape, table).stream())
            .flatMap(field -> Stream.ofNullable(columns.get(field)))
            .distinct()
            .toList();
    return oldValues.isEmpty() ? null : modification.withOldValues(oldValues);
  }

  /**
   * Returns null unless {@code original} has the old values of some view. The registry must record
   * no entry after {@code snapshot} meanwhile.
   *
   * @param conventions those of the write's session
   */
  static @Nullable RemovalCapture tryCreate(
      Modification modification,
      List<Fragment> original,
      TrackedTable table,
      Snapshot snapshot,
      EvaluationContext.Conventions conventions) {
    int producerIndex = findProducer(original);
    if (producerIndex < 0) {
      return null;
    }
    Map<Field, Variable> columns = findTargetColumns(modification);
    columns.values().retainAll(original.get(producerIndex).root().outputs());
    RemovalCapture capture = new RemovalCapture(table, snapshot, original);
    for (View view : table.views) {
      List<Field> fields = ShapePlanner.listInputFields(view.shape, table);
      if (!view.segments.isEmpty()
          && !fields.isEmpty()
          && columns.keySet().containsAll(fields)
          && (view.shape.conventions() == null || view.shape.conventions().equals(conventions))) {
        capture.views.add(
            capture.addView(view, producerIndex, modification.operation(), fields, columns));
      }
    }
    return capture.views.isEmpty() ? null : capture;
  }

  public List<Fragment> getFragments() {
    return fragments;
  }

  /** Returns {@code inputs} with the files of the views' joined tables. */
  public PlanInputs extendInputs(PlanInputs inputs) {
    return PlanInputs.ofFiles(
        (scan, keySets) ->
            scan.scanId() >= firstScanId
                ? StateRunner.listJoinedFiles(snapshot, scan)
                : inputs.fileLister().apply(scan, keySets),
        inputs.localInputs(),
        inputs.fileImports());
  }

  /** Starts to read a finished run of {@link #getFragments}, which must stay open meanwhile. */
  Map<View, Removal> readRemovals(Execution execution, ViewRuntime runtime, long maxBytes) {
    Map<View, Removal> removals = new HashMap<>();
    for (CapturedView captured : views) {
      removals.put(
          captured.view,
          new Removal(
              captured.epoch,
              runtime.supplyAsync(() -> readStates(captured, execution, maxBytes))));
    }
    return removals;
  }

  private static Optional<Map<List<Value>, GroupStates>> readStates(
      CapturedView captured, Execution execution, long maxBytes) {
    try {
      return Optional.of(
          StateRunner.collectStates(
              captured.view,
              captured.plan,
              sink -> PlanRunner.readResults(execution.openCursor(captured.fragmentId), sink),
              maxBytes));
    } catch (RuntimeException e) {
      ViewRuntime.logFailure(LOGGER, "read the removed groups", captured.view, e);
      return Optional.empty();
    }
  }

  /** Returns no column if the statement removes no row, or returns rows itself. */
  private static Map<Field, Variable> findTargetColumns(Modification modification) {
    Map<Field, Variable> columns = new HashMap<>();
    if (modification.positionDeletes() != null
        && modification.returning().isEmpty()
        && modification.root() instanceof PlanNode.Project root) {
      int scanId = modification.positionDeletes().targetScanId();
      PlanNodes.collect(root, PlanNode.Scan.class).stream()
          .filter(scan -> scan.scanId() == scanId)
          .forEach(
              scan ->
                  scan.columns().forEach(column -> columns.put(column.field(), column.variable())));
      columns.values().retainAll(root.input().outputs());
    }
    return columns;
  }

  /** Returns the index of the fragment that sends the changed rows to their writers, or -1. */
  private static int findProducer(List<Fragment> fragments) {
    for (Fragment fragment : fragments) {
      if (fragment.destination() instanceof Fragment.ToPositionDeletes
          && fragment.root() instanceof PlanNode.ExchangeInput input) {
        return IntStream.range(0, fragments.size())
            .filter(
                index ->
                    listExchanges(fragments.get(index)).stream()
                        .anyMatch(exchange -> exchange.id() == input.exchangeId()))
            .findFirst()
            .orElseThrow();
      }
    }
    return -1;
  }

  private static List<Exchange> listExchanges(Fragment fragment) {
    return fragment.destination() instanceof Fragment.ToExchanges destination
        ? destination.exchanges()
        : List.of();
  }

  private CapturedView addView(
      View view,
      int producerIndex,
      Variable operation,
      List<Field> fields,
      Map<Field, Variable> columns) {
    List<Variable> oldValues = Lists.mapAll(fields, field -> requireNonNull(columns.get(field)));
    Expression removesRow =
        new Expression.InList(
            operation,
            Lists.mapAll(
                List.of(RowOperation.UPDATE, RowOperation.DELETE),
                kind -> new Expression.Constant(operation.type(), Value.of(kind.getCode()))));
    Exchange rows =
        new Exchange(nextId++, Exchange.Kind.ARBITRARY, removesRow, oldValues, List.of());
    Fragment producer = fragments.get(producerIndex);
    Fragment.ToExchanges destination = (Fragment.ToExchanges) producer.destination();
    fragments.set(
        producerIndex,
        new Fragment(
            producer.id(),
            producer.root(),
            producer.distribution(),
            new Fragment.ToExchanges(
                Lists.concatenate(destination.exchanges(), List.of(rows)),
                destination.dynamicFilterSources())));
    ShapePlanner.Tagged plan =
        ShapePlanner.planRows(
            view.shape,
            table,
            new PlanNode.Project(
                new PlanNode.ExchangeInput(rows.id(), oldValues),
                Plans.assignAll(
                    Lists.mapAll(fields, field -> ViewShape.createColumn(0, field)), oldValues)),
            nextScanId);
    nextScanId += 1 + view.shape.joins().size();
    PlanNode.Aggregate partial = plan.root();
    PlanNode states = partial;
    if (!partial.keys().isEmpty()) {
      Exchange groups =
          new Exchange(
              nextId++, Exchange.Kind.HASH, Expression.TRUE, partial.outputs(), partial.keys());
      fragments.add(
          new Fragment(
              nextId++,
              partial,
              Fragment.Distribution.EXCHANGE,
              new Fragment.ToExchanges(List.of(groups), List.of())));
      states = partial.toIntermediate(new PlanNode.ExchangeInput(groups.id(), partial.outputs()));
    }
    fragments.add(
        new Fragment(nextId++, states, Fragment.Distribution.EXCHANGE, new Fragment.ToClient()));
    return new CapturedView(view, view.epoch, plan, fragments.getLast().id());
  }
}
