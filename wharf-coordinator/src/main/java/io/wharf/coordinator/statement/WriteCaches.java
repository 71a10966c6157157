package io.wharf.coordinator.statement;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.rollup.RollupCache;
import io.wharf.coordinator.rollup.RowCapture;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Prepares the rollup cache and the workers' caches for a write, so that the first query after its
 * commit is fast. No result depends on it. Thread-safe.
 */
final class WriteCaches {
  /**
   * Of a longer batch of small writes, the rollup cache reads the rows together after the commit.
   */
  private static final int MAX_PREPARED_BATCH_SIZE = 16;

  private static final int MAX_BATCHED_ROW_COUNT = 100;

  private final Scheduler scheduler;
  private final RollupCache rollups;

  WriteCaches(Scheduler scheduler, RollupCache rollups) {
    this.scheduler = scheduler;
    this.rollups = rollups;
  }

  /** Returns null if the execution need not return the changed rows. */
  @Nullable RowCapture planCapture(PlannedWrite write) {
    return write.scope().profilesOperators()
        ? null
        : rollups.planCapture(write.modification().table(), write.plan().fragments());
  }

  /** Warms the workers' caches, and returns the running preparation of the rollups. */
  RollupCache.Preparation prepareCaches(ExecutedWrite write, @Nullable RowCapture capture) {
    RollupCache.Preparation preparation = prepareRollups(write, capture);
    scheduler.prefetchFiles(write.table().id(), write.rows().rowCount(), write.rows().files());
    scheduler.warmFiles(
        write.table().id(),
        write.rows().rowCount(),
        () -> listChangedFiles(write),
        write.scope().cancellation());
    return preparation;
  }

  private RollupCache.Preparation prepareRollups(
      ExecutedWrite write, @Nullable RowCapture capture) {
    var capturedRows = capture == null ? null : capture.readRows(write.execution());
    StatementScope scope = write.scope();
    Change.WriteRows change = write.rowChange();
    TableState base = scope.catalog().getSnapshot().findTable(write.table().id());
    boolean continuesBatch =
        write.rows().rowCount() <= MAX_BATCHED_ROW_COUNT
            && scope.transactions().getTransaction().getChangeCount() >= MAX_PREPARED_BATCH_SIZE;
    return change == null || base == null || continuesBatch
        ? _ -> {}
        : rollups.prepareWrite(base, change, capturedRows);
  }

  private static List<FileVersion> listChangedFiles(ExecutedWrite write) {
    TableState changed =
        requireNonNull(
            write
                .scope()
                .catalog()
                .getSnapshot()
                .overlay(write.listChanges())
                .findTable(write.table().id()));
    WrittenRows rows = write.rows();
    return Stream.concat(
            rows.files().stream().map(DataFile::id), rows.positionDeletes().keySet().stream())
        .map(changed::findFile)
        .filter(Objects::nonNull)
        .toList();
  }
}
