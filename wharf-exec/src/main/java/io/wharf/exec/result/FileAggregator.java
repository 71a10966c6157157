package io.wharf.exec.result;

import io.wharf.exec.aggregate.GroupedAggregator;
import io.wharf.exec.scan.MorselReader;
import io.wharf.exec.scan.TableScan;
import io.wharf.sql.plan.PlanNode;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.tuning.FastPath;
import io.wharf.vector.BatchSink;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates one morsel at a time, through one copy of the pipeline's operators. Not thread-safe.
 */
final class FileAggregator {

  private final PlanNode.Aggregate node;
  private final TableScan scan;
  private final MorselReader reader;
  private final BatchSink operators;

  /** The sink of the current morsel. */
  private BatchSink target = _ -> true;

  /** Creates an aggregator for a {@code node} of {@link GroupStates#extendAggregate}. */
  FileAggregator(PlanNode.Aggregate node, TableScan scan, UnaryOperator<BatchSink> operators) {
    this.node = node;
    this.scan = scan;
    this.reader = scan.openReader();
    this.operators = operators.apply(batch -> target.accept(batch));
  }

  /** Returns the groups of {@code morsel}, or null as soon as they are too large for an entry. */
  @Nullable GroupedAggregator aggregateMorsel(TableScan.Morsel morsel) {
    GroupedAggregator aggregator = new GroupedAggregator(node);
    boolean fits =
        read(
            morsel,
            batch -> {
              aggregator.addInput(batch);
              return !FileStatesBuilder.isTooLarge(aggregator);
            });
    return fits ? aggregator : null;
  }

  /**
   * Returns the states of {@code version} from those of an earlier one, or null if they must be
   * recomputed.
   */
  @Nullable GroupStates subtractDeletedRows(
      GroupStates states, DeletionVector earlier, FileVersion version) {
    int deletedCount = version.deleted().cardinality() - earlier.cardinality();
    // With a large share of deleted rows, gathering them costs as much as scanning the file.
    if (deletedCount > 0
        && !FastPath.AGGREGATE_SUBTRACTION.admits(version.getLiveRowCount() / deletedCount)) {
      return null;
    }
    TableScan.Morsel deletedRows = scan.planDeletedRows(version, earlier);
    if (deletedRows == null) {
      return null;
    }
    GroupedAggregator difference = new GroupedAggregator(node);
    boolean isExact =
        read(
            deletedRows,
            batch -> {
              difference.addInput(batch);
              return difference.isInvertible();
            });
    if (!isExact) {
      return null;
    }
    FastPath.AGGREGATE_SUBTRACTION.recordUse();
    return difference.getGroupCount() == 0 ? states : states.applyChanges(difference, null);
  }

  private boolean read(TableScan.Morsel morsel, BatchSink sink) {
    target = sink;
    return reader.read(morsel, operators);
  }
}
