package io.wharf.coordinator.transaction;

import io.wharf.coordinator.client.ClientChannel;
import io.wharf.coordinator.client.MemoryAccount;
import io.wharf.error.WharfException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The upserts and inserts of a transaction, for running them again on a newer snapshot after a
 * conflict. Clients of ON CONFLICT expect that, because PostgreSQL makes them wait instead of
 * failing. Not thread-safe.
 *
 * <p>Invariant: the log is usable only while the client has learned nothing from the transaction's
 * writes but their row counts, and they have read nothing but their parameters and tables. If a
 * second run has the same counts, the client cannot tell it from the first, and the transaction is
 * serialized at its newer snapshot. Any other write ends the log, and so keeps its conflicts.
 */
public final class RedoLog {
  private static final long MAX_BYTES = 32 << 20;

  /** A transaction that writes this much before its first upsert is not repeated. */
  private static final long MAX_BYTES_WITHOUT_UPSERT = 256 << 10;

  private final ClientChannel channel;
  private final MemoryAccount memory;
  private final List<BooleanSupplier> writes = new ArrayList<>();
  private long byteCount;
  private long maxPlannedBytes;
  private boolean hasUpsert;
  private boolean isDiscarded;

  RedoLog(ClientChannel channel) {
    this.channel = channel;
    memory = new MemoryAccount(channel);
  }

  /** Called before an upsert runs, since it can have a conflict before it has a result. */
  public void beginUpsert() {
    hasUpsert = true;
  }

  /**
   * {@code redo} runs the write again, and returns whether it has the same result.
   *
   * @param plannedBytes the size of the syntax trees and parameters that it plans
   */
  public void addWrite(BooleanSupplier redo, long retainedBytes, long plannedBytes) {
    maxPlannedBytes = Math.max(maxPlannedBytes, plannedBytes);
    byteCount += retainedBytes;
    if (isDiscarded || byteCount > (hasUpsert ? MAX_BYTES : MAX_BYTES_WITHOUT_UPSERT)) {
      discardWrites();
      return;
    }
    try {
      memory.addBytes(retainedBytes);
      writes.add(redo);
    } catch (WharfException _) {
      // Without the memory, the client gets the conflicts.
      discardWrites();
    }
  }

  /** Notes a statement that may see the earlier writes, or change their meaning. */
  public void recordDependentStatement() {
    if (!writes.isEmpty()) {
      discardWrites();
    }
  }

  /** Makes the log unusable for the rest of the transaction. */
  public void discardWrites() {
    reset();
    isDiscarded = true;
  }

  boolean isUsable() {
    return hasUpsert && !isDiscarded;
  }

  /**
   * Returns whether every write has the result of its first run. The plan memory is taken once,
   * before any reservation that another holder of that memory could wait for.
   */
  boolean redoWrites(String userName, Runnable cancellationCheck) {
    return channel.callWithWriteMemory(
        userName,
        maxPlannedBytes,
        cancellationCheck,
        () -> writes.stream().allMatch(BooleanSupplier::getAsBoolean));
  }

  void reset() {
    writes.clear();
    memory.close();
    byteCount = 0;
    maxPlannedBytes = 0;
    hasUpsert = false;
    isDiscarded = false;
  }
}
