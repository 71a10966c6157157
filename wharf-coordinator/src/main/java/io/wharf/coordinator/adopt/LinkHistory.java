package io.wharf.coordinator.adopt;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ExternalFiles.ExternalFile;
import io.wharf.storage.HiveLayout;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.ResidualCopy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.InvalidPathException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a table records about the symbolic links that ADD FILES followed, as aliases among its
 * adopted locations. Only their digests are stored, so an alias can be tested but not listed.
 */
public record LinkHistory(TableState table, ExternalFiles externalFiles) {
  /** The end of a Parquet file is its footer, with the sizes and bounds of its columns. */
  private static final int FINGERPRINT_BYTES = 16 << 10;

  /** A link may move, so it is recorded only together with its target. */
  static String formatLink(ExternalFile file, String realPath) {
    return formatLink(file.location(), realPath);
  }

  private static String formatLink(String location, String realPath) {
    return location + " -> " + realPath;
  }

  /**
   * Returns those of a table's residual {@code locations} that are links to a live file of that
   * table, or that have moved to one of another table. They no longer lead to an original, and
   * deleting them would delete the live file.
   */
  public static Set<String> findLinksToLiveFiles(
      Snapshot snapshot, long tableId, List<String> locations) {
    Map<String, String> targetsByLink = new HashMap<>();
    for (String location : locations) {
      String realPath = resolveLinksIfReadable(location);
      if (!realPath.equals(location)) {
        targetsByLink.put(location, realPath);
      }
    }
    if (targetsByLink.isEmpty()) {
      return Set.of();
    }
    TableState owner = snapshot.findTable(tableId);
    Set<String> links = new TreeSet<>();
    for (TableState reader : snapshot.getTables()) {
      Set<String> livePaths =
          reader.getFiles().stream()
              .map(version -> version.file().objectName())
              .filter(ExternalFiles::isLocation)
              .map(LinkHistory::resolveLinksIfReadable)
              .collect(Collectors.toSet());
      targetsByLink.forEach(
          (link, realPath) -> {
            if (livePaths.contains(realPath)
                && (reader.getDefinition().id() == tableId
                    || (owner != null
                        && owner.hasAdopted(formatLinkMarker(link))
                        && !owner.hasAdopted(formatLink(link, realPath))))) {
              links.add(link);
            }
          });
    }
    return links;
  }

  /** Returns whether {@code location} leads to an existing file through a symbolic link. */
  public static boolean isLink(String location) {
    return !resolveLinksIfReadable(location).equals(location);
  }

  /** An unreadable path must stay listed as a residual copy, without failing the statement. */
  private static String resolveLinksIfReadable(String location) {
    try {
      return ExternalFiles.resolveLinks(location);
    } catch (UncheckedIOException | InvalidPathException _) {
      return location;
    }
  }

  /**
   * Returns the unrecorded real paths of the adopted locations among {@code files}, and among the
   * {@code originals} that share a name with a new file. Earlier releases recorded only a link,
   * which may have moved since, so the table may or may not have the rows of its present target.
   */
  Set<String> findUnrecordedTargets(List<ExternalFile> files, Set<ResidualCopy> originals) {
    Set<String> newNames =
        files.stream()
            .map(ExternalFile::location)
            .filter(location -> !table.hasAdopted(location))
            .map(LinkHistory::getFileName)
            .collect(Collectors.toSet());
    return Stream.concat(
            files.stream().map(ExternalFile::location),
            originals.stream()
                .filter(copy -> copy.kind() == ResidualCopy.Kind.ADOPTED_FILE)
                .map(ResidualCopy::location)
                .filter(location -> newNames.contains(getFileName(location))))
        .filter(location -> table.hasAdopted(location) && !isKnownLink(location))
        .map(ExternalFiles::resolveLinks)
        .filter(realPath -> !table.hasAdopted(realPath) && !table.mayHaveCopied(realPath))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns whether the adopted {@code location} is a link whose target was recorded later. */
  private boolean isKnownLink(String location) {
    return table.hasAdopted(formatLinkMarker(location));
  }

  /** Returns whether {@code file} has an adopted location that is a link without a known target. */
  boolean isUnknownLink(ExternalFile file) {
    return table.hasAdopted(file.location())
        && !isKnownLink(file.location())
        && !ExternalFiles.resolveLinks(file.location()).equals(file.location());
  }

  /** Returns the aliases by which {@link #mayBeNew} notices that an unknown link has moved. */
  List<String> listLinkAliases(ExternalFile file) {
    List<String> aliases =
        new ArrayList<>(listContentAliases(file, ExternalFiles.resolveLinks(file.location())));
    aliases.add(formatLinkMarker(file.location()));
    return aliases;
  }

  /** An adopted location can lead to a new file only if it is a link that has moved. */
  boolean mayBeNew(ExternalFile file) {
    return !table.hasAdopted(file.location())
        || (isKnownLink(file.location())
            && !table.hasAdopted(formatLink(file, ExternalFiles.resolveLinks(file.location()))));
  }

  private static String formatLinkMarker(String location) {
    return location + "\0link";
  }

  private static String getFileName(String location) {
    return location.substring(location.lastIndexOf('/') + 1);
  }

  /** Returns the aliases that {@link #requireNewContent} tests. */
  List<String> listContentAliases(ExternalFile file, String realPath) {
    return realPath.equals(file.location())
        ? List.of()
        : List.of(formatLink(file, realPath), formatSize(file), readFingerprint(file));
  }

  /** Fails if {@code file}, whose real path is new, may be an adopted file that has moved. */
  void requireNewContent(ExternalFile file) {
    if (table.hasAdopted(formatSize(file)) && table.hasAdopted(readFingerprint(file))) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "\"%s\" has a new real path, but the size and footer of the file that was adopted through this path: if that file has moved, name only the new files; otherwise use COPY",
          file.location());
    }
  }

  /** Returns the aliases that {@link #requireSamePartition} tests. */
  static List<String> listPartitionAliases(ExternalFile file, String realPath) {
    Map<String, String> realValues = HiveLayout.parseAssignments(realPath);
    List<String> aliases = new ArrayList<>();
    HiveLayout.parseAssignments(file.location())
        .forEach(
            (name, value) -> {
              if (!value.equals(realValues.get(name))) {
                aliases.add(formatAssignment(realPath, name, ""));
                aliases.add(formatAssignment(realPath, name, "=" + value));
              }
            });
    return aliases;
  }

  /**
   * Fails if the directories of {@code file} contradict the link by which {@code realPath} was
   * adopted.
   */
  void requireSamePartition(ExternalFile file, String realPath) {
    HiveLayout.parseAssignments(file.location())
        .forEach(
            (name, value) -> {
              if (table.hasAdopted(formatAssignment(realPath, name, ""))
                  && !table.hasAdopted(formatAssignment(realPath, name, "=" + value))) {
                throw WharfException.format(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "\"%s\" was adopted through a symbolic link in another partition of \"%s\": replace it with a copy, or remove it",
                    file.location(),
                    name);
              }
            });
  }

  private static String formatAssignment(String realPath, String name, String suffix) {
    return realPath + "\0directory " + name + suffix;
  }

  private static String formatSize(ExternalFile file) {
    return file.location() + "\0size " + file.size();
  }

  private String readFingerprint(ExternalFile file) {
    byte[] tail = new byte[(int) Math.min(file.size(), FINGERPRINT_BYTES)];
    try {
      externalFiles.readRange(file.location(), file.size() - tail.length, tail.length, tail);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return formatSize(file) + " tail " + UUID.nameUUIDFromBytes(tail);
  }
}
