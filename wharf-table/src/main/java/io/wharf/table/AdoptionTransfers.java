package io.wharf.table;

import static java.util.Objects.requireNonNull;

import io.wharf.schema.TableDefinition;
import io.wharf.table.model.Change;
import io.wharf.table.model.LoadedFile;
import io.wharf.table.model.LocationAliases;
import io.wharf.table.model.ResidualCopy;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongFunction;

/** Passes a table's set of adopted files to the table that restores or rebuilds it. */
public final class AdoptionTransfers {
  private AdoptionTransfers() {}

  /**
   * Returns the changes that give {@code targetId} the set and the flag that {@code sourceId} has
   * in {@code version}. They must follow the restored rows.
   */
  public static List<Change> planRestore(
      Snapshot version, long sourceId, Snapshot current, long targetId) {
    TableLoads restored = version.fileLedger.getLoads(sourceId);
    DigestSet present = current.fileLedger.getLoads(targetId).digests();
    List<Change> changes = new ArrayList<>();
    changes.add(
        new Change.EditAdoptions(
            targetId,
            restored.digests().listDifference(present),
            present.listDifference(restored.digests()),
            // Such a version lacks fingerprints, so those of the warehouse must count.
            restored.hasWrittenRows() || version.fileLedger.needsUpgrade()));
    if (sourceId != targetId) {
      changes.addAll(planOriginals(version, sourceId, current, targetId));
    }
    return changes;
  }

  /**
   * Returns the changes that add the set that the table had in {@code version} to its present one.
   * They must follow rows that come back from that version.
   */
  public static List<Change> planReinsertion(Snapshot version, Snapshot current, long tableId) {
    return Change.EditAdoptions.planAddition(
        tableId,
        version
            .fileLedger
            .getLoads(tableId)
            .digests()
            .listDifference(current.fileLedger.getLoads(tableId).digests()));
  }

  /**
   * Returns what must follow a transaction's {@code changes} at its commit. A table with written
   * rows that takes the name of the table that it was created LIKE also takes that table's set, so
   * the rows that it lacks count as deleted. It does not take the files that were adopted after its
   * creation, which the copy may have missed. Another successor with written rows takes only the
   * row markers, which make files suspect but skip none.
   *
   * @param history returns a retained version
   */
  public static List<Change> planRebuilds(
      Snapshot base, List<Change> changes, LongFunction<Snapshot> history) {
    List<TableSuccession> successions = TableSuccession.listAll(base, changes);
    if (successions.isEmpty()) {
      return List.of();
    }
    Snapshot current = base.overlay(changes);
    List<Change> transfers = new ArrayList<>();
    for (TableSuccession succession : successions) {
      long sourceId = succession.predecessorId();
      long targetId = succession.successorId();
      TableLoads target = current.fileLedger.getLoads(targetId);
      if (target.likeSourceId() == sourceId && target.hasWrittenRows()) {
        int dropIndex = changes.indexOf(new Change.DropTable(sourceId));
        Snapshot last = dropIndex < 0 ? current : base.overlay(changes.subList(0, dropIndex));
        TableDefinition successor = requireNonNull(current.findTable(targetId)).getDefinition();
        transfers.add(
            new Change.EditAdoptions(
                targetId,
                last.fileLedger
                    .getLoads(sourceId)
                    .digests()
                    .removeAll(listLaterDigests(base, successor, history))
                    .listDifference(target.digests()),
                List.of(),
                null));
        transfers.addAll(planOriginals(last, sourceId, current, targetId));
      } else if (target.hasWrittenRows()) {
        transfers.addAll(
            Change.EditAdoptions.planAddition(
                targetId,
                base
                    .fileLedger
                    .getLoads(sourceId)
                    .digests()
                    .listDifference(target.digests())
                    .stream()
                    .filter(LoadedFile::isRowMarker)
                    .toList()));
      }
    }
    return transfers;
  }

  /** Returns the digests that the source of {@code copy} may have gained since its creation. */
  private static List<UUID> listLaterDigests(
      Snapshot base, TableDefinition copy, LongFunction<Snapshot> history) {
    DigestSet present = base.fileLedger.getLoads(copy.getLikeSourceId()).digests();
    String version = copy.properties().get(TableDefinition.LIKE_SOURCE_VERSION);
    long sequence = version == null ? base.getSequence() : Long.parseLong(version);
    if (present.getSize() == 0 || sequence >= base.getSequence()) {
      return List.of();
    }
    return sequence < base.getWarehouseWatermark().snapshotSequence()
        ? present.listDigests()
        : present.listDifference(
            history.apply(sequence).fileLedger.getLoads(copy.getLikeSourceId()).digests());
  }

  /** Returns the changes after which the target's purges wait for the source's originals. */
  private static List<Change> planOriginals(
      Snapshot snapshot, long sourceId, Snapshot current, long targetId) {
    Set<ResidualCopy> originals =
        snapshot.residualCopies.listAllOriginals(requireNonNull(snapshot.findTable(sourceId)));
    TableState target = current.findTable(targetId);
    if (target != null && !originals.isEmpty()) {
      ResidualCopies.listLiveOriginals(target).forEach(originals::remove);
    }
    // A purge may have redacted the source's locations, and an alias names no file to wait for.
    originals.removeIf(copy -> LocationAliases.isAlias(copy.location()));
    return originals.isEmpty()
        ? List.of()
        : List.of(
            new Change.AddResidualCopies(targetId, snapshot.getSequence(), List.copyOf(originals)));
  }

  /**
   * Returns whether {@code committed} and one of {@code changes} edit the same table's set, and
   * either one replaces it. The other was then computed from a set that no longer applies.
   */
  public static boolean conflictsWith(Change committed, List<Change> changes) {
    long tableId =
        switch (committed) {
          case Change.Truncate truncate -> truncate.tableId();
          case Change.DropTable drop -> drop.tableId();
          default -> getEditedTableId(committed);
        };
    return tableId != 0
        && changes.stream()
            .anyMatch(
                own ->
                    getEditedTableId(own) == tableId
                        && (replacesSet(committed) || replacesSet(own)));
  }

  /** Returns 0 if {@code change} edits no table's set. */
  private static long getEditedTableId(Change change) {
    return switch (change) {
      case Change.RecordAdoption adoption -> adoption.tableId();
      case Change.EditAdoptions edit -> edit.tableId();
      default -> 0;
    };
  }

  private static boolean replacesSet(Change change) {
    return change instanceof Change.Truncate
        || change instanceof Change.DropTable
        || (change instanceof Change.EditAdoptions edit && edit.hasWrittenRows() != null);
  }
}
