package io.wharf.protocol.view;

import io.wharf.storage.file.DeletionVector;
import io.wharf.type.Value;
import java.util.List;
import java.util.Map;

/**
 * Identifies the rows that one write changes in one partition, both before and after its commit.
 * Equal keys imply equal rows, whether or not the write commits.
 *
 * @param addedFileId the least id of the write's new files in any partition, which no other write
 *     adds; {@link #NO_FILE} if it adds none
 * @param rowCount the added and the removed rows, which tell a write from one that absorbed it
 * @param positionDeletes empty unless the write adds no file. A rewrite of a marked file then
 *     changes the key.
 */
public record ChangeKey(
    List<Value> partitionValues,
    long addedFileId,
    long rowCount,
    Map<Long, DeletionVector> positionDeletes) {
  public static final long NO_FILE = Long.MIN_VALUE;

  public long estimateBytes() {
    return positionDeletes.values().stream().mapToLong(DeletionVector::estimateInlineBytes).sum();
  }
}
