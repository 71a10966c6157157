package io.wharf.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.wharf.protocol.view.ChangeKey;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.model.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows of one file that a commit added or removed.
 *
 * @param positionDeletes the removed positions, or null if the whole file was added
 */
record FileChange(DataFile file, @Nullable DeletionVector positionDeletes) {
  /** Divides {@code write} by partition. {@code markedFiles} finds a file by its id. */
  static Map<ChangeKey, List<FileChange>> splitWrite(
      Change.WriteRows write, ViewPartitioning partitioning, LongFunction<DataFile> markedFiles) {
    List<FileChange> changes = new ArrayList<>();
    write.addedFiles().forEach(file -> changes.add(new FileChange(file, null)));
    write
        .positionDeletes()
        .forEach(
            (fileId, positionDeletes) ->
                changes.add(new FileChange(markedFiles.apply(fileId), positionDeletes)));
    long addedFileId =
        write.addedFiles().stream().mapToLong(DataFile::id).min().orElse(ChangeKey.NO_FILE);
    Map<ChangeKey, List<FileChange>> changesByKey = new LinkedHashMap<>();
    changes.stream()
        .collect(Collectors.groupingBy(change -> partitioning.getValues(change.file())))
        .forEach(
            (values, files) -> {
              Map<Long, DeletionVector> positionDeletes = new HashMap<>();
              if (addedFileId == ChangeKey.NO_FILE) {
                files.forEach(
                    change ->
                        positionDeletes.put(
                            change.file().id(), requireNonNull(change.positionDeletes())));
              }
              changesByKey.put(
                  new ChangeKey(values, addedFileId, sumRowCounts(files), positionDeletes), files);
            });
    return changesByKey;
  }

  static long sumRowCounts(List<FileChange> changes) {
    return changes.stream().mapToLong(FileChange::getRowCount).sum();
  }

  /** Returns a version of {@code file} in which only {@code positions} are live. */
  static FileVersion selectRows(DataFile file, RoaringBitmap positions) {
    RoaringBitmap skipped = RoaringBitmap.bitmapOfRange(0, file.rowCount());
    skipped.andNot(positions);
    skipped.runOptimize();
    return new FileChange(file, DeletionVector.of(skipped)).toFileVersion();
  }

  /** Returns a version of the file in which only the position deletes are deleted. */
  FileVersion toFileVersion() {
    return new FileVersion(
        file,
        FileVersion.UNASSIGNED,
        FileVersion.UNASSIGNED,
        positionDeletes == null ? DeletionVector.EMPTY : positionDeletes,
        false);
  }

  int getRowCount() {
    return positionDeletes == null ? file.rowCount() : positionDeletes.cardinality();
  }

  boolean hasInlinePositions() {
    return positionDeletes == null || positionDeletes.storedVectors().isEmpty();
  }

  /** Requires {@link #hasInlinePositions}. The result must not be modified. */
  RoaringBitmap getPositions() {
    return positionDeletes == null
        ? RoaringBitmap.bitmapOfRange(0, file.rowCount())
        : positionDeletes.inlinePositions();
  }
}
