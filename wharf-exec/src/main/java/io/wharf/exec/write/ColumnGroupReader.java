package io.wharf.exec.write;

import io.wharf.exec.pipeline.TaskContext;
import io.wharf.exec.scan.ScanService;
import io.wharf.exec.spill.SpillFile;
import io.wharf.schema.Field;
import io.wharf.storage.file.FileVersion;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchCodec;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSplitter;
import io.wharf.vector.ColumnVector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;

/**
 * Reads whole rows of a file. The decoder of an adopted file may hold a whole chunk of each column.
 * If those exceed a share of the task's memory, groups of columns are decoded one after another
 * into a spill file.
 */
final class ColumnGroupReader {
  private static final int MEMORY_SHARE_RATIO = 4;

  private ColumnGroupReader() {}

  static void readFile(
      ScanService scans, FileVersion file, List<Field> fields, TaskContext task, BatchSink sink) {
    List<List<Field>> groups =
        file.file().adoption() == null
            ? List.of(fields)
            : groupFields(
                fields,
                scans.estimateDecoderBytes(file.file(), fields),
                task.getMemoryPool().getLimitBytes() / MEMORY_SHARE_RATIO);
    if (groups.size() == 1) {
      scans.readFile(file, fields, task, sink);
      return;
    }
    SpillFile spill = new SpillFile(task::getSpillDirectory, task::getSpillQuota);
    try {
      BatchCodec codec = new BatchCodec();
      List<SpilledGroup> spilled = new ArrayList<>();
      for (List<Field> group : groups) {
        Queue<SpillFile.Block> blocks = new ArrayDeque<>();
        scans.readFile(file, group, task, batch -> blocks.add(spill.write(codec, batch)));
        spilled.add(new SpilledGroup(spill, blocks));
      }
      emitRows(spilled, sink);
    } finally {
      spill.close();
    }
  }

  private static List<List<Field>> groupFields(
      List<Field> fields, long[] fieldBytes, long maxGroupBytes) {
    List<List<Field>> groups = new ArrayList<>();
    long groupBytes = 0;
    for (int index = 0; index < fields.size(); index++) {
      groupBytes += fieldBytes[index];
      if (groups.isEmpty() || (fieldBytes[index] > 0 && groupBytes > maxGroupBytes)) {
        groups.add(new ArrayList<>());
        groupBytes = fieldBytes[index];
      }
      groups.getLast().add(fields.get(index));
    }
    return groups;
  }

  /** The groups have the same rows, but the width of their strings decides where batches end. */
  private static void emitRows(List<SpilledGroup> groups, BatchSink sink) {
    while (true) {
      int rowCount = groups.stream().mapToInt(SpilledGroup::loadRows).min().orElseThrow();
      if (rowCount == 0) {
        return;
      }
      ColumnVector[] columns =
          groups.stream()
              .flatMap(group -> Arrays.stream(group.takeRows(rowCount).columns()))
              .toArray(ColumnVector[]::new);
      if (!sink.accept(new Batch(rowCount, columns))) {
        return;
      }
    }
  }

  private static final class SpilledGroup {
    private final SpillFile spill;
    private final Queue<SpillFile.Block> blocks;
    private Batch batch = new Batch(0);
    private int nextRow;

    SpilledGroup(SpillFile spill, Queue<SpillFile.Block> blocks) {
      this.spill = spill;
      this.blocks = blocks;
    }

    /** Returns how many rows {@link #takeRows} can return, which is 0 at the end. */
    int loadRows() {
      while (nextRow == batch.rowCount() && !blocks.isEmpty()) {
        batch = spill.read(blocks.remove());
        nextRow = 0;
      }
      return batch.rowCount() - nextRow;
    }

    Batch takeRows(int rowCount) {
      nextRow += rowCount;
      return BatchSplitter.sliceBatch(batch, nextRow - rowCount, nextRow);
    }
  }
}
