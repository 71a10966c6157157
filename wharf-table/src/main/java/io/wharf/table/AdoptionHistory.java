package io.wharf.table;

import static java.util.Objects.requireNonNull;

import io.wharf.storage.ExternalFiles;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.model.Change;
import io.wharf.table.model.LocationAliases;
import io.wharf.table.model.ResidualCopy;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the changes that tell a table about adopted files whose rows reached it indirectly. */
public final class AdoptionHistory {
  private record TableLocation(long tableId, UUID digest) {}

  /** A location's digest is a UUID of version 3, and its copy marker has this version instead. */
  private static final long COPY_MARKER_VERSION = 8;

  private static final int VERSION_SHIFT = 12;

  /** The high half of a source marker, a UUID of version 9 whose low half is a table id. */
  static final long SOURCE_MARKER_BITS = 9L << VERSION_SHIFT;

  private AdoptionHistory() {}

  /** Returns the changes that add {@code sourceIds} to {@link TableState#listSourceTableIds}. */
  public static List<Change> planSourceMarkers(long tableId, Collection<Long> sourceIds) {
    return planDigests(
        tableId, sourceIds.stream().map(id -> new UUID(SOURCE_MARKER_BITS, id)).toList());
  }

  /**
   * Markers count only if a copy brought them. Each recreated table would pass guessed ones to the
   * next for ever.
   */
  private static boolean hasTrackedMarkers(TableState table) {
    return !table.listSourceTableIds().isEmpty();
  }

  static boolean hasAdoptedFile(TableState table) {
    if (hasTrackedMarkers(table)) {
      return table.hasAdoptedLocations();
    }
    AtomicBoolean hasLocation = new AtomicBoolean();
    table.files.visitAdoptedLocations(
        digest -> {
          if (!isSourceMarker(digest) && digest.version() != COPY_MARKER_VERSION) {
            hasLocation.set(true);
          }
        });
    return hasLocation.get();
  }

  private static boolean isSourceMarker(UUID digest) {
    return digest.getMostSignificantBits() == SOURCE_MARKER_BITS;
  }

  /** Returns the changes after which ADD FILES skips {@code locations}. */
  public static List<Change> planAliases(long tableId, List<String> locations) {
    return planDigests(tableId, locations.stream().map(FileIndex::digestLocation).toList());
  }

  /**
   * Returns the changes after which {@link TableState#mayHaveCopied} holds for {@code locations}.
   */
  public static List<Change> planCopyMarkers(long tableId, Set<String> locations) {
    return planDigests(
        tableId,
        locations.stream()
            .map(FileIndex::digestLocation)
            .map(AdoptionHistory::toCopyMarker)
            .toList());
  }

  /**
   * Returns the changes for {@code target}, which takes over the rows that table {@code sourceId}
   * has in {@code snapshot}. It must not adopt their files again, and its purges must wait for the
   * originals.
   *
   * @param target null if the statement creates table {@code targetId}
   */
  public static List<Change> planInheritance(
      Snapshot snapshot, long sourceId, long targetId, @Nullable TableState target) {
    TableState source = requireNonNull(snapshot.findTable(sourceId));

    Set<UUID> digests = new TreeSet<>();
    source.files.visitAdoptedLocations(digests::add);
    FileIndex targetFiles = target == null ? FileIndex.EMPTY : target.files;
    targetFiles.visitAdoptedLocations(digests::remove);
    List<Change> changes = new ArrayList<>(planDigests(targetId, List.copyOf(digests)));
    if (sourceId != targetId) {
      changes.addAll(
          planResidualCopies(snapshot, listOriginals(snapshot, source), targetId, targetFiles));
    }
    return changes;
  }

  /**
   * Like {@link #planInheritance}, for a table of {@code current} that may have only some of the
   * rows. It gets copy markers instead of the locations: see {@link TableState#mayHaveCopied}. The
   * source must have had adopted locations at the copy.
   */
  public static List<Change> planPartialInheritance(
      Snapshot snapshot, long sourceId, Snapshot current, long targetId) {
    TableState source = requireNonNull(snapshot.findTable(sourceId));
    List<UUID> digests = new ArrayList<>();
    source.files.visitAdoptedLocations(digests::add);
    if (!source.hasAdoptedLocations()) {
      // It had some at the copy, so a TRUNCATE has followed, and only the originals are known.
      listOriginals(snapshot, source)
          .forEach(copy -> digests.add(FileIndex.digestLocation(copy.location())));
    }
    List<Change> changes = new ArrayList<>(planMissingMarkers(digests, current, targetId));
    changes.addAll(planOriginals(snapshot, sourceId, current, targetId, _ -> true));
    return changes;
  }

  /**
   * Like {@link #planPartialInheritance}, for a table that is only known to have the source's
   * former name. It gets no markers of a source that has only guessed ones, so rotated tables
   * accumulate none.
   */
  public static List<Change> planGuess(
      Snapshot snapshot,
      long sourceId,
      Snapshot current,
      long targetId,
      boolean includesOriginals) {
    TableState source = requireNonNull(snapshot.findTable(sourceId));
    boolean includesMarkers = hasTrackedMarkers(source);
    Set<UUID> digests = new HashSet<>();
    source.files.visitAdoptedLocations(digests::add);
    digests.removeIf(digest -> digest.version() == COPY_MARKER_VERSION && !includesMarkers);
    List<Change> changes = new ArrayList<>(planMissingMarkers(digests, current, targetId));
    if (includesOriginals) {
      changes.addAll(
          planOriginals(
              snapshot,
              sourceId,
              current,
              targetId,
              digest -> digests.contains(digest) || digests.contains(toCopyMarker(digest))));
    }
    return changes;
  }

  private static List<Change> planMissingMarkers(
      Collection<UUID> digests, Snapshot current, long targetId) {
    FileIndex targetFiles = getFiles(current, targetId);
    return planDigests(
        targetId,
        digests.stream()
            .filter(digest -> !isSourceMarker(digest) && !targetFiles.hasDigest(digest))
            .map(AdoptionHistory::toCopyMarker)
            .filter(marker -> !targetFiles.hasDigest(marker))
            .sorted()
            .distinct()
            .toList());
  }

  /**
   * Returns the changes after which the purges of table {@code targetId} wait for the source's
   * originals whose digests {@code digestFilter} accepts.
   */
  public static List<Change> planOriginals(
      Snapshot snapshot,
      long sourceId,
      Snapshot current,
      long targetId,
      Predicate<UUID> digestFilter) {
    Set<ResidualCopy> originals =
        listOriginals(snapshot, requireNonNull(snapshot.findTable(sourceId)));
    originals.removeIf(current.getResidualCopies().getSequences(targetId)::containsKey);
    originals.removeIf(copy -> !digestFilter.test(FileIndex.digestLocation(copy.location())));
    return planResidualCopies(snapshot, originals, targetId, getFiles(current, targetId));
  }

  /**
   * Returns the changes after which purges from {@code sequence} on also wait for the file behind
   * {@code location}, which has left the table. Earlier releases stored a path with its symbolic
   * links, and its absence after a link has moved does not prove that the file is gone.
   */
  public static List<Change> planLinkTarget(long tableId, String location, long sequence) {
    String realPath = ExternalFiles.resolveLinks(location);
    return realPath.equals(location)
        ? List.of()
        : List.of(
            new Change.AddResidualCopies(
                tableId,
                sequence,
                List.of(new ResidualCopy(ResidualCopy.Kind.ADOPTED_FILE, realPath))));
  }

  /** The statement may be creating the table. */
  private static FileIndex getFiles(Snapshot snapshot, long tableId) {
    TableState table = snapshot.findTable(tableId);
    return table == null ? FileIndex.EMPTY : table.files;
  }

  /** The marker of a marker is itself, so that it survives further copies. */
  static UUID toCopyMarker(UUID digest) {
    return new UUID(
        (digest.getMostSignificantBits() & ~(0xFL << VERSION_SHIFT))
            | (COPY_MARKER_VERSION << VERSION_SHIFT),
        digest.getLeastSignificantBits());
  }

  private static Set<ResidualCopy> listOriginals(Snapshot snapshot, TableState table) {
    Set<ResidualCopy> originals = new TreeSet<>(listLiveOriginals(table.files));
    snapshot.getResidualCopies().getSequences(table.definition.id()).keySet().stream()
        .filter(copy -> copy.kind() == ResidualCopy.Kind.ADOPTED_FILE)
        .forEach(originals::add);
    return originals;
  }

  /** Modifies {@code originals}. */
  private static List<Change> planResidualCopies(
      Snapshot snapshot, Set<ResidualCopy> originals, long targetId, FileIndex targetFiles) {
    if (!originals.isEmpty()) {
      listLiveOriginals(targetFiles).forEach(originals::remove);
    }
    // A purge may have redacted the source's locations, and an alias names no file to wait for.
    originals.removeIf(copy -> LocationAliases.isAlias(copy.location()));
    return originals.isEmpty()
        ? List.of()
        : List.of(
            new Change.AddResidualCopies(targetId, snapshot.getSequence(), List.copyOf(originals)));
  }

  /**
   * Returns whether one of {@code changes} gives a table a location that {@code other} gave it or
   * marked. Markers do not conflict, so the parts of a table may be copied concurrently.
   */
  public static boolean sharesLocation(Change other, List<Change> changes) {
    Set<TableLocation> locations = streamLocations(other).collect(Collectors.toSet());
    return !locations.isEmpty()
        && changes.stream()
            .flatMap(AdoptionHistory::streamLocations)
            .filter(own -> own.digest().version() != COPY_MARKER_VERSION)
            .anyMatch(
                own ->
                    locations.contains(own)
                        || locations.contains(
                            new TableLocation(own.tableId(), toCopyMarker(own.digest()))));
  }

  private static Stream<TableLocation> streamLocations(Change change) {
    if (change instanceof Change.EditAdoptions(long tableId, List<UUID> digests, _, _)) {
      return digests.stream()
          .filter(digest -> !isSourceMarker(digest))
          .map(digest -> new TableLocation(tableId, digest));
    }
    return change instanceof Change.WriteRows write
        ? write.addedFiles().stream()
            .filter(file -> file.adoption() != null)
            .map(
                file ->
                    new TableLocation(write.tableId(), FileIndex.digestLocation(file.objectName())))
        : Stream.empty();
  }

  private static List<ResidualCopy> listLiveOriginals(FileIndex files) {
    return ResidualCopies.listOriginals(files.prune(List.of()).stream().map(FileVersion::file));
  }

  private static List<Change> planDigests(long tableId, List<UUID> digests) {
    return digests.isEmpty()
        ? List.of()
        : List.of(new Change.EditAdoptions(tableId, digests, List.of(), null));
  }
}
