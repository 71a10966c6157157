package io.wharf.coordinator.rollup;

import io.wharf.schema.Field;
import io.wharf.vector.Batch;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The rows that one log entry added to and removed from one partition. Thread-safe. */
final class PartitionChange {
  /** The heap of a change besides its values. */
  static final int OVERHEAD_BYTES = 200;

  /**
   * Row indexes of {@code batch}, which other changes share, and whose columns are {@code fields}.
   */
  record Rows(List<Field> fields, Batch batch, int[] removedRows, int[] addedRows) {}

  final Partition partition;
  final long sequence;
  final int rowCount;
  final long creationNanos = System.nanoTime();

  /** Completes with an empty value if the rows could not be fetched. */
  final CompletableFuture<Optional<Rows>> rows = new CompletableFuture<>();

  PartitionChange(Partition partition, long sequence, int rowCount) {
    this.partition = partition;
    this.sequence = sequence;
    this.rowCount = rowCount;
  }

  /** Removes this change, and so all earlier ones, from its partition's log. */
  void discard() {
    partition.truncateLog(sequence);
    rows.complete(Optional.empty());
  }
}
