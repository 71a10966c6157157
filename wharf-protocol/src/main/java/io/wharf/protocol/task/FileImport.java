package io.wharf.protocol.task;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.storage.ExternalFiles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
 * @param requiresListedVersions whether another import of the statement reads some of the files
 */
public record FileImport(
    String pattern,
    List<ExternalFiles.ExternalFile> files,
    List<Field> fields,
    Map<String, String> options,
    @Nullable String root,
    boolean isInferred,
    int firstFileIndex,
    boolean requiresListedVersions) {
  /** Returns the files from {@code startIndex} to before {@code endIndex}. */
  public FileImport selectFiles(int startIndex, int endIndex) {
    return new FileImport(
        pattern,
        files.subList(startIndex, endIndex),
        fields,
        options,
        root,
        isInferred,
        firstFileIndex + startIndex,
        requiresListedVersions);
  }

  /**
   * Returns the {@code imports} of one statement, such that all of them read the same version of a
   * file or fail with 55000.
   */
  public static Map<String, FileImport> pinSharedFiles(Map<String, FileImport> imports) {
    if (imports.size() < 2) {
      return imports;
    }
    Map<String, Map.Entry<String, ExternalFiles.ExternalFile>> firstUsesByPath = new HashMap<>();
    Map<String, FileImport> pinned = new HashMap<>(imports);
    imports.forEach(
        (sourceName, source) -> {
          for (ExternalFiles.ExternalFile file : source.files) {
            var firstUse =
                firstUsesByPath.putIfAbsent(
                    ExternalFiles.resolveLinks(file.location()), Map.entry(sourceName, file));
            if (firstUse != null) {
              requireSameVersion(file, firstUse.getValue());
              pinned.computeIfPresent(sourceName, (_, files) -> files.pinVersions());
              pinned.computeIfPresent(firstUse.getKey(), (_, files) -> files.pinVersions());
            }
          }
        });
    return pinned;
  }

  private static void requireSameVersion(
      ExternalFiles.ExternalFile file, ExternalFiles.ExternalFile other) {
    if (file.size() != other.size() || !Objects.equals(file.versionTag(), other.versionTag())) {
      throw WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "file \"%s\" has changed between two references to it: repeat the statement once the file is complete",
          file.location());
    }
  }

  private FileImport pinVersions() {
    return new FileImport(pattern, files, fields, options, root, isInferred, firstFileIndex, true);
  }
}
