package io.wharf.coordinator.client;

import io.wharf.coordinator.client.ClientChannel.MemoryCharge;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;

/**
 * Charges what a statement or transaction accumulates on the coordinator to its connection. The
 * first step is free, so small statements such as cancellations run while that memory is full. Not
 * thread-safe.
 */
public final class MemoryAccount implements AutoCloseable {
  private static final int STEP_BYTES = 256 << 10;
  private static final int VALUE_BYTES = 64;

  private final ClientChannel channel;
  private final List<MemoryCharge> charges = new ArrayList<>();
  private final List<MemoryCharge> resultCharges = new ArrayList<>();
  private long unchargedBytes;

  public MemoryAccount(ClientChannel channel) {
    this.channel = channel;
  }

  /** Throws 53200 if {@code byteCount} more bytes do not fit. */
  public void addBytes(long byteCount) {
    unchargedBytes += byteCount;
    if (unchargedBytes > STEP_BYTES) {
      charges.add(channel.reserveMemory(unchargedBytes));
      unchargedBytes = 0;
    }
  }

  /** Like {@link #addBytes}, but waits if this account holds nothing, which cannot deadlock. */
  public void awaitBytes(long byteCount, Runnable cancellationCheck) {
    if (charges.isEmpty() && byteCount > STEP_BYTES) {
      charges.add(channel.awaitMemory(byteCount, cancellationCheck));
    } else {
      addBytes(byteCount);
    }
  }

  /** Holds {@code charge} until {@link #close}, unless the statement's results take it over. */
  public void addResultCharge(MemoryCharge charge) {
    resultCharges.add(charge);
  }

  /** Returns the charges of {@link #addResultCharge} as one, which the caller must release. */
  public MemoryCharge detachResultCharges() {
    List<MemoryCharge> detached = List.copyOf(resultCharges);
    resultCharges.clear();
    return () -> detached.forEach(MemoryCharge::release);
  }

  /** Returns the heap size of {@code value} with its container. */
  public static long estimateBytes(Value value) {
    return VALUE_BYTES + (value instanceof Value.BytesValue(byte[] bytes) ? bytes.length : 0L);
  }

  /** Returns the heap size of {@code executions}, which are lists of parameters. */
  public static long estimateBytes(List<List<Constant>> executions) {
    return executions.stream()
        .flatMap(List::stream)
        .mapToLong(parameter -> estimateBytes(parameter.value()))
        .sum();
  }

  /** Charges {@code copyCount} copies of each of {@code values}. */
  public void addValues(List<Value> values, int copyCount) {
    for (Value value : values) {
      long length = value instanceof Value.BytesValue(byte[] bytes) ? bytes.length : 0;
      addBytes(VALUE_BYTES + copyCount * length);
    }
  }

  /** Releases all charges. The instance can be used again. */
  @Override
  public void close() {
    detachResultCharges().release();
    charges.forEach(MemoryCharge::release);
    charges.clear();
    unchargedBytes = 0;
  }
}
