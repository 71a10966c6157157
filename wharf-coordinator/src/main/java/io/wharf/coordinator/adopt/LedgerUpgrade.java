package io.wharf.coordinator.adopt;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.maintenance.MaintenanceCommits;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.rpc.PeriodicTask;
import io.wharf.schema.FieldNames;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableProperty;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ExternalFiles.ExternalFile;
import io.wharf.storage.parquet.ParquetIdentity;
import io.wharf.table.FileLedger;
import io.wharf.table.ResidualCopies;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.table.model.LocationAliases;
import io.wharf.table.model.ResidualCopy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the file ledger of a warehouse from log formats 1 to 3 what those did not record: the files
 * and originals of the tables in the retained history, and the fingerprints of the files that still
 * exist. Each step is logged and can be repeated, so any coordinator can continue it. Thread-safe.
 */
public final class LedgerUpgrade {
  private static final Logger LOGGER = LoggerFactory.getLogger(LedgerUpgrade.class);
  private static final String COMMAND_TAG = "UPGRADE";
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final int FILES_PER_COMMIT = 512;
  private static final int CONCURRENT_FILE_COUNT = 64;

  /** Format 3 marked a file whose rows a table may have copied by this version of its digest. */
  private static final int COPY_MARKER_VERSION = 8;

  /** It marked the tables that a table had copied from by UUIDs of this version. */
  private static final int SOURCE_MARKER_VERSION = 9;

  private static final int DIGEST_VERSION = 3;
  private static final int VERSION_SHIFT = 12;

  private final CommitService commits;
  private final ExternalFiles externalFiles;
  private final ReentrantLock lock = new ReentrantLock();

  public LedgerUpgrade(CommitService commits, ExternalFiles externalFiles) {
    this.commits = commits;
    this.externalFiles = externalFiles;
  }

  /** Starts the task that upgrades the ledger while this node is the committer. */
  public PeriodicTask startTask() {
    return PeriodicTask.start(
        "file ledger upgrade",
        INTERVAL,
        () -> {
          if (commits.isCommitter()) {
            completeUpgrade(new Cancellation(Duration.ZERO));
          }
        });
  }

  /** Returns once the ledger needs no upgrade. */
  public void completeUpgrade(Cancellation cancellation) {
    while (!lock.tryLock()) {
      cancellation.throwIfRequested();
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }
    try {
      MaintenanceCommits.retryWhileSuperseded(
          COMMAND_TAG,
          cancellation,
          () ->
              !commits.getLastKnownSnapshot().getFileLedger().needsUpgrade()
                  || tryUpgrade(commits.getFreshSnapshot(), cancellation));
    } finally {
      lock.unlock();
    }
  }

  private boolean tryUpgrade(Snapshot snapshot, Cancellation cancellation) {
    if (!snapshot.getFileLedger().needsUpgrade()) {
      return true;
    }
    Snapshot oldest =
        commits.getHistory().getSnapshot(snapshot.getWarehouseWatermark().snapshotSequence());
    Set<String> listedLocations = listOriginals(snapshot);
    Set<String> locations = listOriginals(oldest);
    locations.addAll(listedLocations);
    locations.addAll(
        commits.getHistory().listAdoptedLocations(oldest.getSequence(), snapshot.getSequence()));
    Map<String, ParquetIdentity> identities = readIdentities(locations, cancellation);

    Set<UUID> digests = new TreeSet<>();
    for (Snapshot known : List.of(oldest, snapshot)) {
      known.getFileLedger().listDigests().forEach(digest -> digests.add(removeCopyMarker(digest)));
    }
    locations.forEach(location -> digests.add(LocationAliases.computeDigest(location)));
    identities.forEach(
        (location, identity) ->
            digests.addAll(FileFingerprints.computeFingerprints(identity, location, _ -> true)));
    digests.removeIf(snapshot.getFileLedger()::contains);

    List<List<Change>> steps = new ArrayList<>();
    digests.stream()
        .gather(Gatherers.windowFixed(2 * FILES_PER_COMMIT))
        .forEachOrdered(batch -> steps.add(List.of(new Change.AddLedgerDigests(0, batch))));
    identities.keySet().stream()
        .filter(location -> !listedLocations.contains(location))
        .map(location -> new ResidualCopy(ResidualCopy.Kind.ADOPTED_FILE, location))
        .gather(Gatherers.windowFixed(FILES_PER_COMMIT))
        .forEachOrdered(
            batch ->
                steps.add(
                    List.of(
                        new Change.AddResidualCopies(
                            ResidualCopies.DROPPED_TABLES_ID, snapshot.getSequence() + 1, batch))));
    snapshot
        .getTables()
        .forEach(table -> steps.add(planTable(snapshot.getFileLedger(), table, identities)));
    steps.removeIf(List::isEmpty);
    steps.add(List.of(new Change.CompleteLedgerUpgrade()));
    return steps.stream()
        .allMatch(
            step ->
                MaintenanceCommits.tryCommit(
                    commits, snapshot, COMMAND_TAG, step.toArray(Change[]::new)));
  }

  /** Adds the fingerprints of the table's files, and replaces its markers and the option 'skip'. */
  private static List<Change> planTable(
      FileLedger ledger, TableState table, Map<String, ParquetIdentity> identities) {
    TableDefinition definition = table.getDefinition();
    Map<String, String> properties = new HashMap<>(definition.properties());
    boolean skipsCopies = properties.remove(TableProperty.COPIED_FILES.name(), "skip");
    Set<UUID> present = new HashSet<>(ledger.listDigests(definition.id()));
    List<UUID> markers =
        present.stream()
            .filter(
                digest ->
                    digest.version() == COPY_MARKER_VERSION
                        || digest.version() == SOURCE_MARKER_VERSION)
            .toList();
    Set<UUID> added = new TreeSet<>();
    if (skipsCopies) {
      markers.forEach(marker -> added.add(removeCopyMarker(marker)));
    }
    if (!present.isEmpty()) {
      FieldNames names = new FieldNames(definition);
      identities.forEach(
          (location, identity) -> {
            UUID digest = LocationAliases.computeDigest(location);
            if (present.contains(digest) || added.contains(digest)) {
              added.addAll(
                  FileFingerprints.computeFingerprints(
                      identity, location, name -> names.findField(name) != null));
            }
          });
    }
    added.removeIf(present::contains);
    List<Change> changes = new ArrayList<>();
    if (!added.isEmpty() || !markers.isEmpty()) {
      changes.add(
          new Change.EditAdoptions(
              definition.id(), List.copyOf(added), markers, markers.isEmpty() ? null : true));
    }
    if (skipsCopies) {
      changes.add(new Change.AlterTable(definition.withProperties(Map.copyOf(properties))));
    }
    return changes;
  }

  private static UUID removeCopyMarker(UUID digest) {
    return digest.version() != COPY_MARKER_VERSION
        ? digest
        : new UUID(
            digest.getMostSignificantBits()
                ^ ((long) (COPY_MARKER_VERSION ^ DIGEST_VERSION) << VERSION_SHIFT),
            digest.getLeastSignificantBits());
  }

  /** Returns the locations of all live adopted files, and of the originals that purges wait for. */
  private static Set<String> listOriginals(Snapshot snapshot) {
    return Stream.concat(
            snapshot.getTables().stream()
                .flatMap(table -> table.getFiles().stream())
                .map(version -> version.file().objectName()),
            snapshot.getResidualCopies().sequencesByTable().values().stream()
                .flatMap(copies -> copies.keySet().stream())
                .filter(copy -> copy.kind() == ResidualCopy.Kind.ADOPTED_FILE)
                .map(ResidualCopy::location))
        .filter(ExternalFiles::isLocation)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Omits the files that are deleted or unreadable, which the ledger then knows by path only. */
  private Map<String, ParquetIdentity> readIdentities(
      Set<String> locations, Cancellation cancellation) {
    return locations.stream()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_FILE_COUNT,
                location -> {
                  cancellation.throwIfRequested();
                  return tryReadIdentity(location).map(identity -> Map.entry(location, identity));
                }))
        .flatMap(Optional::stream)
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private Optional<ParquetIdentity> tryReadIdentity(String location) {
    try {
      Optional<ExternalFile> found =
          externalFiles.expand(location).stream()
              .filter(file -> file.location().equals(location))
              .findFirst();
      return found.map(file -> ParquetIdentity.read(externalFiles.open(file)));
    } catch (IOException | UncheckedIOException | WharfException e) {
      SqlState state = WharfException.from(e).getSqlState();
      if (state != SqlState.UNDEFINED_FILE) {
        // A location can hold an erased key, so the log gets its digest.
        LOGGER.warn(
            "the adopted file with path digest {} gets no fingerprint: {}",
            LocationAliases.computeDigest(location),
            state);
      }
      return Optional.empty();
    }
  }
}
