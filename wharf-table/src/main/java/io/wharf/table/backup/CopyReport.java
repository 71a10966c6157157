package io.wharf.table.backup;

import io.wharf.table.Snapshot;
import java.util.List;

/**
 * The result of a backup or a restore.
 *
 * @param copiedBytes leaves out the objects that the target already had
 */
public record CopyReport(
    Snapshot snapshot, int objectCount, long copiedBytes, List<String> warnings) {}
