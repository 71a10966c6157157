package io.wharf.exec.window;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.sort.RowComparator;
import io.wharf.exec.sort.SortColumn;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.WindowCall;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.ByteRanges;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DictionaryColumn;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sorted rows of whole partitions, or of a part of one, with the boundaries of their partitions and
 * peer groups.
 */
final class WindowChunk {
  private static final int WORKING_BYTES_PER_ROW = 32;
  private static final int RESULT_BYTES_PER_ROW = 48;

  final Batch rows;
  final List<Variable> columns;
  final Runs partitions;
  final Runs peers;
  private final List<SortColumn> ordering;
  private final Map<WindowCall.Frame, Frames> framesByDefinition = new HashMap<>();

  /** Null if the partitions are whole. */
  private @Nullable Exterior exterior;

  /**
   * What a chunk needs of the rest of its partition.
   *
   * @param precedingPeerCount the peer groups before that of the chunk's first row
   * @param precedingPeerRowCount the peers of the emitted rows that precede the chunk
   * @param followingPeerRowCount the peers of the emitted rows that follow the chunk
   * @param outerStates gives the states that every frame of an aggregate includes
   */
  record Exterior(
      long precedingRowCount,
      long precedingPeerCount,
      long precedingPeerRowCount,
      long followingPeerRowCount,
      long partitionRowCount,
      Batch firstRows,
      Function<AggregateCall, Batch> outerStates) {}

  /** Consecutive runs of rows: run r is rows [starts[r], starts[r + 1]). */
  record Runs(int[] runOfRow, int[] starts) {
    int getStart(int row) {
      return starts[runOfRow[row]];
    }

    int getEnd(int row) {
      return starts[runOfRow[row] + 1];
    }

    /** Sets each row's entry of {@code boundaries} to the start or the end of its run. */
    void copyBoundaries(boolean isEnd, int[] boundaries) {
      int offset = isEnd ? 1 : 0;
      for (int row = 0; row < boundaries.length; row++) {
        boundaries[row] = starts[runOfRow[row] + offset];
      }
    }
  }

  /**
   * The frame of row i is rows [starts[i], ends[i]) without the excluded ones; it is never of
   * negative length.
   */
  record Frames(int[] starts, int[] ends, WindowCall.Exclusion exclusion, Runs peers) {
    /** Returns the number of ranges, in row order, that make up each frame. */
    int getRangeCount() {
      return exclusion == WindowCall.Exclusion.NO_OTHERS ? 1 : 3;
    }

    /**
     * Returns the first row of a range: before the excluded rows, the current row if TIES keeps it,
     * or after them.
     */
    int getStart(int row, int range) {
      return range == 0
          ? starts[row]
          : clampToFrame(
              row,
              range == 1
                  ? row
                  : exclusion == WindowCall.Exclusion.CURRENT_ROW ? row + 1 : peers.getEnd(row));
    }

    int getEnd(int row, int range) {
      if (range == getRangeCount() - 1) {
        return ends[row];
      }
      if (range == 1) {
        return clampToFrame(row, exclusion == WindowCall.Exclusion.TIES ? row + 1 : row);
      }
      return clampToFrame(
          row, exclusion == WindowCall.Exclusion.CURRENT_ROW ? row : peers.getStart(row));
    }

    private int clampToFrame(int row, int boundary) {
      return Math.clamp(boundary, starts[row], ends[row]);
    }
  }

  WindowChunk(Batch rows, PlanNode.Window node) {
    this.rows = rows;
    columns = node.input().outputs();
    ordering = SortColumn.resolve(node.ordering(), columns);
    List<SortColumn> partitioning = resolvePartitioning(node);
    partitions = findRuns(rows, partitioning);
    peers = findRuns(rows, Stream.concat(ordering.stream(), partitioning.stream()).toList());
  }

  static List<SortColumn> resolvePartitioning(PlanNode.Window node) {
    List<Variable> columns = node.input().outputs();
    return node.partitionKeys().stream()
        .map(key -> SortColumn.ascending(columns.indexOf(key), key.type()))
        .toList();
  }

  /** Returns the memory that evaluating {@code rows} takes. */
  static long estimateBytes(BatchBuilder rows, PlanNode.Window node) {
    long bytesPerRow = WORKING_BYTES_PER_ROW + (long) RESULT_BYTES_PER_ROW * node.calls().size();
    return rows.getRetainedBytes() + bytesPerRow * rows.getRowCount();
  }

  void setExterior(Exterior newExterior) {
    exterior = newExterior;
  }

  @Nullable Exterior getExterior() {
    return exterior;
  }

  /** Returns the number of rows in the partition of {@code row} before {@code boundary}. */
  long countRowsBefore(int row, int boundary) {
    return exterior == null
        ? boundary - partitions.getStart(row)
        : exterior.precedingRowCount() + boundary;
  }

  long countRowsBeforePeers(int row) {
    return countRowsBefore(row, peers.getStart(row))
        - (exterior == null ? 0 : exterior.precedingPeerRowCount());
  }

  long countRowsThroughPeers(int row) {
    return countRowsBefore(row, peers.getEnd(row))
        + (exterior == null ? 0 : exterior.followingPeerRowCount());
  }

  long countPeerGroupsBefore(int row) {
    int[] peerOfRow = peers.runOfRow();
    return exterior == null
        ? peerOfRow[row] - peerOfRow[partitions.getStart(row)]
        : exterior.precedingPeerCount() + peerOfRow[row];
  }

  long countPartitionRows(int row) {
    return exterior == null
        ? partitions.getEnd(row) - partitions.getStart(row)
        : exterior.partitionRowCount();
  }

  ColumnVector getColumn(Variable variable) {
    return rows.getColumn(columns.indexOf(variable));
  }

  Frames getFrames(WindowCall.Frame frame) {
    return framesByDefinition.computeIfAbsent(frame, this::computeFrames);
  }

  private Frames computeFrames(WindowCall.Frame frame) {
    int[] starts = computeBoundaries(frame.unit(), frame.start(), false);
    int[] ends = computeBoundaries(frame.unit(), frame.end(), true);
    for (int row = 0; row < ends.length; row++) {
      ends[row] = Math.max(starts[row], ends[row]);
    }
    return new Frames(starts, ends, frame.exclusion(), peers);
  }

  private static Runs findRuns(Batch rows, List<SortColumn> keys) {
    // Until the runs are numbered, an entry is 1 if its row starts one.
    int[] runOfRow = new int[rows.rowCount()];
    for (SortColumn key : keys) {
      markChanges(key, rows.getColumn(key.index()), runOfRow);
    }
    int[] starts = new int[Arrays.stream(runOfRow).sum() + 2];
    int run = 0;
    for (int row = 1; row < runOfRow.length; row++) {
      starts[run + 1] = row;
      run += runOfRow[row];
      runOfRow[row] = run;
    }
    starts[run + 1] = runOfRow.length;
    return new Runs(runOfRow, starts);
  }

  /** Sets {@code changes} to 1 for each row whose {@code key} differs from the previous row's. */
  static void markChanges(SortColumn key, ColumnVector column, int[] changes) {
    int rowCount = changes.length;
    if (column instanceof LongColumn longs && longs.nulls() == null) {
      long[] values = longs.values();
      for (int row = 1; row < rowCount; row++) {
        changes[row] |= Long.signum(values[row] ^ values[row - 1]) & 1;
      }
      return;
    }
    if (column instanceof DictionaryColumn encoded && encoded.nulls() == null) {
      int[] codes = encoded.codes();
      ByteRanges entries = new ByteRanges(encoded);
      for (int row = 1; row < rowCount; row++) {
        if (codes[row] != codes[row - 1] && !entries.isEqual(row - 1, entries, row)) {
          changes[row] = 1;
        }
      }
      return;
    }
    if (column instanceof BytesColumn strings && strings.nulls() == null) {
      ByteRanges ranges = new ByteRanges(strings);
      for (int row = 1; row < rowCount; row++) {
        changes[row] |= ranges.isEqual(row - 1, ranges, row) ? 0 : 1;
      }
      return;
    }
    for (int row = 1; row < rowCount; row++) {
      if (changes[row] == 0 && RowComparator.compare(key, column, row - 1, column, row) != 0) {
        changes[row] = 1;
      }
    }
  }

  /** Returns each frame's first row or, if {@code isEnd}, the row after its last. */
  private int[] computeBoundaries(WindowCall.Unit unit, WindowCall.Bound bound, boolean isEnd) {
    int[] boundaries = new int[rows.rowCount()];
    switch (bound.kind()) {
      case UNBOUNDED_PRECEDING -> partitions.copyBoundaries(false, boundaries);
      case UNBOUNDED_FOLLOWING -> partitions.copyBoundaries(true, boundaries);
      case CURRENT_ROW -> {
        if (unit == WindowCall.Unit.ROWS) {
          for (int row = 0; row < boundaries.length; row++) {
            boundaries[row] = isEnd ? row + 1 : row;
          }
        } else {
          peers.copyBoundaries(isEnd, boundaries);
        }
      }
      case PRECEDING, FOLLOWING -> {
        ColumnVector offsets = getColumn(requireNonNull(bound.offset()));
        int direction = bound.kind() == WindowCall.BoundKind.PRECEDING ? -1 : 1;
        Arrays.setAll(
            boundaries,
            row ->
                unit == WindowCall.Unit.RANGE
                    ? searchBoundary(offsets, row, isEnd)
                    : moveBoundary(
                        unit, row, direction * readOffset(offsets, row) + (isEnd ? 1 : 0)));
      }
    }
    return boundaries;
  }

  /** Returns the start of the row or peer group at {@code distance} from that of {@code row}. */
  private int moveBoundary(WindowCall.Unit unit, int row, long distance) {
    int start = partitions.getStart(row);
    int end = partitions.getEnd(row);
    if (unit == WindowCall.Unit.ROWS) {
      return Math.clamp(row + distance, start, end);
    }
    int[] peerOfRow = peers.runOfRow();
    return peers
        .starts()[Math.clamp(peerOfRow[row] + distance, peerOfRow[start], peerOfRow[end - 1] + 1)];
  }

  /** Returns the first row that does not precede, or for an end follows, the boundary value. */
  private int searchBoundary(ColumnVector boundaryValues, int row, boolean isEnd) {
    SortColumn key = ordering.getFirst();
    ColumnVector values = rows.getColumn(key.index());
    if (values.isNull(row)) {
      return isEnd ? peers.getEnd(row) : peers.getStart(row);
    }
    requireOffset(boundaryValues, row);
    int low = partitions.getStart(row);
    int high = partitions.getEnd(row);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (RowComparator.compare(key, values, middle, boundaryValues, row) < (isEnd ? 1 : 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static long readOffset(ColumnVector offsets, int row) {
    requireOffset(offsets, row);
    long offset = ((LongColumn) offsets).values()[row];
    if (offset < 0) {
      throw WharfException.format(
          SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE,
          "frame offset must not be negative, but is %d",
          offset);
    }
    return Math.min(offset, Integer.MAX_VALUE);
  }

  private static void requireOffset(ColumnVector offsets, int row) {
    if (offsets.isNull(row)) {
      throw new WharfException(SqlState.NULL_VALUE_NOT_ALLOWED, "frame offset must not be null");
    }
  }
}
