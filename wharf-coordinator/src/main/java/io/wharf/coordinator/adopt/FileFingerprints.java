package io.wharf.coordinator.adopt;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.protocol.maintenance.IdentifyFiles;
import io.wharf.schema.FieldNames;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ExternalFiles.ExternalFile;
import io.wharf.storage.HiveLayout;
import io.wharf.storage.parquet.ParquetIdentity;
import io.wharf.table.Snapshot;
import io.wharf.table.model.LoadedFile;
import io.wharf.table.model.LocationAliases;
import java.time.ZoneId;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Computes the digests of the Parquet files that are loaded into {@code table}. Their directories
 * name instants in {@code zone}.
 */
public record FileFingerprints(Snapshot snapshot, TableDefinition table, ZoneId zone) {
  private static final int MAX_REMOVED_DIRECTORY_COUNT = 8;

  /** Reads the ends of {@code files} on the workers, and returns those that have rows, in order. */
  public Map<LoadedFile, ExternalFile> readFiles(
      List<ExternalFile> files, Scheduler scheduler, Cancellation cancellation) {
    Iterator<ParquetIdentity> identities =
        new FileBatches(scheduler, snapshot.getSequence(), cancellation)
            .<ExternalFile, IdentifyFiles.Result>callWorkers(files, IdentifyFiles::new)
            .flatMap(result -> result.identities().stream())
            .toList()
            .iterator();
    FieldNames names = new FieldNames(table);
    Map<LoadedFile, ExternalFile> loadedFiles = new LinkedHashMap<>();
    for (ExternalFile file : files) {
      ParquetIdentity identity = identities.next();
      if (identity.hasRows()) {
        String realPath = ExternalFiles.resolveLinks(file.location());
        List<UUID> fingerprints = listRecordedDigests(identity, file, realPath, names);
        loadedFiles.put(
            new LoadedFile(
                LocationAliases.computeDigest(realPath),
                fingerprints,
                fingerprints.contains(identity.contentDigest()) ? null : identity.contentDigest(),
                new LinkHistory(snapshot.getFileLedger(), table.id())
                    .findLinkDigest(file.location(), realPath),
                isExport(identity)),
            file);
      }
    }
    return loadedFiles;
  }

  /** The first digest has no directory values unless those supply a column. */
  private List<UUID> listRecordedDigests(
      ParquetIdentity identity, ExternalFile file, String realPath, FieldNames names) {
    DirectoryValues directories = new DirectoryValues(file.location(), names, zone);
    UUID content = identity.contentDigest();
    Set<UUID> digests =
        new LinkedHashSet<>(
            computeFingerprints(identity, file.location(), name -> names.findField(name) != null)
                .reversed());
    digests.add(computeFingerprint(content, directories.normalizeAssignments()));
    if (directories.getColumnCount() > 0) {
      digests.add(LoadedFile.createDepthMarker(content, directories.getColumnCount()));
    }
    if (file.versionTag() != null) {
      digests.add(LocationAliases.computeDigest(formatVersion(file, realPath)));
    }
    digests.add(LoadedFile.createContentMarker(LocationAliases.computeDigest(realPath)));
    return List.copyOf(digests);
  }

  /** Returns the alias by which a repeated ADD FILES knows that a path is unchanged. */
  static String formatVersion(ExternalFile file, String realPath) {
    return realPath + "\0version " + file.size() + " " + file.versionTag();
  }

  /**
   * Returns digests that the content of {@code file} has left if it was loaded from directories
   * that do not contradict those of {@code location}: with other spellings, or with fewer or more
   * columns.
   */
  static List<UUID> listVariants(LoadedFile file, String location, FieldNames names, ZoneId zone) {
    DirectoryValues directories = new DirectoryValues(location, names, zone);
    UUID content = file.getContentDigest();
    return Stream.concat(
            directories.listSpellings().stream().map(values -> computeFingerprint(content, values)),
            IntStream.rangeClosed(1, MAX_REMOVED_DIRECTORY_COUNT)
                .mapToObj(
                    count ->
                        LoadedFile.createDepthMarker(
                            content, directories.getColumnCount() + count)))
        .toList();
  }

  /** The exports of log formats 1 to 3 have no warehouse id. */
  private boolean isExport(ParquetIdentity identity) {
    UUID exporterId = identity.exporterId();
    return exporterId == null
        ? identity.isWrittenByWharf()
        : exporterId.equals(snapshot.getWarehouseId())
            || snapshot.getFileLedger().contains(exporterId);
  }

  /**
   * Equal files in two partitions hold different rows, so a fingerprint includes the values in the
   * directory names. One has all values, and matches in every table. Another has only those of
   * columns, and matches a copy in a directory such as {@code run=2/}. Usually both are equal.
   */
  static List<UUID> computeFingerprints(
      ParquetIdentity identity, String location, Predicate<String> isColumn) {
    Map<String, String> values = new TreeMap<>(HiveLayout.parseAssignments(location));
    UUID withAllValues = computeFingerprint(identity.contentDigest(), values);
    values.keySet().removeIf(isColumn.negate());
    return Stream.of(withAllValues, computeFingerprint(identity.contentDigest(), values))
        .distinct()
        .toList();
  }

  private static UUID computeFingerprint(UUID contentDigest, Map<String, String> values) {
    if (values.isEmpty()) {
      return contentDigest;
    }
    StringBuilder text = new StringBuilder(contentDigest.toString());
    values.forEach((name, value) -> text.append('/').append(name).append('=').append(value));
    return UUID.nameUUIDFromBytes(text.toString().getBytes(UTF_8));
  }
}
