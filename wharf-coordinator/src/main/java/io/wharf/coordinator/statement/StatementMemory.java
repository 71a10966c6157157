package io.wharf.coordinator.statement;

import io.wharf.coordinator.client.ClientChannel;
import io.wharf.coordinator.client.ClientChannel.MemoryCharge;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;

/**
 * Charges what a statement accumulates on the coordinator to its connection. The first step is
 * free, so small statements such as cancellations run while that memory is full. Not thread-safe.
 */
final class StatementMemory implements AutoCloseable {
  private static final int STEP_BYTES = 256 << 10;
  private static final int VALUE_BYTES = 64;

  private final ClientChannel channel;
  private final List<MemoryCharge> charges = new ArrayList<>();
  private long unchargedBytes;

  StatementMemory(ClientChannel channel) {
    this.channel = channel;
  }

  /** Throws 53200 if {@code byteCount} more bytes do not fit. */
  void addBytes(long byteCount) {
    unchargedBytes += byteCount;
    if (unchargedBytes > STEP_BYTES) {
      charges.add(channel.reserveMemory(unchargedBytes));
      unchargedBytes = 0;
    }
  }

  /** Charges {@code copyCount} copies of each of {@code values}. */
  void addValues(List<Value> values, int copyCount) {
    for (Value value : values) {
      long length = value instanceof Value.BytesValue(byte[] bytes) ? bytes.length : 0;
      addBytes(VALUE_BYTES + copyCount * length);
    }
  }

  /** Releases all charges. The instance can be used again. */
  @Override
  public void close() {
    charges.forEach(MemoryCharge::release);
    charges.clear();
    unchargedBytes = 0;
  }
}
