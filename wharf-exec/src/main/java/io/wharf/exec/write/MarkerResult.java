package io.wharf.exec.write;

import io.wharf.storage.DeletedSet;
import java.util.Map;

/**
 * The target rows of one task of a DELETE, UPDATE or MERGE.
 *
 * @param markers by file id, the positions that were updated or deleted
 * @param unchangedPositions by file id, the positions that were matched and left unchanged
 */
public record MarkerResult(
    Map<Long, DeletedSet> markers,
    Map<Long, DeletedSet> unchangedPositions,
    long updatedRowCount,
    long deletedRowCount) {}
