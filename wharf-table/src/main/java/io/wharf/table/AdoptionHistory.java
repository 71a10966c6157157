package io.wharf.table;

import static java.util.Objects.requireNonNull;

import io.wharf.storage.file.FileVersion;
import io.wharf.table.model.Change;
import io.wharf.table.model.ResidualCopy;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Computes the changes that tell a table about adopted files whose rows reached it indirectly. */
public final class AdoptionHistory {
  private AdoptionHistory() {}

  /** Returns the changes after which ADD FILES skips {@code locations}. */
  public static List<Change> planAliases(long tableId, List<String> locations) {
    return planDigests(tableId, locations.stream().map(FileIndex::digestLocation).toList());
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
      Set<ResidualCopy> originals = new TreeSet<>(listLiveOriginals(source.files));
      snapshot.getResidualCopies().getSequences(sourceId).keySet().stream()
          .filter(copy -> copy.kind() == ResidualCopy.Kind.ADOPTED_FILE)
          .forEach(originals::add);
      listLiveOriginals(targetFiles).forEach(originals::remove);
      if (!originals.isEmpty()) {
        changes.add(
            new Change.AddResidualCopies(targetId, snapshot.getSequence(), List.copyOf(originals)));
      }
    }
    return changes;
  }

  private static List<ResidualCopy> listLiveOriginals(FileIndex files) {
    return ResidualCopies.listOriginals(files.prune(List.of()).stream().map(FileVersion::file));
  }

  private static List<Change> planDigests(long tableId, List<UUID> digests) {
    return digests.isEmpty()
        ? List.of()
        : List.of(new Change.AddAdoptedLocations(tableId, digests));
  }
}
