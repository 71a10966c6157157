package io.wharf.coordinator.rollup;

import io.wharf.protocol.rollup.ChangeKey;
import io.wharf.schema.Field;
import io.wharf.vector.Batch;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The rows that one write added to and removed from one partition. Thread-safe. */
final class PartitionChange {
  /** The heap of a change besides its values. */
  static final int OVERHEAD_BYTES = 200;

  /**
   * Row indexes of {@code batch}, which other changes share, and whose columns are {@code fields}.
   */
  record Rows(
      List<Field> fields, Batch batch, long batchBytes, int[] removedRows, int[] addedRows) {
    /** Returns the bytes of the indexes, and their share of the batch. */
    long retainedBytes() {
      return (removedRows.length + addedRows.length)
          * (Integer.BYTES + batchBytes / Math.max(1, batch.rowCount()));
    }
  }

  final Partition partition;
  final long sequence;
  final ChangeKey key;
  final long rowCount;
  final long creationNanos;

  /** Completes with an empty value if the rows are too many, or could not be fetched. */
  final CompletableFuture<Optional<Rows>> rows = new CompletableFuture<>();

  PartitionChange(
      Partition partition, long sequence, ChangeKey key, long rowCount, long creationNanos) {
    this.partition = partition;
    this.sequence = sequence;
    this.key = key;
    this.rowCount = rowCount;
    this.creationNanos = creationNanos;
  }

  /** Requires that {@code rows} is complete. */
  long getRetainedBytes() {
    return OVERHEAD_BYTES + key.estimateBytes() + rows.join().map(Rows::retainedBytes).orElse(0L);
  }

  /** Removes this change, and so all earlier ones, from its partition's log. */
  void discard() {
    partition.truncateLog(sequence);
    rows.complete(Optional.empty());
  }
}
