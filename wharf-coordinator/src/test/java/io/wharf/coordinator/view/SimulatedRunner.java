package io.wharf.coordinator.view;

import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.coordinator.simulation.EventLoop;
import io.wharf.coordinator.simulation.SimulatedProcess;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.aggregate.GroupedAggregator;
import io.wharf.exec.morsel.Priority;
import io.wharf.exec.operator.RowOperators;
import io.wharf.exec.pipeline.Batches;
import io.wharf.schema.Field;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Variable;
import io.wharf.storage.file.FileVersion;
import io.wharf.text.DateOrder;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stands for the scheduler and the workers: it interprets plans, late or with failures. */
record SimulatedRunner(
    EventLoop loop, SimulatedProcess process, SimulatedTables tables, double faultProbability)
    implements PlanRunner, ViewRuntime.Workers {
  static final EvaluationContext EVALUATION =
      new EvaluationContext(ZoneOffset.UTC, DateOrder.MDY, 0);

  @Override
  public PlanRunner createRunner(
      EvaluationContext evaluation, Priority priority, Duration timeout, @Nullable View view) {
    return this;
  }

  @Override
  public int getWorkerCount() {
    return 1;
  }

  @Override
  public void runPlan(List<Fragment> fragments, PlanInputs inputs, BatchSink sink) {
    long maxNanos = TimeUnit.MILLISECONDS.toNanos(loop.drawBoolean(faultProbability) ? 3000 : 30);
    process.sleep(loop.drawNanos(TimeUnit.MILLISECONDS.toNanos(1), maxNanos));
    if (loop.drawBoolean(faultProbability)) {
      loop.countEvent("FailedPlan");
      throw new WharfException(SqlState.IO_ERROR, "injected failure of a plan");
    }
    interpretPlan(fragments, inputs, sink);
  }

  /** Each fragment reads the one before it. */
  void interpretPlan(List<Fragment> fragments, PlanInputs inputs, BatchSink sink) {
    new Interpreter(this, fragments.subList(0, fragments.size() - 1), inputs)
        .emitRows(fragments.getLast().root(), sink);
  }

  private record Interpreter(SimulatedRunner runner, List<Fragment> producers, PlanInputs inputs) {
    void emitRows(PlanNode node, BatchSink sink) {
      if (node instanceof PlanNode.Scan scan) {
        inputs.fileLister().apply(scan, Map.of()).forEach(file -> scanFile(scan, file, sink));
      } else if (node instanceof PlanNode.ExchangeInput) {
        runner.interpretPlan(producers, inputs, sink);
      } else if (node instanceof PlanNode.ExternalInput input) {
        inputs.localInputs().open(input.sourceName(), null).openReader().read(0, sink);
      } else if (node instanceof PlanNode.Join join) {
        joinRows(join, sink);
      } else if (node instanceof PlanNode.Aggregate aggregate) {
        GroupedAggregator groups = new GroupedAggregator(aggregate);
        visitRows(
            aggregate.input(),
            aggregate.step() == PlanNode.Step.PARTIAL ? groups::addInput : groups::addStates);
        groups.prepareOutput();
        groups.openStates().emitAll(sink);
      } else {
        emitRows(
            PlanNodes.getChildren(node).getFirst(),
            RowOperators.compile(node, EVALUATION).apply(sink));
      }
    }

    private void visitRows(PlanNode node, Consumer<Batch> visitor) {
      emitRows(
          node,
          batch -> {
            visitor.accept(batch);
            return true;
          });
    }

    /** The join is inner, and its right side has only the key. */
    private void joinRows(PlanNode.Join join, BatchSink sink) {
      PlanNode.JoinKey key = join.keys().getFirst();
      int[] outputIndexes =
          Batches.findIndexes(
              Lists.mapAll(
                  join.outputs(), output -> output.equals(key.right()) ? key.left() : output),
              join.left().outputs());
      visitRows(
          join.right(),
          keys -> {
            for (int row = 0; row < keys.rowCount(); row++) {
              Expression value =
                  new Expression.Constant(key.left().type(), keys.getColumn(0).getValue(row));
              emitRows(
                  new PlanNode.Filter(
                      join.left(),
                      new Expression.Comparison(ComparisonOperator.EQUAL, key.left(), value)),
                  batch -> sink.accept(batch.selectColumns(outputIndexes)));
            }
          });
    }

    private void scanFile(PlanNode.Scan scan, FileVersion version, BatchSink sink) {
      if (runner.tables.hasAnyCustomer(version.file(), runner.tables.collectedCustomers)) {
        throw new WharfException(SqlState.IO_ERROR, "a purge has deleted the file");
      }
      int[] positions =
          (scan.version() instanceof ScanVersion.Deleted
                  ? version.deleted().inlinePositions()
                  : SimulatedTables.listLivePositions(version))
              .toArray();
      List<Variable> columns = Lists.mapAll(scan.columns(), PlanNode.ScanColumn::variable);
      int[] outputIndexes = Batches.findIndexes(scan.outputs(), columns);
      BatchSink filter =
          RowOperators.compile(
                  new PlanNode.Filter(scan.withOutputs(columns), scan.filter()), EVALUATION)
              .apply(batch -> sink.accept(batch.selectColumns(outputIndexes)));
      for (int start = 0; start < positions.length; start += Batch.MAX_ROWS) {
        int rowCount = Math.min(Batch.MAX_ROWS, positions.length - start);
        ColumnVector[] vectors = new ColumnVector[columns.size()];
        for (int index = 0; index < vectors.length; index++) {
          Field field = scan.columns().get(index).field();
          long[] values =
              Arrays.stream(positions, start, start + rowCount)
                  .mapToLong(position -> runner.tables.getValue(version.file(), position, field))
                  .toArray();
          vectors[index] = LongColumn.ofUnbounded(values, null);
        }
        filter.accept(new Batch(rowCount, vectors));
      }
    }
  }
}
