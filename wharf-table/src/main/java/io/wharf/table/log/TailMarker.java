package io.wharf.table.log;

import static java.util.Objects.requireNonNullElse;

import io.wharf.storage.ObjectStore;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import io.wharf.table.format.ValueCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A stored sequence that the log has reached. Deletions and small writes leave no other evidence of
 * their entries. Thread-safe.
 *
 * <p>Invariant: it names an entry that was durable. Only a start on a shorter log lowers it.
 */
public final class TailMarker {
  public static final String NAME = "gc/tail";

  /** Keeps the marker of the highest lost entry. */
  private static final String LOSS_NAME = "gc/lost-tail";

  private static final int WRITES_PER_VERSION_DELETION = 1000;

  private final CommitLog log;
  private final AtomicLong writeCount = new AtomicLong();

  /** The marker is known to have reached this sequence. */
  private volatile long storedSequence = -1;

  public TailMarker(CommitLog log) {
    this.log = log;
  }

  /** Raises the marker to the newest known entry. It makes no request if that has not changed. */
  public void advanceToLatest() throws IOException {
    log.requireVerifiedTail();
    ObjectStore store = log.getEnvironment().store();
    UUID warehouseId = log.getLatest().getWarehouseId();
    long sequence = log.getLatest().getSequence();
    byte[] content =
        Envelope.ENTRY.wrap(
            Stored.Entry.newBuilder()
                .setWarehouseId(ValueCodec.encodeUuid(warehouseId))
                .setSequence(sequence)
                .build());
    while (storedSequence < sequence) {
      byte[] bytes = store.get(NAME);
      Long previous = parseSequence(bytes, warehouseId);
      if (bytes == null) {
        // The store may have been emptied, and must then stay empty.
        log.verifyTail();
      }
      if ((previous != null && previous >= sequence)
          || (bytes == null
              ? store.putIfAbsent(NAME, content)
              : store.replaceIfEqual(NAME, bytes, content))) {
        storedSequence = sequence;
        if (writeCount.incrementAndGet() % WRITES_PER_VERSION_DELETION == 0) {
          store.deleteNoncurrentVersions(NAME);
        }
      }
    }
  }

  /** Returns a sequence up to which the store has once lost entries, or 0 if none is recorded. */
  public static long readLostSequence(CommitLog log) throws IOException {
    byte[] bytes = log.getEnvironment().store().get(LOSS_NAME);
    return requireNonNullElse(parseSequence(bytes, log.getLatest().getWarehouseId()), 0L);
  }

  /** Moves a marker beyond the log's end to the record of {@link #readLostSequence}. */
  static void recordLoss(CommitLog log) throws IOException {
    ObjectStore store = log.getEnvironment().store();
    byte[] bytes = store.get(NAME);
    Long sequence = parseSequence(bytes, log.getLatest().getWarehouseId());
    if (bytes != null && sequence != null && log.readUpTo(sequence).getSequence() < sequence) {
      if (readLostSequence(log) < sequence) {
        store.put(LOSS_NAME, List.of(ByteBuffer.wrap(bytes)));
      }
      store.delete(NAME);
    }
  }

  /** Returns null if the marker is absent, damaged, or that of another warehouse. */
  static @Nullable Long findSequence(ObjectStore store, UUID warehouseId) throws IOException {
    return parseSequence(store.get(NAME), warehouseId);
  }

  private static @Nullable Long parseSequence(byte @Nullable [] bytes, UUID warehouseId) {
    if (bytes == null || !Envelope.ENTRY.isIntact(bytes)) {
      return null;
    }
    Stored.Entry entry = Envelope.ENTRY.unwrap(NAME, bytes, Stored.Entry.parser());
    return ValueCodec.decodeUuid(entry.getWarehouseId()).equals(warehouseId)
        ? entry.getSequence()
        : null;
  }
}
