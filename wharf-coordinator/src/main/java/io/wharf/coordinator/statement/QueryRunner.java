package io.wharf.coordinator.statement;

import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.settings.Setting;
import io.wharf.coordinator.view.CanonicalStatistics;
import io.wharf.coordinator.view.MaterializedViews;
import io.wharf.coordinator.view.PlanRunner;
import io.wharf.coordinator.view.RewrittenQuery;
import io.wharf.coordinator.view.ViewStatement;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.copy.CopyOptions;
import io.wharf.exec.copy.CopyWriter;
import io.wharf.memory.MemoryPool;
import io.wharf.memory.MemoryReservation;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.explain.PlanPrinter;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.storage.ExportFiles;
import io.wharf.table.commit.Transaction;
import io.wharf.type.Value;
import io.wharf.vector.BatchSink;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs the statements that only read: SELECT, COPY TO and calls of set_config. Thread-safe. */
public final class QueryRunner {
  /** A running query, and the figures of its fragments for EXPLAIN ANALYZE. */
  record StartedQuery(
      DistributedPlan plan,
      Execution execution,
      Function<Fragment, PlanPrinter.RuntimeStatistics> figures) {}

  private record MatchedPlan(DistributedPlan plan, RewrittenQuery query) {}

  private final StatementExecutor executor;
  private final MaterializedViews views;
  private final ExportFiles exportFiles;
  private final MemoryPool memory;
  private final CoordinatorScans coordinatorScans;
  private final JoinHistory joinHistory = new JoinHistory();

  public QueryRunner(
      StatementExecutor executor,
      MaterializedViews views,
      ExportFiles exportFiles,
      MemoryPool memory) {
    this.executor = executor;
    this.coordinatorScans = new CoordinatorScans(executor);
    this.views = views;
    this.exportFiles = exportFiles;
    this.memory = memory;
  }

  /** Returns a plan that is valid only on the snapshot of {@code scope}. */
  private DistributedPlan planQuery(StatementScope scope, BoundStatement.Select select) {
    DistributedPlan plan = planQuery(scope, select.query(), /* allowsSlices= */ true);
    if (!mayUseViews(scope) || !mayLoseViewToSlices(plan)) {
      return plan;
    }
    DistributedPlan unsliced = planQuery(scope, select.query(), /* allowsSlices= */ false);
    return matchViews(scope, unsliced).query().usesView() ? unsliced : plan;
  }

  private DistributedPlan planQuery(
      StatementScope scope, LogicalStatement.Query query, boolean allowsSlices) {
    return scope.plan(
        query, new QueryStatistics(scope, executor, coordinatorScans, joinHistory, allowsSlices));
  }

  /** No view matches a scan of slices. {@link #tryCanonicalPlan} covers a query's only scan. */
  private boolean mayLoseViewToSlices(DistributedPlan plan) {
    List<PlanNode.Scan> scans =
        plan.fragments().stream()
            .flatMap(fragment -> PlanNodes.collect(fragment.root(), PlanNode.Scan.class).stream())
            .filter(scan -> !scan.isSliceResidual())
            .toList();
    return scans.size() > 1
        && scans.stream()
            .anyMatch(scan -> scan.readsSlices() && views.hasDeclaredView(scan.tableId()));
  }

  Results runSelect(StatementScope scope, BoundStatement.Select select) {
    DistributedPlan plan = planQuery(scope, select);
    CursorErasures erasures = new CursorErasures(executor, scope, select.query().root(), plan);
    Execution execution = startQuery(scope, select.query(), plan).execution();
    return Results.ofCursor(
            select.resultColumns(),
            execution,
            executor.openSpoolingCursor(scope, execution),
            rowCount -> "SELECT " + rowCount)
        .withErasures(erasures);
  }

  StartedQuery startQuery(StatementScope scope, BoundStatement.Select select) {
    return startQuery(scope, select.query(), planQuery(scope, select));
  }

  /** A transaction that pins its snapshot has its queries validated too, if it goes on to write. */
  private StartedQuery startQuery(
      StatementScope scope, LogicalStatement.Query query, DistributedPlan plan) {
    Transaction transaction = scope.transactions().getTransaction();
    if (transaction.pinsSnapshot()) {
      transaction.record(executor.describeReads(scope, plan, null), List.of());
    }
    if (!mayUseViews(scope)) {
      Execution execution = executor.executeQuery(scope, plan);
      return new StartedQuery(plan, execution, execution::describeRun);
    }
    MatchedPlan own = matchViews(scope, plan);
    MatchedPlan canonical = own.query().usesView() ? null : tryCanonicalPlan(scope, query);
    boolean isCanonical =
        canonical != null && canonical.query().usesOnlyViews() && canonical.query().readViews();
    if (canonical != null && !isCanonical) {
      canonical.query().releaseViews();
    }
    MatchedPlan chosen = canonical != null && isCanonical ? canonical : own;
    if (!isCanonical) {
      boolean _ = own.query().readViews();
    }
    Execution execution =
        chosen.query().execute((fragments, inputs) -> executor.execute(scope, fragments, inputs));
    return new StartedQuery(
        chosen.plan(), execution, fragment -> chosen.query().describeRun(execution, fragment));
  }

  /** Returns the lines of EXPLAIN, without reading a view. */
  List<String> explainQuery(StatementScope scope, BoundStatement.Select select) {
    LogicalStatement.Query query = select.query();
    DistributedPlan plan = planQuery(scope, select);
    if (!mayUseViews(scope)) {
      return PlanPrinter.print(plan);
    }
    MatchedPlan own = matchViews(scope, plan);
    MatchedPlan canonical = own.query().usesView() ? null : tryCanonicalPlan(scope, query);
    MatchedPlan chosen = canonical != null && canonical.query().usesOnlyViews() ? canonical : own;
    return Lists.concatenate(
        PlanPrinter.print(chosen.plan()),
        chosen.query().describePlan(scope.binding().getAccessPolicy()::canSelectAll));
  }

  /** An incremental view is always current, so a REFRESH only waits until it needs no scan. */
  Results runRefresh(StatementScope scope, BoundStatement.RefreshView refresh) {
    String commandTag = "REFRESH MATERIALIZED VIEW";
    MaterializedViews.Status status = views.awaitCoverage(refresh.view(), scope.cancellation());
    // A view is built from all rows, so its failure may come from one that the role cannot see.
    if (status.failure() != null
        && scope.binding().getAccessPolicy().canSelectAll(status.tableIds())) {
      scope
          .binding()
          .sendNotice(
              "materialized view \"%s\" is computed from its tables where it is not stored: %s"
                  .formatted(refresh.view().name(), status.failure()));
    }
    scope.transactions().completeNoOperation(commandTag);
    return Results.ofTag(commandTag);
  }

  private static boolean mayUseViews(StatementScope scope) {
    return !scope.transactions().getTransaction().hasChanges()
        && scope.transactions().getSettings().isOn(Setting.RESULT_CACHE);
  }

  private MatchedPlan matchViews(StatementScope scope, DistributedPlan plan) {
    return new MatchedPlan(
        plan,
        views.matchQuery(
            plan.fragments(),
            new ViewStatement(
                scope.catalog().getSnapshot(),
                scope.transactions().getEvaluationContext(),
                executor.createInputs(scope),
                PlanRunner.of(
                    (fragments, inputs) -> coordinatorScans.execute(scope, fragments, inputs)),
                scope.cancellation())));
  }

  /**
   * The optimizer may divide an aggregation in ways that no view matches. So if its table has a
   * declared view, this plans it again as the view was planned.
   */
  private @Nullable MatchedPlan tryCanonicalPlan(
      StatementScope scope, LogicalStatement.Query query) {
    if (!PlanNodes.containsMatch(
        query.root(),
        node ->
            node instanceof PlanNode.Aggregate
                && PlanNodes.containsMatch(
                    node,
                    leaf ->
                        leaf instanceof PlanNode.Scan scan
                            && views.hasDeclaredView(scan.tableId())))) {
      return null;
    }
    CanonicalStatistics statistics =
        CanonicalStatistics.tryCreate(query.root(), scope.catalog().getSnapshot());
    return statistics == null ? null : matchViews(scope, scope.plan(query, statistics));
  }

  Results runCopyTo(StatementScope scope, BoundStatement.CopyTo copy) {
    if (copy.location() == null && CopyOptions.isBinaryFormat(copy.options())) {
      return runBinaryCopyTo(scope, copy.select());
    }
    CopyOptions options = CopyOptions.parse(copy.options());
    String root =
        copy.location() == null
            ? null
            : scope
                .catalog()
                .getLocations()
                .requireWritable(scope.binding().getAccessPolicy(), copy.location());
    if (copy.location() != null && copy.location().endsWith("/")) {
      return new DirectoryExport(executor, exportFiles).run(scope, copy, copy.location(), root);
    }
    AtomicLong rowCount = new AtomicLong();
    try (Results rows = runSelect(scope, copy.select());
        MemoryReservation writerMemory = memory.createReservation();
        MemoryReservation fileMemory = memory.createReservation()) {
      List<ResultColumn> columns = copy.select().resultColumns();
      ExportFiles.Content content =
          output -> {
            BatchSink writer =
                CopyWriter.open(
                    output,
                    columns,
                    options,
                    scope.session().getSettings().timeZone,
                    scope.catalog().getSnapshot().getWarehouseId(),
                    writerMemory);
            rowCount.set(rows.drain(writer::accept));
            writer.finish();
          };
      if (copy.location() == null) {
        OutputStream output =
            scope
                .session()
                .channel()
                .beginCopyOut(columns.size(), options.format() == CopyOptions.Format.PARQUET);
        content.writeTo(output);
        output.close();
      } else {
        exportFiles.create(copy.location(), root, fileMemory, content);
      }
      return Results.ofTag("COPY " + rowCount);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Results runBinaryCopyTo(StatementScope scope, BoundStatement.Select select) {
    try (Results rows = runSelect(scope, select)) {
      BatchSink writer = scope.session().channel().beginBinaryCopyOut(select.resultColumns());
      long rowCount = rows.drain(writer::accept);
      writer.finish();
      return Results.ofTag("COPY " + rowCount);
    }
  }

  /** A client may set an idempotency key before each write, so constants run no task. */
  private Results evaluateArguments(StatementScope scope, BoundStatement.Select arguments) {
    DistributedPlan plan = scope.plan(arguments.query());
    if (plan.fragments().getLast().root() instanceof PlanNode.Values values
        && values.rows().size() == 1
        && values.rows().getFirst().stream().allMatch(Expression.Constant.class::isInstance)) {
      List<Value> row =
          values.rows().getFirst().stream()
              .map(cell -> ((Expression.Constant) cell).value())
              .toList();
      return Results.ofRows(arguments.resultColumns(), List.of(row), "");
    }
    return Results.ofExecution(
        arguments.resultColumns(), startQuery(scope, arguments.query(), plan).execution(), _ -> "");
  }

  Results runSetConfig(StatementScope scope, BoundStatement.SetConfig set) {
    return BufferedRows.collect(
        scope, set.resultColumns(), results -> applySettings(scope, set, results));
  }

  private void applySettings(
      StatementScope scope, BoundStatement.SetConfig set, BufferedRows results) {
    int nameIndex = set.resultColumns().size() - 1;
    try (Results calls = evaluateArguments(scope, set.arguments())) {
      calls.drain(
          batch -> {
            for (int row = 0; row < batch.rowCount(); row++) {
              if (nameIndex > 0 && !results.isEmpty()) {
                throw new WharfException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "a SELECT with set_config and other items can return only one row");
              }
              List<Value> result = new ArrayList<>();
              for (int column = 0; column < nameIndex; column++) {
                result.add(batch.getColumn(column).getValue(row));
              }
              Setting setting = Setting.get(batch.getColumn(nameIndex).getValue(row).toString());
              Value value = batch.getColumn(nameIndex + 1).getValue(row);
              scope
                  .transactions()
                  .changeSetting(
                      setting,
                      value.isNull() ? null : setting.normalize(value.toString()),
                      batch.getColumn(nameIndex + 2).getValue(row).equals(Value.TRUE));
              result.add(Value.of(scope.transactions().getSettings().get(setting)));
              results.add(result);
            }
          });
    }
  }
}
