package io.wharf.table.log;

import io.wharf.table.Snapshot;
import io.wharf.table.model.CommitRecord;
import java.util.List;

/**
 * A log entry and its effect.
 *
 * @param snapshot the state after the entry
 * @param manifestNames the change manifests that the entry refers to
 * @param bytes the entry as stored
 */
public record AppliedEntry(
    Snapshot snapshot, List<CommitRecord> commits, List<String> manifestNames, byte[] bytes) {}
