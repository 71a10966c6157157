package io.wharf.coordinator.statement;

import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.ShardAllocator;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.DataFile;
import io.wharf.storage.DeletedSet;
import io.wharf.worker.protocol.TaskOutput;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the accepted writer attempts of one statement produced.
 *
 * @param markers by file id, the positions that were updated or deleted
 * @param unchangedPositions by file id, the positions that a MERGE matched and left unchanged
 * @param rowCount the rows that were inserted, updated or deleted
 */
record WrittenRows(
    List<DataFile> files,
    Map<Long, DeletedSet> markers,
    Map<Long, DeletedSet> unchangedPositions,
    long rowCount) {
  /**
   * Collects the outputs, and checks that the files and markers account for exactly the rows that
   * reached the writers.
   */
  static WrittenRows collect(Execution execution) {
    return collect(
        execution.getOutputs(TaskOutput.Written.class),
        execution.getOutputs(TaskOutput.Marked.class));
  }

  static WrittenRows collect(
      List<TaskOutput.Written> fileOutputs, List<TaskOutput.Marked> markerOutputs) {
    List<DataFile> files = new ArrayList<>();
    long newRowCount = 0;
    for (TaskOutput.Written written : fileOutputs) {
      files.addAll(written.files());
      newRowCount += written.rowCount();
    }
    Map<Long, DeletedSet> markers = new HashMap<>();
    Map<Long, DeletedSet> unchangedPositions = new HashMap<>();
    long updatedRowCount = 0;
    long deletedRowCount = 0;
    for (TaskOutput.Marked marked : markerOutputs) {
      markers.putAll(marked.markers().markers());
      unchangedPositions.putAll(marked.markers().unchangedPositions());
      updatedRowCount += marked.markers().updatedRowCount();
      deletedRowCount += marked.markers().deletedRowCount();
    }
    long storedRowCount = files.stream().mapToLong(DataFile::rowCount).sum();
    long markerCount = markers.values().stream().mapToLong(DeletedSet::cardinality).sum();
    if (storedRowCount != newRowCount
        || newRowCount < updatedRowCount
        || markerCount != updatedRowCount + deletedRowCount) {
      throw WharfException.format(
          SqlState.INTERNAL_ERROR,
          "row counts disagree: %d rows stored of %d new ones, %d markers for %d updated and %d deleted rows",
          storedRowCount,
          newRowCount,
          markerCount,
          updatedRowCount,
          deletedRowCount);
    }
    var _ = ShardAllocator.allocateIds(files);
    return new WrittenRows(files, markers, unchangedPositions, newRowCount + deletedRowCount);
  }
}
