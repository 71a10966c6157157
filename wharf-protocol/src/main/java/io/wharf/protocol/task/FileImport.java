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
 * @param firstFileIndex the index of the first of {@code files} among all that match
 */
public record FileImport(
    String pattern,
    List<ExternalFiles.ExternalFile> files,
    List<Field> fields,
    Map<String, String> options,
    @Nullable String root,
    boolean isInferred,
    int firstFileIndex) {
  /** Returns the files from {@code startIndex} to before {@code endIndex}. */
  public FileImport selectFiles(int startIndex, int endIndex) {
    return new FileImport(
        pattern,
        files.subList(startIndex, endIndex),
        fields,
        options,
        root,
        isInferred,
        firstFileIndex + startIndex);
  }
}
