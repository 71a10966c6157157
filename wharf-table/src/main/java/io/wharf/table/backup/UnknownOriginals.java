package io.wharf.table.backup;

import io.wharf.schema.TableDefinition;
import io.wharf.storage.ExternalFiles;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.table.model.LocationAliases;
import io.wharf.table.model.ResidualCopy;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/** The originals of adopted files whose locations a backup of log format 1 or 2 has lost. */
final class UnknownOriginals {
  private UnknownOriginals() {}

  /**
   * Returns {@code restored} with a residual copy for each table that has such an original. Only
   * FORGET FILES removes it. Adds a line for each to {@code warnings}.
   */
  static Snapshot addPlaceholders(Snapshot saved, Snapshot restored, List<String> warnings) {
    List<Change> changes = new ArrayList<>();
    for (TableState table : saved.getTables()) {
      TableDefinition definition = table.getDefinition();
      if (lacksOriginal(saved, table, restored)) {
        String location = ExternalFiles.UNKNOWN_LOCATION_PREFIX + definition.id();
        changes.add(
            new Change.AddResidualCopies(
                definition.id(),
                saved.getSequence() + 1,
                List.of(new ResidualCopy(ResidualCopy.Kind.ADOPTED_FILE, location))));
        warnings.add(
            "an earlier release's backup lacks the locations of the files that table \"%s.%s\" adopted: its purges wait until you have deleted those originals, and run FORGET FILES '%s'"
                .formatted(definition.schemaName(), definition.name(), location));
      }
    }
    return restored.overlay(changes);
  }

  private static boolean lacksOriginal(Snapshot saved, TableState table, Snapshot restored) {
    long tableId = table.getDefinition().id();
    Set<UUID> knownDigests =
        restored.getResidualCopies().getSequences(tableId).keySet().stream()
            .filter(copy -> copy.kind() == ResidualCopy.Kind.ADOPTED_FILE)
            .map(copy -> LocationAliases.computeDigest(copy.location()))
            .collect(Collectors.toSet());
    // Until its upgrade, a ledger has only the digests of paths, also of files that have left.
    return saved.getFileLedger().needsUpgrade()
        ? !knownDigests.containsAll(saved.getFileLedger().listDigests(tableId))
        : table.getFiles().stream().filter(version -> version.file().adoption() != null).count()
            > knownDigests.size();
  }
}
