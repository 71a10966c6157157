package io.wharf.exec.write;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.RowOperation;
import io.wharf.sql.plan.Variable;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.storage.file.PuffinFiles;
import io.wharf.tuning.FastPath;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.LongColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.roaringbitmap.RoaringBitmap;

/**
 * Collects one task's position deletes. Thread-safe.
 *
 * <p>Invariant: all target rows of a file reach one task, so a row that is matched twice is always
 * detected here, whichever threads saw it and whichever operations apply to it.
 */
public final class PositionDeleteWriter {
  /** A bitmap of at most this size is no larger than a reference to a stored one. */
  private static final int SMALL_BITMAP_BYTES = 256;

  /** Fewer consecutive positions are added one by one. */
  private static final int MIN_RANGE_LENGTH = 64;

  private final TableDefinition table;
  private final int operationIndex;
  private final int fileIdIndex;
  private final int positionIndex;
  private final WriteContext context;
  private final Queue<Sink> sinks = new ConcurrentLinkedQueue<>();

  /** Positions of one file; {@code unchanged} is a subset of {@code matched}. */
  private record FileMatches(RoaringBitmap matched, RoaringBitmap unchanged) {}

  /** A bitmap that may be worth storing, and the entry of the result that it fills. */
  private record LargeBitmap(
      Map<Long, DeletionVector> target, long fileId, RoaringBitmap positions) {}

  /** Creates a writer of batches whose columns are {@code inputs}. */
  public PositionDeleteWriter(
      Fragment.ToPositionDeletes destination, List<Variable> inputs, WriteContext context) {
    this.table = destination.table();
    this.operationIndex = inputs.indexOf(destination.operation());
    this.fileIdIndex = inputs.indexOf(destination.fileId());
    this.positionIndex = inputs.indexOf(destination.position());
    this.context = context;
  }

  /** Returns a sink for one thread. */
  public BatchSink createSink() {
    Sink sink = new Sink();
    sinks.add(sink);
    return sink;
  }

  /**
   * Stores large bitmaps and returns the position deletes. Called once, after every sink has
   * finished.
   */
  public PositionDeleteResult finish() {
    Map<Long, FileMatches> matchesByFile = new HashMap<>();
    long[] rowCounts = new long[RowOperation.values().length];
    for (Sink sink : sinks) {
      sink.matchesByFile.forEach(
          (fileId, matches) -> matchesByFile.merge(fileId, matches, this::mergeMatches));
      Arrays.setAll(rowCounts, code -> rowCounts[code] + sink.rowCountsByCode[code]);
    }
    Map<Long, DeletionVector> positionDeletes = new HashMap<>();
    Map<Long, DeletionVector> unchanged = new HashMap<>();
    List<LargeBitmap> largeBitmaps = new ArrayList<>();
    matchesByFile.forEach(
        (fileId, matches) -> {
          matches.matched().andNot(matches.unchanged());
          addInline(positionDeletes, fileId, matches.matched(), largeBitmaps);
          addInline(unchanged, fileId, matches.unchanged(), largeBitmaps);
        });
    if (FastPath.STORED_DELETION_VECTOR.tryUse(
        largeBitmaps.stream()
            .mapToLong(bitmap -> bitmap.positions().serializedSizeInBytes())
            .sum())) {
      storeBitmaps(largeBitmaps);
    }
    return new PositionDeleteResult(
        positionDeletes,
        unchanged,
        rowCounts[RowOperation.UPDATE.getCode()],
        rowCounts[RowOperation.DELETE.getCode()]);
  }

  private static void addInline(
      Map<Long, DeletionVector> target,
      long fileId,
      RoaringBitmap positions,
      List<LargeBitmap> largeBitmaps) {
    if (positions.isEmpty()) {
      return;
    }
    positions.runOptimize();
    target.put(fileId, DeletionVector.of(positions));
    if (positions.serializedSizeInBytes()
        > FastPath.STORED_DELETION_VECTOR.scaleLimit(SMALL_BITMAP_BYTES)) {
      largeBitmaps.add(new LargeBitmap(target, fileId, positions));
    }
  }

  /**
   * A position delete's blob holds only a part of its file's deletion vector, and refers to the
   * file by its id.
   */
  private void storeBitmaps(List<LargeBitmap> bitmaps) {
    List<DeletionVectorReference> references =
        context.putVectors(
            table,
            bitmaps.stream()
                .map(
                    bitmap ->
                        new PuffinFiles.Entry(Long.toString(bitmap.fileId()), bitmap.positions()))
                .toList());
    for (int i = 0; i < bitmaps.size(); i++) {
      bitmaps.get(i).target().put(bitmaps.get(i).fileId(), DeletionVector.of(references.get(i)));
    }
  }

  private FileMatches mergeMatches(FileMatches target, FileMatches source) {
    if (RoaringBitmap.intersects(target.matched(), source.matched())) {
      throw createRepeatedMatchError();
    }
    target.matched().or(source.matched());
    target.unchanged().or(source.unchanged());
    return target;
  }

  private WharfException createRepeatedMatchError() {
    return WharfException.format(
        SqlState.CARDINALITY_VIOLATION,
        "command cannot affect row a second time: a row of \"%s\" matches more than one source row",
        table.name());
  }

  private final class Sink implements BatchSink {
    private final Map<Long, FileMatches> matchesByFile = new HashMap<>();
    private final long[] rowCountsByCode = new long[RowOperation.values().length];

    @Override
    public boolean accept(Batch batch) {
      long[] operations = ((LongColumn) batch.getColumn(operationIndex)).values();
      long[] fileIds = ((LongColumn) batch.getColumn(fileIdIndex)).values();
      long[] positions = ((LongColumn) batch.getColumn(positionIndex)).values();
      FileMatches matches = null;
      long matchesFileId = 0;
      for (int row = 0, end; row < batch.rowCount(); row = end) {
        int operation = (int) operations[row];
        end = row + 1;
        if (operation == RowOperation.INSERT.getCode()) {
          continue;
        }
        if (matches == null || fileIds[row] != matchesFileId) {
          matchesFileId = fileIds[row];
          matches =
              matchesByFile.computeIfAbsent(
                  matchesFileId, _ -> new FileMatches(new RoaringBitmap(), new RoaringBitmap()));
        }
        while (end < batch.rowCount()
            && positions[end] == positions[end - 1] + 1
            && fileIds[end] == matchesFileId
            && operations[end] == operation) {
          end++;
        }
        if (!addRun(matches.matched(), positions[row], end - row)) {
          throw createRepeatedMatchError();
        }
        if (operation == RowOperation.NONE.getCode()) {
          boolean _ = addRun(matches.unchanged(), positions[row], end - row);
        }
        rowCountsByCode[operation] += end - row;
      }
      return true;
    }

    /** Returns false if {@code bitmap} has one of the consecutive positions already. */
    private static boolean addRun(RoaringBitmap bitmap, long firstPosition, int count) {
      if (count < MIN_RANGE_LENGTH) {
        boolean isNew = true;
        for (int i = 0; i < count; i++) {
          isNew &= bitmap.checkedAdd((int) firstPosition + i);
        }
        return isNew;
      }
      boolean isNew = !bitmap.intersects(firstPosition, firstPosition + count);
      bitmap.add(firstPosition, firstPosition + count);
      return isNew;
    }
  }
}
