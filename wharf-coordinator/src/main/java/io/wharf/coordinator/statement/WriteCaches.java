package io.wharf.coordinator.statement;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.coordinator.view.MaterializedViews;
import io.wharf.coordinator.view.RowCapture;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Prepares the materialized views and the workers' caches for a write, so that the first query
 * after its commit is fast. No result depends on it. Thread-safe.
 */
final class WriteCaches {
  /** Of a longer batch of small writes, the views read the rows together after the commit. */
  private static final int MAX_PREPARED_BATCH_SIZE = 16;

  private static final int MAX_BATCHED_ROW_COUNT = 100;

  /**
   * A smaller write does not wait for its deltas. Queries would wait too long for a larger one's.
   */
  private static final int MIN_WAITING_ROW_COUNT = 4096;

  private final Scheduler scheduler;
  private final MaterializedViews views;

  WriteCaches(Scheduler scheduler, MaterializedViews views) {
    this.scheduler = scheduler;
    this.views = views;
  }

  /** Returns null if the execution need not return the changed rows. */
  @Nullable RowCapture planCapture(PlannedWrite write) {
    return write.scope().profilesOperators()
        ? null
        : views.planCapture(write.modification().table(), write.plan().fragments());
  }

  /** Warms the workers' caches, and returns what waits for the deltas of a large write. */
  Consumer<Cancellation> prepareCaches(ExecutedWrite write, @Nullable RowCapture capture) {
    Consumer<Cancellation> preparation = prepareViews(write, capture);
    scheduler.prefetchFiles(write.table().id(), write.rows().rowCount(), write.rows().files());
    scheduler.warmFiles(
        write.table().id(),
        write.rows().rowCount(),
        () -> listChangedFiles(write),
        write.scope().cancellation());
    return write.rows().rowCount() >= MIN_WAITING_ROW_COUNT ? preparation : _ -> {};
  }

  private Consumer<Cancellation> prepareViews(ExecutedWrite write, @Nullable RowCapture capture) {
    var capturedRows = capture == null ? null : capture.readRows(write.execution());
    StatementScope scope = write.scope();
    Change.WriteRows change = write.rowChange();
    TableState base = scope.catalog().getSnapshot().findTable(write.table().id());
    boolean continuesBatch =
        write.rows().rowCount() <= MAX_BATCHED_ROW_COUNT
            && scope.transactions().getTransaction().getChangeCount() >= MAX_PREPARED_BATCH_SIZE;
    // Without a reservation, each moment of the wait is one in which the write can lose a conflict.
    TableState validated =
        write.reads().isEmpty() || scope.transactions().holdsReservation()
            ? null
            : scope.transactions().getTransaction().getBase().findTable(write.table().id());
    return change == null || base == null || continuesBatch
        ? _ -> {}
        : views.prepareWrite(base, change, capturedRows, validated);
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
