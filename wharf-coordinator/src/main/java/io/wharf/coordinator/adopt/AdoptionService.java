package io.wharf.coordinator.adopt;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.coordinator.scheduler.ShardAllocator;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.adopt.AdoptionResult;
import io.wharf.exec.adopt.SourceFile;
import io.wharf.exec.morsel.Priority;
import io.wharf.protocol.maintenance.AdoptFiles;
import io.wharf.protocol.task.StatementContext;
import io.wharf.schema.FieldNames;
import io.wharf.schema.NameMapping;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableProperty;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ExternalFiles.ExternalFile;
import io.wharf.storage.HiveLayout;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.AdoptionHistory;
import io.wharf.table.TableState;
import io.wharf.table.commit.FileMetadataLimit;
import io.wharf.table.gc.PublicationLease;
import io.wharf.table.model.Change;
import io.wharf.table.model.ResidualCopy;
import io.wharf.text.DateOrder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Computes the changes that adopt files. The caller commits them. Thread-safe. */
public final class AdoptionService {
  private static final int MAX_FILES_PER_REQUEST = 512;
  private static final int REQUESTS_PER_WORKER = 4;

  /**
   * The changes of one statement, which adds {@code rowCount} live rows in {@code fileCount} files.
   */
  public record AdoptionPlan(List<Change> changes, int fileCount, long rowCount) {}

  private final Scheduler scheduler;
  private final ExternalFiles externalFiles;
  private final String storeLocation;
  private final TableImporter importer;

  /** {@code storeLocation} is that of the warehouse: see {@link ObjectStores#getLocation}. */
  public AdoptionService(
      Scheduler scheduler,
      ExternalFiles externalFiles,
      String storeLocation,
      TableImporter importer) {
    this.scheduler = scheduler;
    this.externalFiles = externalFiles;
    this.storeLocation = storeLocation;
    this.importer = importer;
  }

  /**
   * Adopts the files that match {@code pattern} and that {@code table} has never adopted. Their
   * directories name instants in {@code zone}. {@code originals} are the table's residual copies.
   */
  public AdoptionPlan planAddFiles(
      TableState table,
      Map<ResidualCopy, Long> originals,
      String pattern,
      ZoneId zone,
      long startSequence,
      Cancellation cancellation) {
    List<ExternalFile> files;
    try {
      files = HiveLayout.listDataFiles(externalFiles, pattern);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    LinkHistory links = new LinkHistory(table, externalFiles);
    files.forEach(
        file -> links.requireSamePartition(file, ExternalFiles.resolveLinks(file.location())));
    Set<String> linkTargets = links.findUnrecordedTargets(files, originals.keySet());
    List<ExternalFile> unknownLinks = files.stream().filter(links::isUnknownLink).toList();
    files = files.stream().filter(links::mayBeNew).toList();
    FieldNames names = new FieldNames(table.getDefinition());
    Map<String, String> storedPaths = resolveLiveFiles(table, files);
    List<SourceFile> sources = new ArrayList<>();
    List<String> aliases = new ArrayList<>();
    for (ExternalFile file : files) {
      String realPath = ExternalFiles.resolveLinks(file.location());
      if (!table.hasAdopted(realPath) && !storedPaths.containsKey(realPath)) {
        if ((linkTargets.contains(realPath)
                || table.mayHaveCopied(file.location())
                || table.mayHaveCopied(realPath))
            && isSkippedAsCopy(table, file)) {
          aliases.add(realPath);
          aliases.addAll(links.listContentAliases(file, realPath));
          continue;
        }
        links.requireNewContent(file);
        String matchedPart = ExternalFiles.getMatchedPart(pattern, file.location());
        sources.add(
            new SourceFile(
                file,
                HiveLayout.parseValues(names::findField, file.location(), zone),
                Set.copyOf(HiveLayout.parseValues(names::findField, matchedPart, zone).keySet()),
                HiveLayout.listColumnNames(file.location()),
                null));
        aliases.addAll(links.listContentAliases(file, realPath));
        aliases.addAll(LinkHistory.listPartitionAliases(file, realPath));
      } else if (!table.hasAdopted(LinkHistory.formatLink(file, realPath))) {
        HiveLayout.requireSamePartition(
            file.location(), storedPaths.getOrDefault(realPath, realPath));
        aliases.addAll(links.listContentAliases(file, realPath));
        if (!table.hasAdopted(realPath)) {
          aliases.add(realPath);
        }
      }
    }
    long tableId = table.getDefinition().id();
    List<Change> changes = new ArrayList<>();
    Set<String> livePaths = resolveLiveFiles(table, unknownLinks).keySet();
    for (ExternalFile file : unknownLinks) {
      aliases.addAll(links.listLinkAliases(file));
      Long sequence =
          originals.get(new ResidualCopy(ResidualCopy.Kind.ADOPTED_FILE, file.location()));
      if (sequence != null && !livePaths.contains(ExternalFiles.resolveLinks(file.location()))) {
        changes.addAll(AdoptionHistory.planLinkTarget(tableId, file.location(), sequence));
      }
    }
    changes.addAll(AdoptionHistory.planAliases(tableId, aliases));
    changes.addAll(AdoptionHistory.planCopyMarkers(tableId, linkTargets));
    return planAdoption(changes, table.getDefinition(), sources, startSequence, cancellation);
  }

  /** The table may have rows of {@code file}, so this fails unless its option says what to do. */
  private static boolean isSkippedAsCopy(TableState table, ExternalFile file) {
    String action = table.getDefinition().getProperty(TableProperty.COPIED_FILES);
    if (action.equals("refuse")) {
      throw WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "table \"%s\" may have rows of \"%s\", from a table that it replaces or through a symbolic link: run ALTER TABLE ... SET (copied_files = 'skip') to skip such files, or SET (copied_files = 'add') to add all their rows",
          table.getDefinition().name(),
          file.location());
    }
    return action.equals("skip");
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
      TableDefinition target, String location, long startSequence, Cancellation cancellation) {
    TableImporter.SourceTable source = importer.readTable(location, target, externalFiles);
    return planAdoption(
        List.of(new Change.CreateTable(source.definition())),
        source.definition(),
        source.files(),
        startSequence,
        cancellation);
  }

  private AdoptionPlan planAdoption(
      List<Change> earlierChanges,
      TableDefinition table,
      List<SourceFile> sources,
      long startSequence,
      Cancellation cancellation) {
    List<String> collectedDirectories =
        Stream.of(ObjectNames.DATA_PREFIX, PublicationLease.LOCATION_PREFIX)
            .map(prefix -> storeLocation + prefix)
            .flatMap(
                directory ->
                    Stream.of(
                        directory, ExternalFiles.resolveLinks(directory).replaceFirst("/?$", "/")))
            .toList();
    for (SourceFile source : sources) {
      String location = source.file().location();
      if (Stream.of(location, ExternalFiles.resolveLinks(location))
          .anyMatch(path -> collectedDirectories.stream().anyMatch(path::startsWith))) {
        throw WharfException.format(
            SqlState.INVALID_PARAMETER_VALUE,
            "cannot adopt file \"%s\": it belongs to this warehouse, whose VACUUM may delete it",
            location);
      }
    }
    List<DataFile> files = new ArrayList<>();
    Map<Long, DeletionVector> sourceDeletes = new HashMap<>();
    Map<String, Integer> addedNames = new HashMap<>();
    for (AdoptionResult result :
        runOnWorkers(
            table,
            sources.stream().map(SourceFile::withRealPath).toList(),
            startSequence,
            cancellation)) {
      files.addAll(result.decodeFiles());
      sourceDeletes.putAll(result.positionDeletes());
      addedNames.putAll(result.addedNames());
    }
    Map<Long, Long> newIds = ShardAllocator.allocateIds(files);
    Map<Long, DeletionVector> positionDeletes = new HashMap<>();
    sourceDeletes.forEach(
        (fileId, deleted) -> positionDeletes.put(requireNonNull(newIds.get(fileId)), deleted));
    List<Change> changes = new ArrayList<>(earlierChanges);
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
        files.size(),
        files.stream().mapToLong(DataFile::rowCount).sum()
            - positionDeletes.values().stream().mapToLong(DeletionVector::cardinality).sum());
  }

  private List<AdoptionResult> runOnWorkers(
      TableDefinition table,
      List<SourceFile> sources,
      long startSequence,
      Cancellation cancellation) {
    int parallelism = REQUESTS_PER_WORKER * Math.max(1, scheduler.getWorkerCount());
    AtomicLong encodedFileBytes = new AtomicLong();
    return sources.stream()
        .gather(
            Gatherers.<SourceFile>windowFixed(
                Math.clamp(sources.size() / parallelism, 1, MAX_FILES_PER_REQUEST)))
        .gather(
            Gatherers.mapConcurrent(
                parallelism,
                batch -> {
                  cancellation.throwIfRequested();
                  StatementContext context =
                      scheduler.createContext(
                          new EvaluationContext(ZoneOffset.UTC, DateOrder.UNSPECIFIED, 0),
                          startSequence,
                          Priority.BACKGROUND,
                          false);
                  AdoptionResult result =
                      scheduler.callOwner(
                          DataFile.createId(),
                          context,
                          new AdoptFiles(context, 0, table, batch),
                          cancellation);
                  FileMetadataLimit.requireStatementFits(
                      encodedFileBytes.addAndGet(
                          result.encodedFiles().stream().mapToLong(file -> file.length).sum()));
                  return result;
                }))
        .toList();
  }
}
