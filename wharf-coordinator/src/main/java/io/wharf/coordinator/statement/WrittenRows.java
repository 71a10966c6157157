package io.wharf.coordinator.statement;

import io.wharf.coordinator.scheduler.Execution;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.task.TaskOutput;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.table.format.FileCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the accepted writer attempts of one statement produced.
 *
 * @param positionDeletes by file id, the positions that were updated or deleted
 * @param unchangedPositions by file id, the positions that a MERGE matched and left unchanged
 * @param rowCount the rows that were inserted, updated or deleted
 */
record WrittenRows(
    List<DataFile> files,
    Map<Long, DeletionVector> positionDeletes,
    Map<Long, DeletionVector> unchangedPositions,
    long rowCount) {
  /** Returns the bytes of the file descriptors that {@link #collect} would copy. */
  static long measureFiles(Execution execution) {
    return execution.getOutputs(TaskOutput.class).stream()
        .flatMap(output -> output.encodedFiles().stream())
        .mapToLong(file -> file.length)
        .sum();
  }

  /**
   * Collects the outputs, and checks that the files and position deletes account for exactly the
   * rows that reached the writers.
   */
  static WrittenRows collect(Execution execution) {
    List<TaskOutput.Written> written =
        new ArrayList<>(execution.getOutputs(TaskOutput.Written.class));
    List<TaskOutput.Marked> marked = new ArrayList<>(execution.getOutputs(TaskOutput.Marked.class));
    for (TaskOutput.Updated updated : execution.getOutputs(TaskOutput.Updated.class)) {
      written.add(new TaskOutput.Written(updated.encodedFiles(), updated.rowCount()));
      marked.add(new TaskOutput.Marked(updated.positionDeletes(), updated.rowCount()));
    }
    return collect(written, marked);
  }

  static WrittenRows collect(
      List<TaskOutput.Written> fileOutputs, List<TaskOutput.Marked> positionDeleteOutputs) {
    List<DataFile> files = new ArrayList<>();
    long newRowCount = 0;
    for (TaskOutput.Written written : fileOutputs) {
      written.encodedFiles().forEach(bytes -> files.add(FileCodec.parseFile(bytes)));
      newRowCount += written.rowCount();
    }
    Map<Long, DeletionVector> positionDeletes = new HashMap<>();
    Map<Long, DeletionVector> unchangedPositions = new HashMap<>();
    long updatedRowCount = 0;
    long deletedRowCount = 0;
    for (TaskOutput.Marked marked : positionDeleteOutputs) {
      marked
          .positionDeletes()
          .positionDeletes()
          .forEach(
              (fileId, positions) ->
                  positionDeletes.merge(fileId, positions, DeletionVector::union));
      unchangedPositions.putAll(marked.positionDeletes().unchangedPositions());
      updatedRowCount += marked.positionDeletes().updatedRowCount();
      deletedRowCount += marked.positionDeletes().deletedRowCount();
    }
    long storedRowCount = files.stream().mapToLong(DataFile::rowCount).sum();
    long positionDeleteCount =
        positionDeletes.values().stream().mapToLong(DeletionVector::cardinality).sum();
    if (storedRowCount != newRowCount
        || newRowCount < updatedRowCount
        || positionDeleteCount != updatedRowCount + deletedRowCount) {
      throw WharfException.format(
          SqlState.INTERNAL_ERROR,
          "row counts disagree: %d rows stored of %d new ones, %d markers for %d updated and %d deleted rows",
          storedRowCount,
          newRowCount,
          positionDeleteCount,
          updatedRowCount,
          deletedRowCount);
    }
    return new WrittenRows(
        files, positionDeletes, unchangedPositions, newRowCount + deletedRowCount);
  }
}
