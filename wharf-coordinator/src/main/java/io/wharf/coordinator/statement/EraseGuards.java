package io.wharf.coordinator.statement;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.LogicalStatement.EraseGuard;
import io.wharf.sql.plan.LogicalStatement.TombstoneLookup;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.table.model.ScanRead;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The coordinator's part of the {@link EraseGuard}, which keeps erased keys out of a write. */
final class EraseGuards {
  private EraseGuards() {}

  /**
   * Without tombstones, a load needs neither its keys' hashes nor the shuffle that filters them. It
   * then depends on their absence, which its reservation protects. A write that may change a key
   * keeps its guard, whose count {@link #applyCounts} needs.
   */
  static PlannedWrite removeUnneededGuard(PlannedWrite write) {
    EraseGuard guard = write.modification().eraseGuard();
    if (guard == null || guard.assignsKey() || !write.kind().alwaysReserves()) {
      return write;
    }
    StatementScope scope = write.scope();
    List<ScanRead> reads = new ArrayList<>(write.implicitReads());
    for (TombstoneLookup lookup : guard.lookups()) {
      TableState tombstones = scope.catalog().getTable(lookup.tombstones());
      if (tombstones.getLiveRowCount() > 0) {
        return write;
      }
      reads.add(ScanRead.ofWholeTable(tombstones.getDefinition()));
    }
    return new PlannedWrite(
        scope, write.kind(), scope.plan(write.modification().withoutEraseGuard()), reads);
  }

  /** Records that rows got another erase key, and reports the rows that the guard skipped. */
  static void applyCounts(ExecutedWrite write) {
    StatementScope scope = write.scope();
    TableDefinition table = write.table();
    EraseGuard guard = write.kind().modification().eraseGuard();
    boolean isUndo = write.kind() instanceof UndoModification;
    Predicate<Fragment> countsKeys =
        fragment ->
            guard != null && fragment.root().outputs().equals(guard.listKeyHashes().subList(0, 1));

    if (write.execution().sumRowCounts(countsKeys) > 0
        || (write.kind() instanceof UndoModification undo
            && undo.mayReinsertRows()
            && !write.rows().files().isEmpty())) {
      scope
          .transactions()
          .getTransaction()
          .record(List.of(), List.of(new Change.ReassignEraseKey(table.id())));
    }
    long skippedRowCount = write.execution().sumRowCounts(countsKeys.negate());
    if (skippedRowCount == 0) {
      return;
    }
    Field key = requireNonNull(TableKeys.findEraseKey(table));
    if (isUndo && !key.initialDefault().isNull()) {
      // Skipping them would delete rows that are live with another key.
      throw WharfException.format(
          SqlState.CHECK_VIOLATION,
          "cannot restore table \"%s\": %d rows would get an erased key, such as the default that column \"%s\" was added with",
          table.name(),
          skippedRowCount,
          key.name());
    }
    scope.binding().sendNotice("skipped %d rows with erased keys".formatted(skippedRowCount));
  }
}
