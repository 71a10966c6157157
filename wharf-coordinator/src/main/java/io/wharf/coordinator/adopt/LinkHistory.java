package io.wharf.coordinator.adopt;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ExternalFiles.ExternalFile;
import io.wharf.storage.HiveLayout;
import io.wharf.table.FileLedger;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.LocationAliases;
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
import org.jspecify.annotations.Nullable;

/**
 * What a table records about the symbolic links that ADD FILES followed, as aliases among its
 * adopted locations. Only their digests are stored, so an alias can be tested but not listed.
 */
public record LinkHistory(FileLedger ledger, long tableId) {
  private boolean hasAlias(String alias) {
    return ledger.hasAdopted(tableId, alias);
  }

  /** A link may move, so it is recorded only together with its target. */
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
    LinkHistory owner = new LinkHistory(snapshot.getFileLedger(), tableId);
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
                    || (owner.hasAlias(formatLinkMarker(link))
                        && !owner.hasAlias(formatLink(link, realPath))))) {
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
   * Returns the digest of {@code location} if it has a link whose target the table has never
   * recorded, and otherwise null. Log formats 1 and 2 recorded only such a location, and the link
   * may have moved.
   */
  @Nullable UUID findLinkDigest(String location, String realPath) {
    return location.equals(realPath) || hasAlias(formatLinkMarker(location))
        ? null
        : LocationAliases.computeDigest(location);
  }

  /** Returns whether the table has adopted {@code location}, but not recorded its link's target. */
  boolean isUnresolvedLink(String location, String realPath) {
    return findLinkDigest(location, realPath) != null && hasAlias(location);
  }

  /** Returns the aliases that record the target of an unresolved link, which may then move. */
  static List<String> listLinkAliases(String location, String realPath) {
    return List.of(
        formatLink(location, realPath),
        formatLinkMarker(location),
        LocationAliases.formatLinkTarget(realPath));
  }

  private static String formatLinkMarker(String location) {
    return location + "\0link";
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
   * Fails if the directories of {@code file} contradict the path by which {@code realPath} was
   * adopted.
   */
  void requireSamePartition(ExternalFile file, String realPath, String storedPath) {
    Map<String, String> storedValues = HiveLayout.parseAssignments(storedPath);
    HiveLayout.parseAssignments(file.location())
        .forEach(
            (name, value) -> {
              boolean isSame =
                  hasAlias(formatAssignment(realPath, name, ""))
                      ? hasAlias(formatAssignment(realPath, name, "=" + value))
                      : storedValues.getOrDefault(name, value).equals(value);
              if (!isSame) {
                throw WharfException.format(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "\"%s\" and an adopted path are one file in two partitions of \"%s\": replace the symbolic link with a copy, or remove it",
                    file.location(),
                    name);
              }
            });
  }

  private static String formatAssignment(String realPath, String name, String suffix) {
    return realPath + "\0directory " + name + suffix;
  }
}
