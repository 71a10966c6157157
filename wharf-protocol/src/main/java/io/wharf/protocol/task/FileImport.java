package io.wharf.protocol.task;

import io.wharf.schema.Field;
import io.wharf.storage.ExternalFiles;
import java.util.List;
import java.util.Map;

/**
 * Files that COPY FROM reads.
 *
 * @param pattern the path or URI that {@code files} match
 * @param options COPY's options, by lower-case name
 */
public record FileImport(
    String pattern,
    List<ExternalFiles.ExternalFile> files,
    List<Field> fields,
    Map<String, String> options) {}
