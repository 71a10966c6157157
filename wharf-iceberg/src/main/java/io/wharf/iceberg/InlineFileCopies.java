package io.wharf.iceberg;

import static java.util.Objects.requireNonNull;

import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * The objects from which other engines read the inline files of the newest publication. They belong
 * to its series, and so expire and are purged with it. Not thread-safe.
 */
final class InlineFileCopies {
  private static final int CONCURRENT_WRITES = 32;

  private Set<Long> copiedFileIds = Set.of();

  /**
   * Stores the new inline files among {@code files}, and returns the copies that are no longer
   * needed. The instance must be discarded if this throws.
   */
  List<String> update(List<FileVersion> files, SeriesDirectory directory) {
    Set<Long> previousIds = new HashSet<>(copiedFileIds);
    List<DataFile> inlineFiles =
        files.stream().map(FileVersion::file).filter(file -> file.inlineContent() != null).toList();
    copiedFileIds =
        inlineFiles.stream()
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_WRITES,
                    file ->
                        previousIds.contains(file.id()) ? file.id() : storeCopy(file, directory)))
            .collect(Collectors.toSet());
    previousIds.removeAll(copiedFileIds);
    return previousIds.stream().map(directory::getCopyName).toList();
  }

  /** Returns the id of {@code file}. */
  private static long storeCopy(DataFile file, SeriesDirectory directory) {
    try {
      directory.storeObject(
          directory.getCopyName(file.id()), requireNonNull(file.inlineContent()).bytes());
      return file.id();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
