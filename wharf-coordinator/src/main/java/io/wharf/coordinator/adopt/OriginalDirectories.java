package io.wharf.coordinator.adopt;

import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ObjectStore;
import io.wharf.table.backup.DirectoryRecords;
import io.wharf.table.model.LocationAliases;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/**
 * Tells a deleted original from one whose volume is unmounted, or whose directory was replaced. The
 * store has an empty object for each path and inode of a directory that has held an original.
 *
 * <p>Invariant: a local original counts as deleted only if the nearest directory of its path that
 * still exists is such a directory, and {@link MovedOriginals} does not find it.
 */
public record OriginalDirectories(ObjectStore store) {
  private static final int MAX_PARALLEL_WRITE_COUNT = 16;

  /**
   * Records the directories above the existing local {@code locations}, up to their mount point.
   */
  public void recordDirectories(List<String> locations) {
    Set<Path> directories = new HashSet<>();
    Map<Path, List<Path>> filesByDirectory = new HashMap<>();
    try {
      for (String location : locations) {
        if (!isLocal(location) || !Files.exists(Path.of(location))) {
          continue;
        }
        Path directory = Path.of(location).getParent();
        // The target of a link is a residual copy of its own.
        if (directory != null && !LinkHistory.isLink(location)) {
          filesByDirectory
              .computeIfAbsent(directory, _ -> new ArrayList<>())
              .add(Path.of(location));
        }
        while (directory != null && directories.add(directory) && !isMountPoint(directory)) {
          directory = directory.getParent();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    long _ =
        directories.stream()
            .gather(Gatherers.mapConcurrent(MAX_PARALLEL_WRITE_COUNT, this::recordDirectory))
            .count();
    MovedOriginals identities = new MovedOriginals(store);
    long _ =
        filesByDirectory.entrySet().stream()
            .gather(
                Gatherers.mapConcurrent(
                    MAX_PARALLEL_WRITE_COUNT,
                    group -> identities.recordFiles(group.getKey(), group.getValue())))
            .count();
  }

  /** Records the local directories in whose subdirectories {@code pattern} has matched files. */
  void recordTableDirectories(String pattern, List<String> locations) {
    Set<String> directories = new HashSet<>();
    for (String location : locations) {
      String matchedPart = isLocal(location) ? ExternalFiles.getMatchedPart(pattern, location) : "";
      if (matchedPart.lastIndexOf('/') > 0) {
        directories.add(location.substring(0, location.length() - matchedPart.length() + 1));
      }
    }
    for (String directory : directories) {
      new MovedOriginals(store)
          .recordTableDirectory(Path.of(ExternalFiles.resolveLinks(directory)));
    }
  }

  /**
   * Returns those of {@code absentLocations} that are not local, are known to be deleted, or have
   * moved to one of {@code listedLocations}.
   *
   * @param isTracked see {@link MovedOriginals#findMovedFiles}
   */
  public List<String> selectDeleted(
      List<String> absentLocations, Set<String> listedLocations, Predicate<String> isTracked) {
    Map<Path, Boolean> recordsByDirectory = new HashMap<>();
    List<String> locations =
        absentLocations.stream()
            .filter(
                location ->
                    !isLocal(location)
                        || recordsByDirectory.computeIfAbsent(
                            findExistingAncestor(Path.of(location)), this::provesDeletion))
            .toList();
    Set<Path> movedFiles =
        new MovedOriginals(store)
            .findMovedFiles(
                locations.stream().filter(OriginalDirectories::isLocal).map(Path::of).toList(),
                listedLocations,
                isTracked);
    return locations.stream()
        .filter(location -> !isLocal(location) || !movedFiles.contains(Path.of(location)))
        .toList();
  }

  /** The former target of a link is a residual copy of its own, so the link needs no proof. */
  private boolean provesDeletion(Path directory) {
    return LinkHistory.isLink(directory.toString()) || isRecorded(directory);
  }

  private static boolean isLocal(String location) {
    return location.startsWith("/") && !LocationAliases.isAlias(location);
  }

  static Path findExistingAncestor(Path path) {
    Path parent = path.getParent();
    return parent != null && Files.notExists(path) ? findExistingAncestor(parent) : path;
  }

  static boolean isMountPoint(Path directory) throws IOException {
    Path parent = directory.getParent();
    return parent == null
        || !Files.getAttribute(directory, "unix:dev")
            .equals(Files.getAttribute(parent, "unix:dev"));
  }

  private boolean recordDirectory(Path directory) {
    try {
      return isRecorded(directory) || store.putIfAbsent(getObjectName(directory), new byte[0]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean isRecorded(Path directory) {
    try {
      return store.get(getObjectName(directory)) != null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A path can hold an erased key. The device number is omitted, since each host has its own. */
  private static String getObjectName(Path directory) throws IOException {
    return DirectoryRecords.PREFIX
        + LocationAliases.computeDigest(directory.toString())
        + "-"
        + Files.getAttribute(directory, "unix:ino");
  }
}
