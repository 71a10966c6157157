package io.wharf.protocol.task;

import io.wharf.schema.Field;
import io.wharf.storage.ExternalFiles;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Files that COPY FROM or a file function reads.
 *
 * @param pattern the path or URI that {@code files} match
 * @param options COPY's options, by lower-case name
 * @param root the granted directory, below which no symbolic link is followed; null for an
 *     administrator
 * @param isInferred whether the types of {@code fields} come from a sample, so that no value may be
 *     rounded to them
 */
public record FileImport(
    String pattern,
    List<ExternalFiles.ExternalFile> files,
    List<Field> fields,
    Map<String, String> options,
    @Nullable String root,
    boolean isInferred) {
  public FileImport withFiles(List<ExternalFiles.ExternalFile> newFiles) {
    return new FileImport(pattern, newFiles, fields, options, root, isInferred);
  }
}
