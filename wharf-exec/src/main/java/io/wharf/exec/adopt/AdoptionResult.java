package io.wharf.exec.adopt;

import io.wharf.storage.DataFile;
import io.wharf.storage.DeletedSet;
import java.util.List;
import java.util.Map;

/**
 * Adopted files.
 *
 * @param markers by file id, the rows that the source table had deleted
 * @param addedNames the entries that the table's {@link NameMapping} lacks
 */
public record AdoptionResult(
    List<DataFile> files, Map<Long, DeletedSet> markers, Map<String, Integer> addedNames) {}
