package io.wharf.coordinator.adopt;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.storage.ObjectStore;
import io.wharf.table.backup.DirectoryRecords;
import io.wharf.table.model.LocationAliases;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Tells a deleted local original from a renamed one, which keeps its inode, size and creation time,
 * and from a copied one, which keeps its name and content. The store has records of both
 * identities, each with the lines of some files of one directory.
 */
record MovedOriginals(ObjectStore store) {
  private static final int MAX_VISITED_COUNT = 1_000_000;

  /** The bytes at each end of a file that identify its content. */
  private static final int SAMPLE_BYTES = 4096;

  /** The name of a partition's directory, such as {@code day=1} or {@code 2026-03}. */
  private static final Pattern PARTITION_NAME = Pattern.compile(".*=.*|[0-9_-]+");

  /** Records the identities of {@code files}, which are in {@code directory}. */
  boolean recordFiles(Path directory, List<Path> files) {
    Set<String> lines = new TreeSet<>();
    try {
      for (Path file : files) {
        try {
          lines.add(
              computeDigest(file)
                  + " "
                  + formatIdentity(file, Files.readAttributes(file, BasicFileAttributes.class)));
          findContentIdentity(file)
              .ifPresent(identity -> lines.add(computeDigest(file) + " " + identity));
        } catch (NoSuchFileException _) {
          // It was deleted since the caller saw it.
        }
      }
      byte[] content = String.join("\n", lines).getBytes(UTF_8);
      String name = getPrefix(directory) + UUID.nameUUIDFromBytes(content);
      return store.get(name) != null || store.putIfAbsent(name, content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Records that an ADD FILES has found files in the subdirectories of {@code directory}. */
  void recordTableDirectory(Path directory) {
    String name = getTableDirectoryName(directory);
    try {
      boolean _ = store.get(name) != null || store.putIfAbsent(name, new byte[0]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns those of {@code absentFiles} that exist near their directory, under a path that {@code
   * listedLocations} lacks.
   *
   * @param isTracked whether a path is a table's own file or original, and therefore no copy
   */
  Set<Path> findMovedFiles(
      List<Path> absentFiles, Set<String> listedLocations, Predicate<String> isTracked) {
    Map<Path, Map<String, Set<Path>>> identitiesByRoot = new HashMap<>();
    Set<Path> movedFiles = new HashSet<>();
    Map<Path, Boolean> recordsByDirectory = new HashMap<>();
    try {
      for (Map.Entry<Path, List<Path>> group :
          absentFiles.stream().collect(Collectors.groupingBy(Path::getParent)).entrySet()) {
        for (Path root : findSearchRoots(group.getKey(), recordsByDirectory)) {
          readIdentities(
              group.getKey(),
              group.getValue(),
              identitiesByRoot.computeIfAbsent(root, _ -> new HashMap<>()));
        }
      }
      for (Map.Entry<Path, Map<String, Set<Path>>> search : identitiesByRoot.entrySet()) {
        if (!search.getValue().isEmpty()) {
          movedFiles.addAll(
              searchTree(search.getKey(), search.getValue(), listedLocations, isTracked));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return movedFiles;
  }

  private void readIdentities(
      Path directory, List<Path> files, Map<String, Set<Path>> filesByIdentity) throws IOException {
    Map<String, Path> filesByDigest = new HashMap<>();
    files.forEach(file -> filesByDigest.put(computeDigest(file), file));
    for (ObjectStore.ObjectInfo object : store.list(getPrefix(directory))) {
      byte[] content = store.get(object.name());
      for (String line :
          content == null ? List.<String>of() : new String(content, UTF_8).lines().toList()) {
        String[] parts = line.split(" ", 2);
        Path file = filesByDigest.get(parts[0]);
        if (file != null && parts.length == 2) {
          filesByIdentity.computeIfAbsent(parts[1], _ -> new HashSet<>()).add(file);
        }
      }
    }
  }

  /** The nearest root has a search of its own, since that of a recorded one may reach its limit. */
  private Set<Path> findSearchRoots(Path directory, Map<Path, Boolean> recordsByDirectory)
      throws IOException {
    Path nearestRoot = findSearchRoot(directory);
    Set<Path> roots = new HashSet<>(Set.of(nearestRoot));
    for (Path ancestor = nearestRoot; ancestor != null; ancestor = ancestor.getParent()) {
      if (!recordsByDirectory.containsKey(ancestor)) {
        recordsByDirectory.put(ancestor, store.get(getTableDirectoryName(ancestor)) != null);
      }
      if (recordsByDirectory.getOrDefault(ancestor, false)) {
        roots.add(findSearchRoot(ancestor));
      }
    }
    return roots;
  }

  /** Returns the parent of the table's directory, but stays below "/" and within the volume. */
  private static Path findSearchRoot(Path directory) throws IOException {
    Path root = OriginalDirectories.findExistingAncestor(directory).toRealPath();
    boolean isInTable = true;
    for (Path parent = root.getParent();
        isInTable
            && parent != null
            && parent.getParent() != null
            && !OriginalDirectories.isMountPoint(root);
        parent = root.getParent()) {
      isInTable = PARTITION_NAME.matcher(root.getFileName().toString()).matches();
      root = parent;
    }
    return root;
  }

  /**
   * Follows no link, and skips other volumes and what it cannot read. Below a directory that anyone
   * may write, such as /tmp, an equal file may be anyone's, so only an inode counts.
   */
  private static Set<Path> searchTree(
      Path root,
      Map<String, Set<Path>> filesByIdentity,
      Set<String> listedLocations,
      Predicate<String> isTracked)
      throws IOException {
    Set<Path> movedFiles = new HashSet<>();
    Set<Path> fileNames =
        Files.getPosixFilePermissions(root).contains(PosixFilePermission.OTHERS_WRITE)
            ? Set.of()
            : filesByIdentity.values().stream()
                .flatMap(Set::stream)
                .map(Path::getFileName)
                .collect(Collectors.toSet());
    Files.walkFileTree(
        root,
        new SimpleFileVisitor<>() {
          private int visitedCount;

          @Override
          public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
            try {
              return directory.equals(root) || !OriginalDirectories.isMountPoint(directory)
                  ? countVisit()
                  : FileVisitResult.SKIP_SUBTREE;
            } catch (IOException _) {
              return FileVisitResult.SKIP_SUBTREE;
            }
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            try {
              if (attributes.isRegularFile() && !listedLocations.contains(file.toString())) {
                movedFiles.addAll(
                    filesByIdentity.getOrDefault(formatIdentity(file, attributes), Set.of()));
                if (fileNames.contains(file.getFileName()) && !isTracked.test(file.toString())) {
                  findContentIdentity(file).map(filesByIdentity::get).ifPresent(movedFiles::addAll);
                }
              }
            } catch (IOException _) {
              // It was deleted since the listing.
            }
            return countVisit();
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure) {
            return countVisit();
          }

          private FileVisitResult countVisit() {
            return ++visitedCount < MAX_VISITED_COUNT
                ? FileVisitResult.CONTINUE
                : FileVisitResult.TERMINATE;
          }
        });
    return movedFiles;
  }

  /** The size and the time rule out a new file that has got a deleted one's inode. */
  private static String formatIdentity(Path file, BasicFileAttributes attributes)
      throws IOException {
    return "%s %d %s"
        .formatted(
            Files.getAttribute(file, "unix:ino"), attributes.size(), attributes.creationTime());
  }

  /** Hashes the name, the size and both ends of {@code file}, unless it is unreadable. */
  private static Optional<String> findContentIdentity(Path file) {
    if (!Files.isRegularFile(file)) {
      return Optional.empty();
    }
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      long size = input.length();
      int length = (int) Math.min(size, SAMPLE_BYTES);
      byte[] prefix = (file.getFileName() + "/" + size).getBytes(UTF_8);
      byte[] content = Arrays.copyOf(prefix, prefix.length + 2 * length);
      input.readFully(content, prefix.length, length);
      input.seek(size - length);
      input.readFully(content, prefix.length + length, length);
      return Optional.of(UUID.nameUUIDFromBytes(content).toString());
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** A path can hold an erased key. */
  private static String computeDigest(Path path) {
    return LocationAliases.computeDigest(path.toString()).toString();
  }

  private static String getTableDirectoryName(Path directory) {
    return DirectoryRecords.PREFIX + computeDigest(directory) + "-table";
  }

  private static String getPrefix(Path directory) {
    return DirectoryRecords.PREFIX + computeDigest(directory) + "/";
  }
}
