package io.wharf.exec.write;

import io.wharf.storage.file.DeletionVector;
import java.util.Map;

/**
 * The target rows of one task of a DELETE, UPDATE or MERGE.
 *
 * @param positionDeletes by file id, the positions that were updated or deleted
 * @param unchangedPositions by file id, the positions that were matched and left unchanged
 */
public record PositionDeleteResult(
    Map<Long, DeletionVector> positionDeletes,
    Map<Long, DeletionVector> unchangedPositions,
    long updatedRowCount,
    long deletedRowCount) {}
