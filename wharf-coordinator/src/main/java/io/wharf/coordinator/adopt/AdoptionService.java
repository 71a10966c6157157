package io.wharf.coordinator.adopt;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.coordinator.scheduler.ShardAllocator;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.adopt.AdoptionResult;
import io.wharf.exec.adopt.SourceFile;
import io.wharf.protocol.maintenance.AdoptFiles;
import io.wharf.schema.Field;
import io.wharf.schema.FieldNames;
import io.wharf.schema.NameMapping;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableProperty;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ExternalFiles.ExternalFile;
import io.wharf.storage.HiveLayout;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.AdoptionRule;
import io.wharf.table.FileLedger;
import io.wharf.table.MovedNames;
import io.wharf.table.ResidualCopies;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.commit.FileMetadataLimit;
import io.wharf.table.gc.PublicationLease;
import io.wharf.table.model.Change;
import io.wharf.table.model.LoadedFile;
import io.wharf.table.model.LocationAliases;
import io.wharf.table.model.ResidualCopy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Computes the changes that adopt files. The caller commits them. Thread-safe. */
public final class AdoptionService {
  /**
   * The changes of one statement, which adds {@code rowCount} live rows in {@code files}.
   *
   * @param rowMarkers by file id: see {@link LoadedFile#createRowMarker}
   * @param containingFileIds the files in which {@link ContainedFiles} finds an adopted one
   * @param absentDigests those that the added files would have left under other paths
   * @param firstMarkers see {@link ContainedFiles#listFirstMarkers}
   */
  public record AdoptionPlan(
      List<Change> changes,
      List<DataFile> files,
      long rowCount,
      Map<Long, UUID> rowMarkers,
      Set<Long> containingFileIds,
      List<UUID> absentDigests,
      List<UUID> firstMarkers) {
    /** Omits the rows of files that have no deleted rows. The ledger still records those files. */
    public AdoptionPlan removeFiles(Set<Long> fileIds) {
      List<DataFile> kept = files.stream().filter(file -> !fileIds.contains(file.id())).toList();
      return new AdoptionPlan(
          changes.stream()
              .map(
                  change ->
                      change instanceof Change.WriteRows write && !write.addedFiles().isEmpty()
                          ? new Change.WriteRows(
                              write.tableId(), write.schemaVersion(), kept, Map.of())
                          : change)
              .toList(),
          kept,
          rowCount - countRows(files) + countRows(kept),
          rowMarkers,
          containingFileIds,
          absentDigests,
          firstMarkers);
    }
  }

  private static final int DIGEST_HEAP_BYTES = 48;

  private final Scheduler scheduler;
  private final ExternalFiles externalFiles;
  private final OriginalDirectories directories;
  private final String storeLocation;
  private final TableImporter importer;

  /** {@code storeLocation} is that of the warehouse: see {@link ObjectStores#getLocation}. */
  public AdoptionService(
      Scheduler scheduler,
      ExternalFiles externalFiles,
      ObjectStore store,
      String storeLocation,
      TableImporter importer) {
    directories = new OriginalDirectories(store);
    this.scheduler = scheduler;
    this.externalFiles = externalFiles;
    this.storeLocation = storeLocation;
    this.importer = importer;
  }

  /**
   * Adopts those of the files that match {@code pattern} which {@link AdoptionRule} adds. Their
   * directories name instants in {@code zone}.
   *
   * @param movedNames see {@link MovedNames#findMovedNames}
   */
  public AdoptionPlan planAddFiles(
      Snapshot snapshot,
      long tableId,
      Map<String, Field> movedNames,
      String pattern,
      AdoptionRule.CopiedFiles option,
      ZoneId zone,
      LongConsumer memoryReserver,
      Cancellation cancellation) {
    List<ExternalFile> files;
    try {
      files = HiveLayout.listDataFiles(externalFiles, pattern, memoryReserver);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    TableState table = requireNonNull(snapshot.findTable(tableId));
    TableDefinition definition = settleFormerNames(table, snapshot.getFileLedger(), movedNames);
    List<Change> changes = new ArrayList<>();
    if (!definition.equals(table.getDefinition())) {
      changes.add(new Change.AlterTable(definition));
    }
    List<String> aliases = new ArrayList<>();
    Map<LoadedFile, ExternalFile> candidates =
        readFingerprints(
            snapshot,
            definition,
            selectNewPaths(snapshot, table, files, aliases, changes),
            zone,
            cancellation);
    changes.addAll(planKnownPaths(snapshot, definition, files, option, zone, cancellation));
    FieldNames names = new FieldNames(definition);
    AdoptionRule.Decision decision =
        AdoptionRule.decideFiles(
            snapshot.getFileLedger(),
            definition,
            candidates.keySet(),
            option,
            file -> requireNonNull(candidates.get(file)).location(),
            file ->
                FileFingerprints.listVariants(
                    file, requireNonNull(candidates.get(file)).location(), names, zone));
    changes.addAll(decision.changes());
    List<SourceFile> sources = new ArrayList<>();
    List<UUID> absentDigests = new ArrayList<>();
    for (LoadedFile added : decision.addedFiles()) {
      ExternalFile file = requireNonNull(candidates.get(added));
      if (option != AdoptionRule.CopiedFiles.ADD) {
        List<UUID> variants = FileFingerprints.listVariants(added, file.location(), names, zone);
        memoryReserver.accept((long) DIGEST_HEAP_BYTES * variants.size());
        absentDigests.addAll(variants);
      }
      String matchedPart = ExternalFiles.getMatchedPart(pattern, file.location());
      sources.add(
          new SourceFile(
              file,
              HiveLayout.parseValues(names::findField, file.location(), zone),
              Set.copyOf(HiveLayout.parseValues(names::findField, matchedPart, zone).keySet()),
              HiveLayout.listColumnNames(file.location()),
              null));
      aliases.addAll(
          LinkHistory.listPartitionAliases(file, ExternalFiles.resolveLinks(file.location())));
    }
    changes.addAll(
        Change.EditAdoptions.planAddition(
            tableId, aliases.stream().map(LocationAliases::computeDigest).toList()));
    directories.recordTableDirectories(
        pattern, sources.stream().map(source -> source.file().location()).toList());
    return planAdoption(changes, definition, sources, absentDigests, snapshot, cancellation);
  }

  /**
   * Reads the adopted paths among {@code files} whose listed version is not recorded, since they
   * may have new rows. Returns the changes that record those versions.
   */
  private List<Change> planKnownPaths(
      Snapshot snapshot,
      TableDefinition table,
      List<ExternalFile> files,
      AdoptionRule.CopiedFiles option,
      ZoneId zone,
      Cancellation cancellation) {
    FileLedger ledger = snapshot.getFileLedger();
    List<ExternalFile> unconfirmed = new ArrayList<>();
    List<UUID> digests = new ArrayList<>();
    for (ExternalFile file : files) {
      String realPath = ExternalFiles.resolveLinks(file.location());
      String version = FileFingerprints.formatVersion(file, realPath);
      if (!ledger.hasAdopted(table.id(), realPath)
          || ledger.hasAdopted(table.id(), version)
          || file.size() == 0) {
        continue;
      }
      if (option.allowsSkipping() && file.versionTag() != null) {
        // The content does not matter, and may be unreadable.
        digests.add(LocationAliases.computeDigest(version));
      } else {
        unconfirmed.add(file);
      }
    }
    if (unconfirmed.isEmpty()) {
      return Change.EditAdoptions.planAddition(table.id(), digests);
    }
    FieldNames names = new FieldNames(table);
    Set<String> originals = listOriginals(snapshot, table.id());
    new FileFingerprints(snapshot, table, zone)
        .readFiles(unconfirmed, scheduler, cancellation)
        .forEach(
            (loaded, file) -> {
              String realPath = ExternalFiles.resolveLinks(file.location());
              // The upgrade from log formats 1 to 3 could fingerprint only the listed originals.
              boolean hasRecordedContent =
                  originals.contains(realPath) || ledger.hasRecordedContent(table.id(), loaded);
              if (hasRecordedContent && !option.allowsSkipping()) {
                AdoptionRule.requireKnownContent(
                    ledger,
                    table,
                    loaded,
                    FileFingerprints.listVariants(loaded, file.location(), names, zone),
                    file.location());
              }
              digests.addAll(loaded.fingerprints());
            });
    return Change.EditAdoptions.planAddition(table.id(), digests);
  }

  /** Returns the locations of a table's live files, and of the originals that purges wait for. */
  private static Set<String> listOriginals(Snapshot snapshot, long tableId) {
    return Stream.concat(
            requireNonNull(snapshot.findTable(tableId)).getFiles().stream()
                .map(version -> version.file().objectName()),
            snapshot.getResidualCopies().getSequences(tableId).keySet().stream()
                .map(ResidualCopy::location))
        .collect(Collectors.toSet());
  }

  /**
   * A table that was created from a query, or whose first rows were written, may be the copy of one
   * whose columns had other names. So its first ADD FILES sets {@code unknown_former_names}, unless
   * LIKE or a user has set the option. A name that a copy has moved to another column becomes a
   * former name of that column, unless adopted files have already given it a meaning.
   */
  private static TableDefinition settleFormerNames(
      TableState table, FileLedger ledger, Map<String, Field> movedNames) {
    TableDefinition definition = table.getDefinition();
    Map<String, String> properties = new HashMap<>(definition.properties());
    boolean mayBeCopy =
        table.getNextRowId() > 0
            || definition.properties().containsKey(FieldNames.CREATED_FROM_QUERY);
    if (mayBeCopy
        && !new FieldNames(definition).isOptionSettled()
        && !ledger.hasAdoptedPaths(definition.id())) {
      properties.put(TableProperty.UNKNOWN_FORMER_NAMES.name(), "true");
      properties.put(FieldNames.PRESUMED_COPY, "true");
    }
    Set<String> mappedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    mappedNames.addAll(NameMapping.getFieldIdsByName(definition).keySet());
    movedNames.forEach(
        (name, field) -> {
          if (!mappedNames.contains(name)) {
            properties.putIfAbsent(
                FieldNames.FORMER_NAME_PREFIX + name, String.valueOf(field.id()));
          }
        });
    return properties.equals(definition.properties())
        ? definition
        : definition.withProperties(Map.copyOf(properties));
  }

  /**
   * Returns the {@code files} whose real paths the table has not adopted. {@code aliases} and
   * {@code changes} receive what records the targets of links in stored paths.
   */
  private static List<ExternalFile> selectNewPaths(
      Snapshot snapshot,
      TableState table,
      List<ExternalFile> files,
      List<String> aliases,
      List<Change> changes) {
    long tableId = table.getDefinition().id();
    FileLedger ledger = snapshot.getFileLedger();
    LinkHistory links = new LinkHistory(ledger, tableId);
    Map<ExternalFile, String> unrecordedPaths = new LinkedHashMap<>();
    for (ExternalFile file : files) {
      String realPath = ExternalFiles.resolveLinks(file.location());
      if (!ledger.hasAdopted(tableId, realPath)
          || links.isUnresolvedLink(file.location(), realPath)) {
        unrecordedPaths.put(file, realPath);
      } else if (realPath.equals(file.location()) || !ledger.hasAdopted(tableId, file.location())) {
        links.requireSamePartition(file, realPath, realPath);
      }
    }
    Map<String, String> storedPaths =
        resolveLiveFiles(table, List.copyOf(unrecordedPaths.keySet()));
    List<ExternalFile> newFiles = new ArrayList<>();
    unrecordedPaths.forEach(
        (file, realPath) -> {
          String storedPath = storedPaths.get(realPath);
          if (storedPath != null) {
            links.requireSamePartition(file, realPath, storedPath);
            aliases.add(realPath);
          } else if (!ledger.hasAdopted(tableId, realPath)) {
            newFiles.add(file);
          }
          if (links.isUnresolvedLink(file.location(), realPath)) {
            aliases.addAll(LinkHistory.listLinkAliases(file.location(), realPath));
            Long sequence =
                snapshot
                    .getResidualCopies()
                    .getSequences(tableId)
                    .get(new ResidualCopy(ResidualCopy.Kind.ADOPTED_FILE, file.location()));
            if (sequence != null && storedPath == null) {
              changes.addAll(ResidualCopies.planLinkTarget(tableId, file.location(), sequence));
            }
          }
        });
    return newFiles;
  }

  /**
   * Returns, by real path, the stored paths of the live files that may be among {@code candidates}.
   * Earlier releases stored a path with its symbolic links.
   */
  private static Map<String, String> resolveLiveFiles(
      TableState table, List<ExternalFile> candidates) {
    Set<Long> sizes = candidates.stream().map(ExternalFile::size).collect(Collectors.toSet());
    return table.getFiles().stream()
        .map(FileVersion::file)
        .filter(file -> file.adoption() != null && sizes.contains(file.byteSize()))
        .map(DataFile::objectName)
        .collect(Collectors.toMap(ExternalFiles::resolveLinks, path -> path, (first, _) -> first));
  }

  /** Creates {@code target} with the columns and rows of the table at {@code location}. */
  public AdoptionPlan planImport(
      Snapshot snapshot,
      TableDefinition target,
      String location,
      LongConsumer memoryReserver,
      Cancellation cancellation) {
    TableImporter.SourceTable source =
        importer.readTable(location, target, externalFiles, memoryReserver);
    Set<LoadedFile> files =
        readFingerprints(
                snapshot,
                source.definition(),
                source.files().stream().map(SourceFile::file).toList(),
                ZoneOffset.UTC,
                cancellation)
            .keySet();
    return planAdoption(
        List.of(
            new Change.CreateTable(source.definition()),
            new Change.RecordAdoption(target.id(), List.copyOf(files), /* addsCopies= */ true)),
        source.definition(),
        source.files(),
        List.of(),
        snapshot,
        cancellation);
  }

  private Map<LoadedFile, ExternalFile> readFingerprints(
      Snapshot snapshot,
      TableDefinition table,
      List<ExternalFile> files,
      ZoneId zone,
      Cancellation cancellation) {
    List<String> collectedDirectories =
        Stream.of(
                ObjectNames.DATA_PREFIX,
                PublicationLease.TABLE_PREFIX,
                PublicationLease.LOCATION_PREFIX,
                PublicationLease.LEASE_PREFIX)
            .map(prefix -> storeLocation + prefix)
            .flatMap(
                directory ->
                    Stream.of(
                        directory, ExternalFiles.resolveLinks(directory).replaceFirst("/?$", "/")))
            .toList();
    for (ExternalFile file : files) {
      String location = file.location();
      if (Stream.of(location, ExternalFiles.resolveLinks(location))
          .anyMatch(path -> collectedDirectories.stream().anyMatch(path::startsWith))) {
        throw WharfException.format(
            SqlState.INVALID_PARAMETER_VALUE,
            "cannot adopt file \"%s\": it belongs to this warehouse, whose VACUUM may delete it",
            location);
      }
    }
    return new FileFingerprints(snapshot, table, zone).readFiles(files, scheduler, cancellation);
  }

  private AdoptionPlan planAdoption(
      List<Change> earlierChanges,
      TableDefinition table,
      List<SourceFile> sources,
      List<UUID> absentDigests,
      Snapshot snapshot,
      Cancellation cancellation) {
    List<SourceFile> realSources = sources.stream().map(SourceFile::withRealPath).toList();
    directories.recordDirectories(
        realSources.stream().map(source -> source.file().location()).toList());
    List<DataFile> files = new ArrayList<>();
    Map<Long, DeletionVector> sourceDeletes = new HashMap<>();
    Map<Long, UUID> rowDigests = new HashMap<>();
    ContainedFiles containedFiles = new ContainedFiles(snapshot.getFileLedger(), table.id());
    Map<Long, List<UUID>> hashMarkers = new HashMap<>();
    Map<String, Integer> addedNames = new HashMap<>();
    AtomicLong encodedFileBytes = new AtomicLong();
    new FileBatches(scheduler, snapshot.getSequence(), cancellation)
        .<SourceFile, AdoptionResult>callWorkers(
            realSources, (context, batch) -> AdoptFiles.create(context, table, batch))
        .forEachOrdered(
            result -> {
              FileMetadataLimit.requireStatementFits(
                  encodedFileBytes.addAndGet(
                      result.encodedFiles().stream().mapToLong(file -> file.length).sum()));
              files.addAll(result.decodeFiles());
              rowDigests.putAll(result.rowDigests());
              result
                  .smallestHashes()
                  .forEach(
                      (fileId, hashes) -> {
                        hashMarkers.put(fileId, ContainedFiles.createMarkers(hashes));
                        containedFiles.addFile(fileId, hashes);
                      });
              sourceDeletes.putAll(result.positionDeletes());
              addedNames.putAll(result.addedNames());
            });
    Map<Long, Long> newIds = ShardAllocator.allocateIds(files, scheduler.findPlacement(table));
    Map<Long, DeletionVector> positionDeletes = new HashMap<>();
    sourceDeletes.forEach(
        (fileId, deleted) -> positionDeletes.put(requireNonNull(newIds.get(fileId)), deleted));
    Map<Long, UUID> rowMarkers = new HashMap<>();
    Map<Long, List<UUID>> allMarkers = new HashMap<>();
    rowDigests.forEach(
        (fileId, digest) -> {
          long newId = requireNonNull(newIds.get(fileId));
          UUID marker = LoadedFile.createRowMarker(digest);
          rowMarkers.put(newId, marker);
          allMarkers.put(
              newId,
              Stream.concat(Stream.of(marker), requireNonNull(hashMarkers.get(fileId)).stream())
                  .toList());
        });
    List<Change> changes = new ArrayList<>(earlierChanges);
    changes.replaceAll(
        change ->
            change instanceof Change.RecordAdoption adoption
                ? addRowMarkers(adoption, files, allMarkers)
                : change);
    TableDefinition mapped = table;
    if (!addedNames.isEmpty()) {
      mapped = NameMapping.addNames(table, addedNames);
      changes.add(new Change.AlterTable(mapped));
    }
    changes.add(new Change.WriteRows(table.id(), mapped.schemaVersion(), files, Map.of()));
    changes.add(
        new Change.WriteRows(table.id(), mapped.schemaVersion(), List.of(), positionDeletes));
    return new AdoptionPlan(
        changes,
        files,
        countRows(files)
            - positionDeletes.values().stream().mapToLong(DeletionVector::cardinality).sum(),
        rowMarkers,
        containedFiles.findContainingFiles().stream().map(newIds::get).collect(Collectors.toSet()),
        absentDigests,
        containedFiles.listFirstMarkers());
  }

  private static Change addRowMarkers(
      Change.RecordAdoption adoption, List<DataFile> files, Map<Long, List<UUID>> rowMarkers) {
    Map<UUID, List<UUID>> markersByPath = new HashMap<>();
    files.forEach(
        file ->
            markersByPath.put(
                LocationAliases.computeDigest(file.objectName()),
                requireNonNull(rowMarkers.get(file.id()))));
    return new Change.RecordAdoption(
        adoption.tableId(),
        adoption.files().stream()
            .map(file -> file.withMarkers(markersByPath.getOrDefault(file.pathDigest(), List.of())))
            .toList(),
        adoption.addsCopies());
  }

  private static long countRows(List<DataFile> files) {
    return files.stream().mapToLong(DataFile::rowCount).sum();
  }
}
